package disks_test

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/dht/standing"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
	. "github.com/murmur-search/murmur/internal/lab/world"
	"github.com/murmur-search/murmur/internal/node"
)

// Snapshots are often restored together, so one that is noticed casts doubt on every restarted peer.
func TestKnownBugOneSnapshotAfterAnOutageFlagsAnswers(t *testing.T) {
	knownbug.InOneOf(t, 8, func(t *testing.T) (bug error) {
		InWorld(t, 8, 1000, func(_ *testing.T, w *World) {
			time.Sleep(time.Minute)
			restored := w.Peers[3]
			snapshot := restored.Disk.Snapshot()
			posts := w.SavePosts(4)
			time.Sleep(2 * time.Minute) // until its fellows have its later stamps on disk
			for _, p := range w.Peers {
				w.Kill(p)
			}
			c := &Calendar{World: w}
			restored.Disk, w.Tune = snapshot, c.SetClock
			startAll(c, w.Peers)
			w.NeverWrong(3*time.Minute, w.Peers[:1], posts)
			bug = flagsForADay(c)
		})
		return bug
	})
}

// restoreAfterTwoReplacements returns whether the restored peer has a standing.
func restoreAfterTwoReplacements(c *Calendar) (stands func() bool) {
	restored := c.Peers[2]
	putBack := copyFolders(restored)
	c.Tune = func(cfg *node.Config) {
		c.SetClock(cfg)
		cfg.Join = []netip.AddrPort{c.Peers[max(2, len(c.Peers)-2)].Host.Addr()}
	}
	for _, old := range c.Peers[:2] {
		c.Grow(1)
		time.Sleep(time.Minute)
		c.Kill(old)
		time.Sleep(time.Minute)
	}
	c.Kill(restored)
	putBack()
	c.Start(restored)
	return func() bool { return restored.Client().Overlay.Standing().Level != standing.CutOff }
}

// The restored peer lists five members, and the other two must not go on taking that for news.
func TestARestoreAfterTwoReplacementsLeavesAllThreeSaving(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			OverDays(t, 3, seed, func(t *testing.T, c *Calendar) {
				stands := restoreAfterTwoReplacements(c)
				if time.Sleep(30 * time.Second); !stands() {
					t.Error("it is cut off for 30 s, though every member answers")
				}
				time.Sleep(90 * time.Second)
				if !stands() || Must(c.Peers[4].Publish(c.Ctx, api.Draft{Text: "storm"})).State != api.Saved {
					t.Error("nothing is saved after two minutes, though all three run")
				}
			})
		})
	}
}

// It has lost most of its baseline, and borrows only once the others have been ahead of it for longer than any standing lasts.
func TestKnownBugAPeerRestoredFromBeforeMostReplacementsIsCutOffForLong(t *testing.T) {
	knownbug.InOneOf(t, 8, func(t *testing.T) (bug error) {
		OverDays(t, 4, 1, func(_ *testing.T, c *Calendar) {
			stands := restoreAfterTwoReplacements(c)
			time.Sleep(30 * time.Second)
			if !stands() {
				bug = errors.New("it is cut off for 30 s, though every member answers")
			}
			c.Eventually("it is no longer cut off", stands)
		})
		return bug
	})
}

// The others have yet to save a date after the moves, so the break of the slow restart counts three copies.
func TestKnownBugMovesJustBeforeACrashFlagASlowRestart(t *testing.T) {
	knownbug.InOneOf(t, 25, func(t *testing.T) (bug error) {
		OverDays(t, 9, 0, func(_ *testing.T, c *Calendar) {
			ring := c.RankedAt("word")
			moved := []*Peer{ring[0], ring[3], ring[6]} // no set has all three
			c.KillAll(moved)
			copyFolders(moved...)()
			startAll(c, moved)
			for _, p := range moved {
				c.ComesToShow(time.Minute, p, api.Storing)
			}
			c.KillAll(c.Peers)
			startAll(c, c.Peers[:5])
			time.Sleep(time.Minute)
			startAll(c, c.Peers[5:])
			time.Sleep(2 * time.Minute)
			bug = flagsForADay(c)
		})
		return bug
	})
}

// flagsForADay is anyFlag, and fails the test unless a day leaves only losses, whose flags end when they are accepted.
func flagsForADay(c *Calendar) error {
	flagged := anyFlag(c.World)
	c.RunFor(25 * time.Hour)
	c.Eventually("the wait ends after a day", func() bool {
		return !slices.ContainsFunc(Numbered("word", 24), func(word string) bool {
			return new(Must(c.Peers[0].Search(c.Ctx, api.Request{Query: word}))).Unsettled()
		})
	})
	c.AcceptLoss(slices.DeleteFunc(slices.Clone(c.Peers), func(p *Peer) bool { return !p.Up }))
	c.Eventually("the flags end once the loss is accepted", func() bool { return anyFlag(c.World) == nil })
	return flagged
}

// anyFlag returns an error if the first peer's answer for some word is flagged.
func anyFlag(w *World) error {
	for _, word := range Numbered("word", 24) {
		if Must(w.Peers[0].Search(w.Ctx, api.Request{Query: word})).Partial {
			return errors.New("an answer is flagged, though every peer has long been back")
		}
	}
	return nil
}

// The absentee remembers stamps that the restored disks lack, and cannot say that they lacked them before the outage.
func TestAPeerThatMissedThreeRestoresFlagsNothingAfterAnOutage(t *testing.T) {
	OverDays(t, 5, 1, func(t *testing.T, c *Calendar) {
		var putBack []func()
		for _, p := range c.Peers[:3] {
			putBack = append(putBack, copyFolders(p))
		}
		time.Sleep(2 * time.Minute) // until its fellows have later stamps on disk
		c.SaveAllOverTheRing()
		c.Kill(c.Peers[4])
		time.Sleep(25 * time.Second)
		for i, p := range c.Peers[:3] {
			c.Kill(p)
			putBack[i]()
			c.Start(p)
			c.ComesToShow(time.Minute, p, api.Storing)
		}
		time.Sleep(30 * time.Second)
		c.KillAll([]*Peer{c.Peers[1], c.Peers[3]})
		time.Sleep(time.Minute)
		c.KillAll(c.Peers)
		startAll(c, c.Peers)
		time.Sleep(2 * time.Minute)
		if err := anyFlag(c.World); err != nil {
			t.Error(err)
		}
	})
}
