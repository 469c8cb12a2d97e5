package disks_test

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
	"github.com/murmur-search/murmur/internal/lab/simdisk"
	. "github.com/murmur-search/murmur/internal/lab/world"
	"github.com/murmur-search/murmur/internal/node"
	"github.com/murmur-search/murmur/internal/server/replica"
)

// outgrowBackups backs up a network's first peers, lets it grow and save posts, and then stops
// those peers and puts the backups back on all but the first few of them, which have retired.
func outgrowBackups(w *World, first, retired int) (restored []*Peer, posts []api.Receipt) {
	w.Grow(first)
	time.Sleep(Due)
	var backups []*simdisk.Disk
	for _, p := range w.Peers {
		backups = append(backups, p.Disk.Snapshot())
	}
	w.Grow(9)
	time.Sleep(time.Minute)
	posts = w.SavePosts(3)
	for i, backup := range backups {
		w.Kill(w.Peers[i])
		w.Peers[i].Disk = backup
		time.Sleep(time.Minute)
	}
	return w.Peers[retired:first], posts
}

func TestEarlyBackupsDoNotAnswerForTheNetwork(t *testing.T) {
	for _, c := range []struct {
		first, retired int
		seeded         bool
	}{{1, 0, false}, {2, 0, false}, {3, 1, false}, {3, 1, true}, {3, 0, true}, {4, 1, true}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			InEmptyWorld(t, nil, func(t *testing.T, w *World) {
				restored, posts := outgrowBackups(w, c.first, c.retired)
				w.RestartWith(restored, 0, func(cfg *node.Config) {
					if c.seeded {
						cfg.Join = []netip.AddrPort{w.Peers[len(w.Peers)-1].Host.Addr()}
					}
				})
				if whole := w.NeverWrong(30*time.Second, restored, posts); c.seeded && !whole {
					t.Error("they have not found the rest through their seed")
				}
			})
		})
	}
}

func TestARestartedFounderAnswersWholeOnceItsNetworkCanSave(t *testing.T) {
	InEmptyWorld(t, nil, func(t *testing.T, w *World) {
		w.Grow(1)
		w.RestartWith(w.Peers, Due, nil)
		w.ComesToShow(0, w.Peers[0], api.Storing, "too_few_peers")
		w.Grow(2)
		if !w.NeverWrong(time.Second, w.Peers, nil) {
			t.Error("answers are still partial")
		}
	})
}

// No seed and no later member can be reached, so only the folders' marks show that these are copies.
func TestRestoredEarlyFoldersAndTheirNewcomersFlagTheirAnswers(t *testing.T) {
	for _, c := range []struct{ first, newcomers int }{{1, 2}, {1, 5}, {2, 1}, {3, 0}, {3, 4}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			InEmptyWorld(t, nil, func(_ *testing.T, w *World) {
				restored, posts := outgrowBackups(w, c.first, 0)
				side, rest := slices.Clone(restored), w.Peers[c.first:]
				w.Part(side, rest)
				for _, p := range restored {
					st := p.Disk.Open()
					Must(0, errors.Join(st.Update(replica.MarkCopied), st.Close()))
				}
				w.RestartWith(restored, Due, nil)
				for range c.newcomers {
					side = append(side, w.Add())
					w.Part(side[len(side)-1:], rest)
				}
				w.NeverWrong(90*time.Second, side, posts)
				w.Save(side[0], api.Draft{Text: "calm"})
			})
		})
	}
}

func TestTheNetworkFindsEarlyBackupsThatHaveNoSeed(t *testing.T) {
	InEmptyWorld(t, nil, func(t *testing.T, w *World) {
		restored, posts := outgrowBackups(w, 3, 0)
		time.Sleep(10 * time.Minute)
		w.RestartWith(restored, 0, nil)
		time.Sleep(3 * time.Minute)
		if !w.NeverWrong(Due, restored, posts) {
			t.Error("answers are still partial")
		}
	})
}

// A snapshot of a volume keeps its mark. Nothing that these three hold or hear tells them from a network that has only restarted.
func TestKnownBugAQuorumOfEarlyBackupsWithNoLiveSeedAnswersAlone(t *testing.T) {
	InEmptyWorld(t, nil, func(t *testing.T, w *World) {
		restored, posts := outgrowBackups(w, 3, 0)
		w.Part(restored, w.Peers[len(restored):])
		w.RestartWith(restored, Due, nil)
		knownbug.Always(t, func() error {
			if answer := Must(restored[0].Search(w.Ctx, api.Request{Query: "storm"})); !answer.Partial && len(answer.Results) < len(posts) {
				return fmt.Errorf("a whole answer has %d of %d posts", len(answer.Results), len(posts))
			}
			return nil
		})
	})
}
