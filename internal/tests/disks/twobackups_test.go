package disks_test

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
	. "github.com/murmur-search/murmur/internal/lab/world"
	"github.com/murmur-search/murmur/internal/node"
)

// copyFolders backs some peers up, and returns a function that puts the copies in place once they have stopped.
func copyFolders(peers ...*Peer) (putBack func()) {
	copies := make([]Peer, len(peers))
	for i, p := range peers {
		copies[i].Disk = p.Disk.Snapshot()
	}
	return func() {
		for i, p := range peers {
			p.Disk = copies[i].Disk
			st := p.Disk.Open()
			Must(0, errors.Join(st.Update(node.MarkCopied), st.Close()))
		}
	}
}

func startAll(c *Calendar, peers []*Peer) {
	for _, p := range peers {
		c.Start(p)
	}
}

// expectNoDenial checks for a while that every whole answer has a word's one post.
func expectNoDenial(c *Calendar, word string, lasts time.Duration) {
	c.T.Helper()
	for end := time.Now().Add(lasts); time.Now().Before(end); time.Sleep(time.Second) {
		if c.WrongAnswers(c.AnyUp(), []string{word}, 1) > 0 {
			c.T.Fatal("a whole answer lacks a saved post")
		}
	}
}

// Newcomers have pushed the rest of the backups' set out, which has since forgotten the range. They are the last to return.
func TestBackupsDoNotVouchForASetThatItsOtherMembersHaveForgotten(t *testing.T) {
	for _, restored := range []int{1, 2} {
		t.Run(fmt.Sprint(restored), func(t *testing.T) {
			OverDays(t, 16, 0, func(_ *testing.T, c *Calendar) {
				earlier := c.RankedAt("beacon")
				putBack := copyFolders(earlier[:restored]...)
				c.JoinAhead("beacon", earlier[restored], earlier[restored], 7-restored)
				time.Sleep(4 * time.Minute)
				saved := c.Save(earlier[0], api.Draft{Text: "beacon"})
				c.KillAll(c.Peers)
				putBack()
				time.Sleep(Due)
				startAll(c, earlier)
				expectNoDenial(c, "beacon", 90*time.Second)
				startAll(c, c.Peers[len(earlier):])
				expectNoDenial(c, "beacon", time.Minute)
				if restored == 1 {
					c.Expect("beacon", saved)
				}
			})
		})
	}
}

// Two of a set of three can replace it, and the third has been away since before they did.
func TestTwoBackupsDoNotVouchForASetOfThree(t *testing.T) {
	for _, sleeps := range []bool{false, true} {
		t.Run(fmt.Sprint("the third sleeps ", sleeps), func(t *testing.T) {
			OverDays(t, 3, 0, func(_ *testing.T, c *Calendar) {
				two, third := slices.Clone(c.Peers[:2]), c.Peers[2]
				putBack := copyFolders(two...)
				if Offline(third, true); !sleeps {
					c.Kill(third)
				}
				time.Sleep(time.Minute)
				later := []*Peer{c.Add(), c.Add(), c.Add()}
				time.Sleep(2 * time.Minute)
				c.Save(two[0], api.Draft{Text: "beacon"})
				c.KillAll(slices.Concat(two, later))
				putBack()
				time.Sleep(Due)
				startAll(c, two)
				if Offline(third, false); !sleeps {
					c.Start(third)
				}
				expectNoDenial(c, "beacon", 2*time.Minute)
				startAll(c, later)
				expectNoDenial(c, "beacon", time.Minute)
			})
		})
	}
}

// loseAFarSidesPost has three on the far side of a split save a post. The third then stays away, and the
// others come back from before the split, with no history of the range. Those that are not copies are snapshots,
// which may instead be from just before the post.
func loseAFarSidesPost(c *Calendar, copies int, lateSnapshot bool) (third *Peer, saved api.Receipt) {
	ranked := c.RankedAt("beacon")
	near, far := ranked[:7], ranked[7:]
	time.Sleep(3 * time.Minute) // they forget the ranges that they held while the network grew
	putBack, snapshot := copyFolders(far[:copies]...), far[1].Disk.Snapshot()
	heal := c.Part(near, far)
	time.Sleep(2 * time.Minute)
	if c.KillAll(far[3:5]); lateSnapshot {
		snapshot = far[1].Disk.Snapshot()
	}
	saved = c.Save(far[2], api.Draft{Text: "beacon"})
	c.KillAll(far)
	far[1].Disk = snapshot
	putBack()
	heal()
	time.Sleep(Due)
	startAll(c, slices.Concat(far[:2], far[3:]))
	return far[2], saved
}

func awaitTheThirdHolder(c *Calendar, copies int) {
	third, saved := loseAFarSidesPost(c, copies, false)
	expectNoDenial(c, "beacon", 4*time.Minute)
	c.Start(third)
	expectNoDenial(c, "beacon", time.Minute)
	c.Expect("beacon", saved)
}

func TestARollCallCountsBackupsThatKnowNothingOfTheRange(t *testing.T) {
	Long(t)
	OverDays(t, 16, 0, func(_ *testing.T, c *Calendar) { awaitTheThirdHolder(c, 2) })
}

// The rest of the far side remember later stamps of its disk.
func TestARollCallCountsASnapshotThatKnowsNothingOfTheRange(t *testing.T) {
	Long(t)
	OverDays(t, 16, 0, func(_ *testing.T, c *Calendar) { awaitTheThirdHolder(c, 1) })
}

// Only the two other holders have heard the snapshot's later stamps.
func TestKnownBugASnapshotThatNobodyNoticesHidesAPost(t *testing.T) {
	Long(t)
	knownbug.InOneOf(t, 5, func(t *testing.T) (bug error) {
		OverDays(t, 16, 0, func(_ *testing.T, c *Calendar) {
			third, saved := loseAFarSidesPost(c, 1, true)
			time.Sleep(4 * time.Minute)
			if c.WrongAnswers(c.AnyUp(), []string{"beacon"}, 1) > 0 {
				bug = errors.New("a whole answer lacks a saved post")
			}
			c.Start(third)
			time.Sleep(2 * time.Minute)
			if Must(third.Receipt(c.Ctx, saved.ID)).Held == api.ByLoss {
				Must(third.Confirm(c.Ctx, saved.ID))
				time.Sleep(Due)
			}
			c.Expect("beacon", saved)
		})
		return bug
	})
}

// As in the test above, but the second has only lost power where the snapshot was taken, and nobody has posted.
func TestTwoFaultsThatLookLikeAnUnnoticedSnapshotLeaveNoFlag(t *testing.T) {
	Long(t)
	OverDays(t, 16, 0, func(_ *testing.T, c *Calendar) {
		ranked := c.RankedAt("beacon")
		near, far := ranked[:7], ranked[7:]
		time.Sleep(3 * time.Minute)
		putBack, heal := copyFolders(far[0]), c.Part(near, far)
		time.Sleep(2 * time.Minute)
		c.KillAll(far)
		putBack()
		heal()
		time.Sleep(Due)
		startAll(c, slices.Concat(far[:2], far[3:]))
		time.Sleep(4 * time.Minute)
		c.Expect("beacon")
	})
}

// Only the side's third member is left to name its newcomers.
func TestARollCallMissesNewcomersWhomOnlyOneRemembers(t *testing.T) {
	OverDays(t, 7, 0, func(_ *testing.T, c *Calendar) {
		near, far := c.Peers[:3:3], c.Peers[3:7:7]
		putBack, snapshot := copyFolders(far[:2]...), far[3].Disk.Snapshot()
		heal := c.Part(near, far)
		time.Sleep(45 * time.Second)
		c.Tune = func(cfg *node.Config) {
			c.SetClock(cfg)
			cfg.Join = []netip.AddrPort{far[2].Host.Addr()}
		}
		var heals []func()
		for range 8 {
			heals = append(heals, c.Part(near, []*Peer{c.Add()}))
		}
		time.Sleep(90 * time.Second)
		words := Numbered("word", 40)
		c.Save(far[2], api.Draft{Text: strings.Join(words, " ")})
		time.Sleep(15 * time.Second)
		c.KillAll(slices.Concat(c.Peers[7:], far[:2], far[3:]))
		far[3].Disk = snapshot
		putBack()
		for _, heal := range append(heals, heal) {
			heal()
		}
		startAll(c, slices.Concat(far[:2], far[3:]))
		for range 12 {
			time.Sleep(10 * time.Second)
			if wrong := c.WrongAnswers(near[0], words, 1); wrong > 0 {
				c.T.Fatalf("%d whole answers lack a saved post", wrong)
			}
		}
	})
}
