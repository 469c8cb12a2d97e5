package purges_test

import (
	"errors"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

// leavePurgeToHolders has an app's peer stop as soon as the cutoff is saved, and then looks under a word.
func leavePurgeToHolders(w *World, gateway *Peer, word string) (shows bool) {
	beginAppsPurge(w, gateway)
	w.Kill(gateway)
	time.Sleep(time.Minute)
	return len(w.FindAll(w.Peers[0], word, 1)) > 0
}

func TestHoldersPurgeAnAppsDatedPostThatWasSignedOffline(t *testing.T) {
	InWorld(t, 6, 100, func(t *testing.T, w *World) {
		phone := w.Phone()
		Offline(phone, true)
		Must(App(phone).Publish(w.Ctx, api.Draft{Text: "picnic", Time: time.Unix(1000, 0)}))
		Offline(phone, false)
		w.Drain(phone)
		if leavePurgeToHolders(w, phone, "picnic") {
			t.Error("the post has outlived the purge")
		}
	})
}

func importForAnAppAfterALoss(l *lostShard) {
	l.lose(l.phone)
	Must(App(l.laptop).Publish(l.Ctx, api.Draft{Text: l.words[0], Time: time.Now().Add(-time.Hour)}))
	l.Drain(l.laptop)
}

func TestHoldersPurgeAnAppsExemptPostWhileTheLossStands(t *testing.T) {
	beforeALoss(t, App, func(t *testing.T, l *lostShard) {
		if importForAnAppAfterALoss(l); leavePurgeToHolders(l.World, l.laptop, l.words[0]) {
			t.Error("the post has outlived the purge")
		}
	})
}

// No leap was saved, so the purge has a low epoch again.
func TestKnownBugHoldersLeaveAnAppsExemptPostOnceTheLossIsFound(t *testing.T) {
	beforeALoss(t, App, func(t *testing.T, l *lostShard) {
		importForAnAppAfterALoss(l)
		l.bringBackAsMembers()
		knownbug.Always(t, func() error {
			if leavePurgeToHolders(l.World, l.laptop, l.words[0]) {
				return errors.New("the post has outlived a purge whose peer has stopped")
			}
			return nil
		})
	})
}

// bringBackAsMembers has the lost holders store again, so that the loss is found.
func (l *lostShard) bringBackAsMembers() {
	l.Tune = nil
	for _, p := range l.members[:shardHolders] {
		l.Start(p)
	}
	time.Sleep(5 * time.Minute)
}

func TestHoldersThatReturnAsMembersWithAPurgeSpareAnExemptPost(t *testing.T) {
	beforeALoss(t, App, func(t *testing.T, l *lostShard) {
		l.Purge(App(l.phone), api.Purge{All: true})
		importForAnAppAfterALoss(l)
		if l.bringBackAsMembers(); len(l.FindAll(l.laptop, l.words[0], 1)) != 1 {
			t.Error("the post was saved after the purge had ended, and is gone")
		}
	})
}
