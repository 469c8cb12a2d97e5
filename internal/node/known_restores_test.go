package node_test

import (
	"errors"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/knownbug"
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
