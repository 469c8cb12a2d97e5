package node_test

import (
	"errors"
	"net/netip"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/knownbug"
	"github.com/murmur-search/murmur/internal/node"
	"github.com/murmur-search/murmur/internal/standing"
)

// Snapshots are often restored together, so one that is noticed casts doubt on every restarted peer.
func TestKnownBugOneSnapshotAfterAnOutageFlagsAnswers(t *testing.T) {
	inWorld(t, 8, 1000, func(t *testing.T, w *world) {
		time.Sleep(time.Minute)
		restored := w.peers[3]
		snapshot := restored.disk.Snapshot()
		posts := w.savePosts(4)
		time.Sleep(2 * time.Minute) // until its fellows have its later stamps on disk
		for _, p := range w.peers {
			w.kill(p)
		}
		restored.disk = snapshot
		for _, p := range w.peers {
			w.start(p)
		}
		w.neverWrong(3*time.Minute, w.peers[:1], posts)
		knownbug.Sometimes(t, func() error {
			for _, word := range numbered("word", 24) {
				if must(w.peers[0].Search(w.ctx, api.Request{Query: word})).Partial {
					return errors.New("an answer is flagged three minutes after all are back, with seven of eight disks whole")
				}
			}
			return nil
		})
	})
}

// A backup cannot know of a later cancel, and no request could confirm a post that waited.
func TestKnownBugARestoredBackupPublishesAPostThatWasCancelled(t *testing.T) {
	inWorld(t, 6, 100, func(t *testing.T, w *world) {
		phone := w.phone()
		offline(phone, true)
		post := w.pend(phone, api.Draft{Text: "regret"})
		restore := w.backUp(phone)
		must(phone.Cancel(w.ctx, post.ID))
		offline(phone, false)
		restore()
		time.Sleep(time.Minute)
		knownbug.Always(t, func() error {
			if len(w.findAll(w.peers[0], "regret", 10)) > 0 {
				return errors.New("a cancelled post is published")
			}
			return nil
		})
	})
}

// It has lost most of its baseline, and borrows only once the others have been ahead of it for longer than any standing lasts.
func TestKnownBugAPeerRestoredFromBeforeMostReplacementsIsCutOffForLong(t *testing.T) {
	overDays(t, 3, 0, func(t *testing.T, c *calendar) {
		restored := c.peers[2]
		putBack := copyFolders(restored)
		c.tune = func(cfg *node.Config) {
			c.setClock(cfg)
			cfg.Join = []netip.AddrPort{c.peers[max(2, len(c.peers)-2)].host.Addr()}
		}
		for _, old := range c.peers[:2] {
			c.grow(1)
			time.Sleep(time.Minute)
			c.kill(old)
			time.Sleep(time.Minute)
		}
		c.kill(restored)
		putBack()
		c.start(restored)
		time.Sleep(30 * time.Second)
		knownbug.Sometimes(t, func() error {
			if restored.Client().Overlay.Standing().Level == standing.CutOff {
				return errors.New("it is cut off for 30 s, though every member answers")
			}
			return nil
		})
	})
}

// The others have yet to save a date after the moves, so the break of the slow restart counts three copies.
func TestKnownBugMovesJustBeforeACrashFlagASlowRestart(t *testing.T) {
	overDays(t, 9, 0, func(t *testing.T, c *calendar) {
		ring := c.rankedAt("word")
		moved := []*peer{ring[0], ring[3], ring[6]} // no set has all three
		c.killAll(moved)
		copyFolders(moved...)()
		c.startAll(moved)
		for _, p := range moved {
			c.comesToShow(time.Minute, p, api.Storing)
		}
		c.killAll(c.peers)
		c.startAll(c.peers[:5])
		time.Sleep(time.Minute)
		c.startAll(c.peers[5:])
		time.Sleep(2 * time.Minute)
		knownbug.Sometimes(t, c.anyFlag)
	})
}

// anyFlag returns an error if the first peer's answer for some word is flagged.
func (w *world) anyFlag() error {
	for _, word := range numbered("word", 24) {
		if must(w.peers[0].Search(w.ctx, api.Request{Query: word})).Partial {
			return errors.New("an answer is flagged, though every peer has long been back")
		}
	}
	return nil
}

// The absentee remembers stamps that the restored disks lack, and cannot say that they lacked them before the outage.
func TestKnownBugAPeerThatMissedThreeRestoresFlagsAnswersAfterAnOutage(t *testing.T) {
	overDays(t, 5, 1, func(t *testing.T, c *calendar) {
		var putBack []func()
		for _, p := range c.peers[:3] {
			putBack = append(putBack, copyFolders(p))
		}
		time.Sleep(2 * time.Minute) // until its fellows have later stamps on disk
		c.saveAllOverTheRing()
		c.kill(c.peers[4])
		time.Sleep(25 * time.Second)
		for i, p := range c.peers[:3] {
			c.kill(p)
			putBack[i]()
			c.start(p)
			c.comesToShow(time.Minute, p, api.Storing)
		}
		time.Sleep(30 * time.Second)
		c.killAll([]*peer{c.peers[1], c.peers[3]})
		time.Sleep(time.Minute)
		c.killAll(c.peers)
		c.startAll(c.peers)
		time.Sleep(2 * time.Minute)
		knownbug.Sometimes(t, c.anyFlag)
	})
}
