package purges_test

import (
	"crypto/ed25519"
	"encoding/hex"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/client/account"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

// confirmInACut has a phone confirm two posts while a cut hides their author's holders, and the laptop with those.
// One is backdated, and the other has waited offline.
func confirmInACut(w *World, phone *Peer, before func(laptop *Peer)) (posts []api.Receipt) {
	members := slices.Clone(w.Peers[:len(w.Peers)-1])
	laptop := w.LaptopOf(phone)
	sortFromHomeOf(keyOf(w, phone), members)
	time.Sleep(time.Minute)
	Offline(phone, true)
	posts = append(posts, w.Pend(phone, api.Draft{Text: "picnic"}),
		w.Pend(phone, api.Draft{Text: "picnic, backdated", Time: time.Now().Add(-time.Hour)}))
	time.Sleep(Due)
	before(laptop)
	heal := w.Part(append([]*Peer{laptop}, members[:cutoffHolders]...), append(members[cutoffHolders:], phone))
	Offline(phone, false)
	time.Sleep(2 * time.Minute)
	for _, post := range posts {
		if receipt := Must(phone.Receipt(w.Ctx, post.ID)); receipt.Held != api.ByFlag {
			w.T.Fatalf("during the cut a post is %+v", receipt)
		}
		Must(phone.Confirm(w.Ctx, post.ID))
	}
	w.Drain(phone)
	w.Kill(phone)
	heal()
	time.Sleep(2 * time.Minute)
	return posts
}

// The second purge is an app's, so that its peer can leave it to the holders.
func TestHoldersApplyToAConfirmedPostALaterPurgeAndNoHiddenOne(t *testing.T) {
	InWorld(t, 16, 100, func(t *testing.T, w *World) {
		phone := w.Phone()
		Must(phone.CreateIdentity(w.Ctx, api.DefaultIdentity, account.SecretOf(AppSecret)))
		posts := confirmInACut(w, phone, func(laptop *Peer) { w.Purge(laptop, api.Purge{All: true}) })
		w.ExpectShown("picnic", posts...)
		if leavePurgeToHolders(w, w.Phone(), "picnic") {
			t.Error("a post has outlived a later purge")
		}
	})
}

// The laptop stops before its last sweep, and makes that once the cut is over.
func TestAHiddenPurgeThatGoesOnSparesWhatWasConfirmedMeanwhile(t *testing.T) {
	InWorld(t, 16, 100, func(t *testing.T, w *World) {
		var stopped *Peer
		posts := confirmInACut(w, w.Phone(), func(laptop *Peer) {
			if Must(laptop.DeletePosts(w.Ctx, api.Purge{All: true})).State != api.Pending {
				t.Fatal("the purge has ended")
			}
			stopped = laptop
			w.Kill(laptop)
		})
		w.Start(stopped)
		w.Drain(stopped)
		time.Sleep(Due)
		w.ExpectShown("picnic", posts...)
		w.Purge(stopped, api.Purge{All: true})
		w.ExpectShown("picnic")
	})
}

func TestAPurgeUnderAFlagDeletesAPostThatWasConfirmedUnderIt(t *testing.T) {
	beforeALoss(t, member, func(_ *testing.T, l *lostShard) {
		l.kill()
		post := l.Pend(l.laptop, api.Draft{Text: l.words[0], Time: time.Now().Add(-time.Hour)})
		Must(l.laptop.Confirm(l.Ctx, post.ID))
		l.Drain(l.laptop)
		Must(l.phone.DeletePosts(l.Ctx, api.Purge{All: true}))
		time.Sleep(Due)
		l.expectNothingUnder(l.words[0])
	})
}

func TestAPurgeTakesAPostThatWasConfirmedBeforeItAndGoesOutLater(t *testing.T) {
	beforeALoss(t, member, func(_ *testing.T, l *lostShard) {
		l.kill()
		post := l.Pend(l.laptop, api.Draft{Text: l.words[0], Time: time.Now().Add(-time.Hour)})
		Offline(l.laptop, true)
		Must(l.laptop.Confirm(l.Ctx, post.ID))
		time.Sleep(Due)
		Must(l.phone.DeletePosts(l.Ctx, api.Purge{All: true}))
		time.Sleep(Due)
		l.Restart(l.laptop)
		Offline(l.laptop, false)
		l.Drain(l.laptop)
		l.bringBackAsMembers()
		l.Drain(l.phone)
		l.expectNothingUnder(l.words[0])
	})
}

// The second device has signed the draft without the mark, and the third has done so only after it was saved.
func TestAConfirmedPostStaysExemptInTheEditsOfDevicesThatHadItsDraft(t *testing.T) {
	beforeALoss(t, member, func(_ *testing.T, l *lostShard) {
		second, third := l.LaptopOf(l.phone), l.LaptopOf(l.phone)
		l.Purge(l.phone, api.Purge{All: true})
		l.kill(l.phone)
		var posts []api.Receipt
		for i, device := range []*Peer{second, third} {
			draft := api.Draft{Text: l.words[i], Time: time.Now().Add(-time.Hour)}
			if posts = append(posts, l.Pend(l.laptop, draft)); device == second {
				l.Pend(device, draft)
			}
			Must(l.laptop.Confirm(l.Ctx, posts[i].ID))
			l.Drain(l.laptop)
			l.Save(device, draft)
			Offline(device, device == second)
			Must(device.Edit(l.Ctx, posts[i].ID, api.Edit{Text: l.words[2+i]}))
			Offline(device, false)
		}
		l.bringBackAsMembers()
		l.ExpectShown(l.words[2], posts[0])
		l.ExpectShown(l.words[3], posts[1])
	})
}

// Holders know only a purge's until, and one that lies before the confirm may be a hidden purge's.
func TestKnownBugHoldersLeaveAConfirmedPostToTheSweepOfAPurgeWithAnEarlierUntil(t *testing.T) {
	InWorld(t, 16, 100, func(t *testing.T, w *World) {
		phone := w.Phone()
		Must(phone.CreateIdentity(w.Ctx, api.DefaultIdentity, account.SecretOf(AppSecret)))
		purge := api.Purge{All: true, Until: time.Now().Add(-time.Minute)}
		w.ExpectShown("backdated", confirmInACut(w, phone, func(*Peer) {})[1])
		gateway := w.Phone()
		prepared := Must(gateway.Prepare(w.Ctx, api.Write{Key: hex.EncodeToString(AppKey), Purge: &purge}))
		for _, message := range prepared.Messages {
			prepared.Signatures = append(prepared.Signatures, ed25519.Sign(AppSecret, message))
		}
		if state := Must(gateway.Submit(w.Ctx, prepared)).State; state != api.Pending {
			t.Fatalf("the purge is %v", state)
		}
		w.Kill(gateway)
		time.Sleep(time.Minute)
		knownbug.Always(t, func() error {
			if len(w.FindAll(w.Peers[0], "backdated", 1)) > 0 {
				return errors.New("the post has outlived a purge whose peer has stopped")
			}
			return nil
		})
		w.Start(gateway)
		w.Drain(gateway)
		w.ExpectShown("backdated")
	})
}
