package node_test

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/knownbug"
	"github.com/murmur-search/murmur/internal/node"
)

// copyFolders backs some peers up, and returns a function that puts the copies in place once they have stopped.
func copyFolders(peers ...*peer) (putBack func()) {
	copies := make([]peer, len(peers))
	for i, p := range peers {
		copies[i].disk = p.disk.Snapshot()
	}
	return func() {
		for i, p := range peers {
			p.disk = copies[i].disk
			st := p.disk.Open()
			must(0, errors.Join(st.Update(node.MarkCopied), st.Close()))
		}
	}
}

func (c *calendar) killAll(peers []*peer) {
	for _, p := range peers {
		c.kill(p)
	}
}

func (c *calendar) startAll(peers []*peer) {
	for _, p := range peers {
		c.start(p)
	}
}

// expectNoDenial checks for a while that every whole answer has a word's one post.
func (c *calendar) expectNoDenial(word string, lasts time.Duration) {
	c.t.Helper()
	for end := time.Now().Add(lasts); time.Now().Before(end); time.Sleep(time.Second) {
		if c.wrongAnswers(c.anyUp(), []string{word}, 1) > 0 {
			c.t.Fatal("a whole answer lacks a saved post")
		}
	}
}

// Newcomers have pushed the rest of the backups' set out, which has since forgotten the range. They are the last to return.
func TestBackupsDoNotVouchForASetThatItsOtherMembersHaveForgotten(t *testing.T) {
	for _, restored := range []int{1, 2} {
		t.Run(fmt.Sprint(restored), func(t *testing.T) {
			overDays(t, 16, 0, func(_ *testing.T, c *calendar) {
				earlier := c.rankedAt("beacon")
				putBack := copyFolders(earlier[:restored]...)
				c.joinAhead("beacon", earlier[restored], earlier[restored], 7-restored)
				time.Sleep(4 * time.Minute)
				saved := c.save(earlier[0], api.Draft{Text: "beacon"})
				c.killAll(c.peers)
				putBack()
				time.Sleep(due)
				c.startAll(earlier)
				c.expectNoDenial("beacon", 90*time.Second)
				c.startAll(c.peers[len(earlier):])
				c.expectNoDenial("beacon", time.Minute)
				if restored == 1 {
					c.expect("beacon", saved)
				}
			})
		})
	}
}

// Two of a set of three can replace it, and the third has been away since before they did.
func TestTwoBackupsDoNotVouchForASetOfThree(t *testing.T) {
	for _, sleeps := range []bool{false, true} {
		t.Run(fmt.Sprint("the third sleeps ", sleeps), func(t *testing.T) {
			overDays(t, 3, 0, func(_ *testing.T, c *calendar) {
				two, third := slices.Clone(c.peers[:2]), c.peers[2]
				putBack := copyFolders(two...)
				if offline(third, true); !sleeps {
					c.kill(third)
				}
				time.Sleep(time.Minute)
				later := []*peer{c.add(), c.add(), c.add()}
				time.Sleep(2 * time.Minute)
				c.save(two[0], api.Draft{Text: "beacon"})
				c.killAll(slices.Concat(two, later))
				putBack()
				time.Sleep(due)
				c.startAll(two)
				if offline(third, false); !sleeps {
					c.start(third)
				}
				c.expectNoDenial("beacon", 2*time.Minute)
				c.startAll(later)
				c.expectNoDenial("beacon", time.Minute)
			})
		})
	}
}

// loseAFarSidesPost has three on the far side of a split save a post. The third then stays away, and the
// others come back from before the split, with no history of the range. Those that are not copies are snapshots,
// which may instead be from just before the post.
func (c *calendar) loseAFarSidesPost(copies int, lateSnapshot bool) (third *peer, saved api.Receipt) {
	ranked := c.rankedAt("beacon")
	near, far := ranked[:7], ranked[7:]
	time.Sleep(3 * time.Minute) // they forget the ranges that they held while the network grew
	putBack, snapshot := copyFolders(far[:copies]...), far[1].disk.Snapshot()
	heal := c.part(near, far)
	time.Sleep(2 * time.Minute)
	if c.killAll(far[3:]); lateSnapshot {
		snapshot = far[1].disk.Snapshot()
	}
	saved = c.save(far[2], api.Draft{Text: "beacon"})
	c.killAll(far)
	far[1].disk = snapshot
	putBack()
	heal()
	time.Sleep(due)
	c.startAll(slices.Concat(far[:2], far[3:]))
	return far[2], saved
}

func (c *calendar) awaitTheThirdHolder(copies int) {
	third, saved := c.loseAFarSidesPost(copies, false)
	c.expectNoDenial("beacon", 4*time.Minute)
	c.start(third)
	c.expectNoDenial("beacon", time.Minute)
	c.expect("beacon", saved)
}

func TestARollCallCountsBackupsThatKnowNothingOfTheRange(t *testing.T) {
	overDays(t, 12, 0, func(_ *testing.T, c *calendar) { c.awaitTheThirdHolder(2) })
}

// The rest of the far side remember later stamps of its disk.
func TestARollCallCountsASnapshotThatKnowsNothingOfTheRange(t *testing.T) {
	overDays(t, 12, 0, func(_ *testing.T, c *calendar) { c.awaitTheThirdHolder(1) })
}

// Only the two other holders have heard the snapshot's later stamps.
func TestKnownBugASnapshotThatNobodyNoticesHidesAPost(t *testing.T) {
	overDays(t, 12, 0, func(t *testing.T, c *calendar) {
		c.loseAFarSidesPost(1, true)
		time.Sleep(4 * time.Minute)
		knownbug.Sometimes(t, func() error {
			if c.wrongAnswers(c.anyUp(), []string{"beacon"}, 1) > 0 {
				return errors.New("a whole answer lacks a saved post")
			}
			return nil
		})
	})
}

// Only the side's third member is left to name its newcomers.
func TestARollCallMissesNewcomersWhomOnlyOneRemembers(t *testing.T) {
	overDays(t, 6, 0, func(_ *testing.T, c *calendar) {
		near, far := c.peers[:3:3], c.peers[3:6:6]
		putBack := copyFolders(far[:2]...)
		heal := c.part(near, far)
		time.Sleep(45 * time.Second)
		c.tune = func(cfg *node.Config) {
			c.setClock(cfg)
			cfg.Join = []netip.AddrPort{far[2].host.Addr()}
		}
		var heals []func()
		for range 8 {
			heals = append(heals, c.part(near, []*peer{c.add()}))
		}
		time.Sleep(90 * time.Second)
		words := numbered("word", 40)
		c.save(far[2], api.Draft{Text: strings.Join(words, " ")})
		time.Sleep(15 * time.Second)
		c.killAll(slices.Concat(c.peers[6:], far[:2]))
		putBack()
		for _, heal := range append(heals, heal) {
			heal()
		}
		c.startAll(far[:2])
		for range 12 {
			time.Sleep(10 * time.Second)
			if wrong := c.wrongAnswers(near[0], words, 1); wrong > 0 {
				c.t.Fatalf("%d whole answers lack a saved post", wrong)
			}
		}
	})
}
