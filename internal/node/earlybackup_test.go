package node_test

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/knownbug"
	"github.com/murmur-search/murmur/internal/lab/simdisk"
	"github.com/murmur-search/murmur/internal/node"
	"github.com/murmur-search/murmur/internal/replica"
)

// outgrowBackups backs up a network's first peers, lets it grow and save posts, and then stops
// those peers and puts the backups back on all but the first few of them, which have retired.
func (w *world) outgrowBackups(first, retired int) (restored []*peer, posts []api.Receipt) {
	w.grow(first)
	time.Sleep(due)
	var backups []*simdisk.Disk
	for _, p := range w.peers {
		backups = append(backups, p.disk.Snapshot())
	}
	w.grow(9)
	time.Sleep(time.Minute)
	posts = w.savePosts(3)
	for i, backup := range backups {
		w.kill(w.peers[i])
		w.peers[i].disk = backup
		time.Sleep(time.Minute)
	}
	return w.peers[retired:first], posts
}

func TestEarlyBackupsDoNotAnswerForTheNetwork(t *testing.T) {
	for _, c := range []struct {
		first, retired int
		seeded         bool
	}{{1, 0, false}, {2, 0, false}, {3, 1, false}, {3, 1, true}, {3, 0, true}, {4, 1, true}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			inEmptyWorld(t, nil, func(t *testing.T, w *world) {
				restored, posts := w.outgrowBackups(c.first, c.retired)
				w.restartWith(restored, 0, func(cfg *node.Config) {
					if c.seeded {
						cfg.Join = []netip.AddrPort{w.peers[len(w.peers)-1].host.Addr()}
					}
				})
				if whole := w.neverWrong(30*time.Second, restored, posts); c.seeded && !whole {
					t.Error("they have not found the rest through their seed")
				}
			})
		})
	}
}

func TestARestartedFounderAnswersWholeOnceItsNetworkCanSave(t *testing.T) {
	inEmptyWorld(t, nil, func(t *testing.T, w *world) {
		w.grow(1)
		w.restartWith(w.peers, due, nil)
		w.comesToShow(0, w.peers[0], api.Storing, "too_few_peers")
		w.grow(2)
		if !w.neverWrong(time.Second, w.peers, nil) {
			t.Error("answers are still partial")
		}
	})
}

// No seed and no later member can be reached, so only the folders' marks show that these are copies.
func TestRestoredEarlyFoldersAndTheirNewcomersFlagTheirAnswers(t *testing.T) {
	for _, c := range []struct{ first, newcomers int }{{1, 2}, {1, 5}, {2, 1}, {3, 0}, {3, 4}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			inEmptyWorld(t, nil, func(_ *testing.T, w *world) {
				restored, posts := w.outgrowBackups(c.first, 0)
				side, rest := slices.Clone(restored), w.peers[c.first:]
				w.part(side, rest)
				for _, p := range restored {
					st := p.disk.Open()
					must(0, errors.Join(st.Update(replica.MarkCopied), st.Close()))
				}
				w.restartWith(restored, due, nil)
				for range c.newcomers {
					side = append(side, w.add())
					w.part(side[len(side)-1:], rest)
				}
				w.neverWrong(90*time.Second, side, posts)
				w.save(side[0], api.Draft{Text: "calm"})
			})
		})
	}
}

func TestTheNetworkFindsEarlyBackupsThatHaveNoSeed(t *testing.T) {
	inEmptyWorld(t, nil, func(t *testing.T, w *world) {
		restored, posts := w.outgrowBackups(3, 0)
		time.Sleep(10 * time.Minute)
		w.restartWith(restored, 0, nil)
		time.Sleep(3 * time.Minute)
		if !w.neverWrong(due, restored, posts) {
			t.Error("answers are still partial")
		}
	})
}

// A snapshot of a volume keeps its mark. Nothing that these three hold or hear tells them from a network that has only restarted.
func TestAQuorumOfEarlyBackupsWithNoLiveSeedIsNoticed(t *testing.T) {
	inEmptyWorld(t, nil, func(t *testing.T, w *world) {
		restored, posts := w.outgrowBackups(3, 0)
		w.part(restored, w.peers[len(restored):])
		w.restartWith(restored, due, nil)
		knownbug.Always(t, func() error {
			if answer := must(restored[0].Search(w.ctx, api.Request{Query: "storm"})); !answer.Partial && len(answer.Results) < len(posts) {
				return fmt.Errorf("a whole answer has %d of %d posts", len(answer.Results), len(posts))
			}
			return nil
		})
	})
}
