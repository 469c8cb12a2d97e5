package writes_test

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/disk/store"
	. "github.com/murmur-search/murmur/internal/lab/world"
	"github.com/murmur-search/murmur/internal/node"
)

func isRefusal(err error) bool {
	_, refused := errors.AsType[*api.RateLimitError](err)
	return refused
}

func TestOfflinePostsAreRefusedAtOnceOrSavedInTurn(t *testing.T) {
	InWorld(t, 6, 3, func(t *testing.T, w *World) {
		phone := w.Phone()
		Offline(phone, true)
		var accepted []api.Receipt
		for range 3 {
			NextPeriod()
			for range 3 {
				accepted = append(accepted, w.Pend(phone, api.Draft{Text: "diary"}))
			}
			w.Restart(phone)
			for _, at := range []time.Time{{}, time.Now().Add(-time.Hour)} {
				if _, err := phone.Publish(w.Ctx, api.Draft{Text: "diary", Time: at}); !isRefusal(err) {
					t.Fatalf("a fourth post in one period, dated %v: %v", at, err)
				}
			}
		}
		NextPeriod()
		Offline(phone, false)
		time.Sleep(45 * time.Second)
		waiting := Must(phone.Pending(w.Ctx))
		if len(waiting) != 6 || slices.ContainsFunc(waiting, func(p api.PendingWrite) bool { return p.Waiting != api.ForRate }) {
			t.Fatalf("after one period's worth, pending are %+v", waiting)
		}
		w.Restart(phone)
		w.Drain(phone)
		w.Expect("diary", accepted...)
	})
}

func TestAPendingPostWaitsWhenAnotherDeviceHasUsedTheAllowance(t *testing.T) {
	InWorld(t, 6, 1, func(_ *testing.T, w *World) {
		phone := w.Phone()
		laptop := w.LaptopOf(phone)
		Offline(phone, true)
		NextPeriod()
		late := w.Pend(phone, api.Draft{Text: "late storm"})
		early := w.Save(laptop, api.Draft{Text: "early storm"})
		Offline(phone, false)
		time.Sleep(30 * time.Second)
		w.ExpectListed(phone, "post late storm")
		w.Drain(phone)
		w.Expect("storm", early, late)
	})
}

// A copy of the folder, taken at any moment, must not hold a post that is then refused.
func TestAPostIsNotInTheOutboxWhileItMayBeRefused(t *testing.T) {
	InWorld(t, 6, 1, func(t *testing.T, w *World) {
		var disk store.Store
		laptop := w.Phone()
		w.Tune = func(cfg *node.Config) { cfg.ClientOnly, disk = true, cfg.Store }
		phone := w.Add()
		Must(phone.CreateIdentity(w.Ctx, "me", Must(laptop.Secret(w.Ctx, ""))))
		NextPeriod()
		w.Save(laptop, api.Draft{Text: "first"})
		answered := make(chan error)
		go func() {
			_, err := phone.Publish(w.Ctx, api.Draft{Text: "second", As: "me"})
			answered <- err
		}()
		for disk.Count(store.Outbox) == 0 {
			select {
			case err := <-answered:
				if !isRefusal(err) {
					t.Errorf("the second post: %v", err)
				}
				return
			case <-time.After(time.Millisecond):
			}
		}
		t.Errorf("the post was in the outbox, and then: %v", <-answered)
	})
}

func TestAPendingDeleteStopsAPostThatComesMuchLater(t *testing.T) {
	InWorld(t, 6, 10, func(t *testing.T, w *World) {
		phone := w.Phone()
		laptop := w.LaptopOf(phone)
		Offline(phone, true)
		post := w.Pend(phone, api.Draft{Text: "regret"})
		w.Kill(phone)
		if _, err := laptop.Delete(w.Ctx, post.ID, ""); !errors.Is(err, api.ErrNotFound) {
			t.Fatalf("a delete that hears at once that there is no post: %v", err)
		}
		Offline(laptop, true)
		if state := Must(laptop.Delete(w.Ctx, post.ID, "")); state != api.Pending {
			t.Fatalf("the delete is %s", state)
		}
		Offline(laptop, false)
		w.Eventually("the delete waits only for its post", func() bool { return Must(laptop.Pending(w.Ctx))[0].Waiting == api.ForPost })
		w.Kill(laptop)
		time.Sleep(5 * time.Minute)

		Offline(phone, false)
		w.Start(phone)
		w.Eventually("the phone knows that its post is deleted", func() bool {
			w.Expect("regret")
			return Must(phone.Receipt(w.Ctx, post.ID)).State == api.Deleted
		})
		w.Expect("regret")
		w.Start(laptop)
		w.Drain(laptop)
	})
}

func TestADeleteThatRacesItsPendingPostIsSavedOnlyOnceThePostCannotShow(t *testing.T) {
	InWorld(t, 12, 100, func(t *testing.T, w *World) {
		phone := w.Phone()
		laptop := w.LaptopOf(phone)
		Offline(phone, true)
		Offline(laptop, true)
		var posts []api.Receipt
		for i := range 20 {
			posts = append(posts, w.Pend(phone, api.Draft{Text: fmt.Sprint("regret ", i)}))
			Must(laptop.Delete(w.Ctx, posts[i].ID, ""))
		}
		Offline(laptop, false)
		Offline(phone, false)
		var deletes sync.WaitGroup
		for i, post := range posts {
			deletes.Go(func() {
				for state := api.Pending; state != api.Saved; time.Sleep(50 * time.Millisecond) {
					state, _ = laptop.Delete(w.Ctx, post.ID, "")
				}
				for end := time.Now().Add(Due); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
					if answer := Must(w.Peers[1].Search(w.Ctx, api.Request{Query: fmt.Sprint("regret ", i)})); len(answer.Results) > 0 && !answer.Partial {
						t.Errorf("post %d shows after its delete was saved", i)
						return
					}
				}
			})
		}
		deletes.Wait()
	})
}

// The laptop stands for a backup of the phone that still holds the post.
func TestAPostThatWasDeletedBeforeItLeftNeverAppears(t *testing.T) {
	InWorld(t, 6, 10, func(t *testing.T, w *World) {
		phone, draft := w.Phone(), api.Draft{Text: "regret", Time: time.Now()}
		laptop := w.LaptopOf(phone)
		Offline(phone, true)
		Offline(laptop, true)
		post := w.Pend(phone, draft)
		w.Pend(laptop, draft)
		Must(phone.Delete(w.Ctx, post.ID, ""))
		for _, device := range []*Peer{phone, laptop} {
			Offline(device, false)
			w.Drain(device)
			w.Expect("regret")
			if state := Must(device.Receipt(w.Ctx, post.ID)).State; state != api.Deleted {
				t.Fatalf("the post is %s", state)
			}
		}
	})
}

func TestPendingWritesAreListedAndCancelled(t *testing.T) {
	InWorld(t, 6, 10, func(t *testing.T, w *World) {
		phone := w.Phone()
		old := w.Save(phone, api.Draft{Text: "old storm"})
		Offline(phone, true)
		unwanted, wanted := w.Pend(phone, api.Draft{Text: "unwanted storm"}), w.Pend(phone, api.Draft{Text: "wanted storm"})
		Must(phone.Delete(w.Ctx, old.ID, ""))
		profile := Must(phone.SetProfile(w.Ctx, api.ProfileDraft{Username: "heron", Bio: "wades"}))
		Must(phone.Delete(w.Ctx, wanted.ID, ""))
		w.Restart(phone)
		w.ExpectListed(phone, "post unwanted storm", "delete old storm", "profile heron/wades", "delete wanted storm")

		for _, write := range Must(phone.Pending(w.Ctx)) {
			if state := Must(phone.Cancel(w.Ctx, write.ID)); state != api.Cancelled || !write.Cancellable || write.As != api.DefaultIdentity {
				t.Fatalf("cancelling %+v gave %s", write, state)
			}
		}
		if _, err := phone.Cancel(w.Ctx, unwanted.ID); !errors.Is(err, api.ErrNotFound) || Must(phone.Receipt(w.Ctx, unwanted.ID)).State != api.Deleted {
			t.Fatalf("cancelling again: %v", err)
		}
		w.ExpectListed(phone, "post wanted storm")
		Offline(phone, false)
		w.Drain(phone)
		w.Expect("storm", old, wanted)
		if found := Must(phone.Profile(w.Ctx, profile.Key)).Results; len(found) > 0 {
			t.Fatalf("the cancelled profile shows: %+v", found)
		}
	})
}

// The cancel comes at every stage of a write: before its admission, between its shards, and after it is saved.
func TestACancelEitherTakesAPostBackWhollyOrSaysThatItIsSaved(t *testing.T) {
	InWorld(t, 12, 1000, func(t *testing.T, w *World) {
		phone := w.Phone()
		var saved []api.Receipt
		for delay := time.Duration(0); delay < 150*time.Millisecond; delay += 5 * time.Millisecond {
			Offline(phone, true)
			post := w.Pend(phone, api.Draft{Text: "alpha beta gamma"})
			w.Kill(phone)
			Offline(phone, false)
			w.Start(phone)
			time.Sleep(3 * delay)
			if _, err := phone.Cancel(w.Ctx, post.ID); errors.Is(err, api.ErrNotFound) {
				saved = append(saved, post)
			} else if err != nil {
				t.Fatal(err)
			}
			w.Drain(phone)
		}
		if len(saved) == 0 || len(saved) == 30 {
			t.Fatalf("%d of 30 were saved first, so the cancels do not span a write", len(saved))
		}
		time.Sleep(Due)
		for _, word := range []string{"alpha", "beta", "gamma"} {
			w.Expect(word, saved...)
		}
	})
}

func TestARequestIDMakesOnePost(t *testing.T) {
	InWorld(t, 6, 2, func(t *testing.T, w *World) {
		phone, draft := w.Phone(), api.Draft{Text: "storm", RequestID: "one"}
		NextPeriod()
		receipts := make([]api.Receipt, 3)
		var retries sync.WaitGroup
		for i := range receipts {
			retries.Go(func() { receipts[i] = Must(phone.Publish(w.Ctx, draft)) })
		}
		retries.Wait()
		w.Restart(phone)
		for _, again := range append(receipts, Must(phone.Publish(w.Ctx, draft))) {
			if again.ID != receipts[0].ID || again.State != api.Saved {
				t.Fatalf("a retry gave %+v after %+v", again, receipts[0])
			}
		}
		if _, err := phone.Publish(w.Ctx, api.Draft{Text: "calm", RequestID: "one"}); !errors.Is(err, api.ErrConflict) {
			t.Fatalf("the id with another text: %v", err)
		}
		second := w.Save(phone, api.Draft{Text: "storm", RequestID: "two"})
		draft.RequestID = "three"
		if _, err := phone.Publish(w.Ctx, draft); !isRefusal(err) {
			t.Fatalf("a third post: %v", err)
		}
		NextPeriod()
		w.Expect("storm", receipts[0], second, w.Save(phone, draft))
	})
}

func TestAProfileChangeBuildsOnThoseThatArePending(t *testing.T) {
	InWorld(t, 6, 10, func(t *testing.T, w *World) {
		phone := w.Phone()
		key := Must(phone.SetProfile(w.Ctx, api.ProfileDraft{Username: "heron", DisplayName: "Grey"})).Key
		Offline(phone, true)
		Must(phone.ChangeProfile(w.Ctx, api.ProfileChange{Username: new("egret")}))
		w.Restart(phone)
		var changes sync.WaitGroup
		changes.Go(func() { Must(phone.ChangeProfile(w.Ctx, api.ProfileChange{Bio: new("wades")})) })
		changes.Go(func() { Must(phone.ChangeProfile(w.Ctx, api.ProfileChange{DisplayName: new("White")})) })
		changes.Wait()
		Offline(phone, false)
		w.Drain(phone)
		time.Sleep(Due)
		got := Must(w.Peers[0].Profile(w.Ctx, key)).Results[0]
		if got.Username != "egret" || got.Bio != "wades" || got.DisplayName != "White" {
			t.Fatalf("the profile is %q, %q, %q", got.Username, got.DisplayName, got.Bio)
		}
		if old := Must(w.Peers[1].People(w.Ctx, api.Request{Query: "heron"})).Results; len(old) > 0 {
			t.Fatalf("the old name finds %+v", old)
		}
	})
}

func TestAMemberCanDeleteOnAFullDisk(t *testing.T) {
	InWorld(t, 6, 10, func(t *testing.T, w *World) {
		phone := w.Phone()
		here, elsewhere := w.Save(phone, api.Draft{Text: "storm"}), w.Save(w.LaptopOf(phone), api.Draft{Text: "storm"})
		phone.Disk.SetFull(true)
		if _, err := phone.Publish(w.Ctx, api.Draft{Text: "storm"}); !errors.Is(err, api.ErrDiskFull) {
			t.Fatalf("a post on a full disk: %v", err)
		}
		for _, post := range []api.Receipt{here, elsewhere} {
			if state, err := phone.Delete(w.Ctx, post.ID, ""); state != api.Saved {
				t.Fatalf("the delete is %q: %v", state, err)
			}
		}
		time.Sleep(Due)
		w.Expect("storm")
	})
}
