package node_test

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/node"
	"github.com/murmur-search/murmur/internal/store"
)

// phone adds a client-only peer, whose absence costs the network nothing.
func (w *world) phone() *peer {
	w.tune = func(cfg *node.Config) { cfg.ClientOnly = true }
	p := w.add()
	w.eventually("the phone is ready", func() bool { return must(p.Status(w.ctx)).Ready })
	return p
}

// laptopOf adds a second device with a peer's default identity.
func (w *world) laptopOf(p *peer) *peer {
	laptop := w.phone()
	must(laptop.CreateIdentity(w.ctx, api.DefaultIdentity, must(p.Secret(w.ctx, ""))))
	return laptop
}

func offline(p *peer, is bool) {
	link := p.host.Link()
	if link.Loss = 0; is {
		link.Loss = 1
	}
	p.host.SetLink(link)
}

func (w *world) restart(p *peer) {
	w.kill(p)
	w.start(p)
}

func (w *world) drain(p *peer) {
	w.t.Helper()
	w.eventually("nothing is pending", func() bool { return len(must(p.Pending(w.ctx))) == 0 })
}

func (w *world) pend(p api.Peer, draft api.Draft) api.Receipt {
	w.t.Helper()
	receipt, err := p.Publish(w.ctx, draft)
	if receipt.State != api.Pending {
		w.t.Fatalf("%q is %q, not pending: %v", draft.Text, receipt.State, err)
	}
	return receipt
}

// listed gives each pending write as one line.
func (w *world) listed(p *peer) (lines []string) {
	for _, write := range must(p.Pending(w.ctx)) {
		if write.Profile != nil {
			write.Text = write.Profile.Username + "/" + write.Profile.Bio
		}
		lines = append(lines, fmt.Sprint(write.Kind, " ", write.Text))
	}
	return lines
}

func (w *world) expectListed(p *peer, want ...string) {
	w.t.Helper()
	if got := w.listed(p); !slices.Equal(got, want) {
		w.t.Fatalf("pending are %q, want %q", got, want)
	}
}

func nextPeriod() { time.Sleep(time.Until(time.Now().Truncate(time.Minute).Add(time.Minute))) }

func isRefusal(err error) bool {
	_, refused := errors.AsType[*api.RateLimitError](err)
	return refused
}

func TestOfflinePostsAreRefusedAtOnceOrSavedInTurn(t *testing.T) {
	inWorld(t, 6, 3, func(t *testing.T, w *world) {
		phone := w.phone()
		offline(phone, true)
		var accepted []api.Receipt
		for range 3 {
			nextPeriod()
			for range 3 {
				accepted = append(accepted, w.pend(phone, api.Draft{Text: "diary"}))
			}
			w.restart(phone)
			for _, at := range []time.Time{{}, time.Now().Add(-time.Hour)} {
				if _, err := phone.Publish(w.ctx, api.Draft{Text: "diary", Time: at}); !isRefusal(err) {
					t.Fatalf("a fourth post in one period, dated %v: %v", at, err)
				}
			}
		}
		nextPeriod()
		offline(phone, false)
		time.Sleep(45 * time.Second)
		waiting := must(phone.Pending(w.ctx))
		if len(waiting) != 6 || slices.ContainsFunc(waiting, func(p api.PendingWrite) bool { return p.Waiting != api.ForRate }) {
			t.Fatalf("after one period's worth, pending are %+v", waiting)
		}
		w.restart(phone)
		w.drain(phone)
		w.expect("diary", accepted...)
	})
}

func TestAPendingPostWaitsWhenAnotherDeviceHasUsedTheAllowance(t *testing.T) {
	inWorld(t, 6, 1, func(_ *testing.T, w *world) {
		phone := w.phone()
		laptop := w.laptopOf(phone)
		offline(phone, true)
		nextPeriod()
		late := w.pend(phone, api.Draft{Text: "late storm"})
		early := w.save(laptop, api.Draft{Text: "early storm"})
		offline(phone, false)
		time.Sleep(30 * time.Second)
		w.expectListed(phone, "post late storm")
		w.drain(phone)
		w.expect("storm", early, late)
	})
}

// A copy of the folder, taken at any moment, must not hold a post that is then refused.
func TestAPostIsNotInTheOutboxWhileItMayBeRefused(t *testing.T) {
	inWorld(t, 6, 1, func(t *testing.T, w *world) {
		var disk store.Store
		laptop := w.phone()
		w.tune = func(cfg *node.Config) { cfg.ClientOnly, disk = true, cfg.Store }
		phone := w.add()
		must(phone.CreateIdentity(w.ctx, "me", must(laptop.Secret(w.ctx, ""))))
		nextPeriod()
		w.save(laptop, api.Draft{Text: "first"})
		answered := make(chan error)
		go func() {
			_, err := phone.Publish(w.ctx, api.Draft{Text: "second", As: "me"})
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
	inWorld(t, 6, 10, func(t *testing.T, w *world) {
		phone := w.phone()
		laptop := w.laptopOf(phone)
		offline(phone, true)
		post := w.pend(phone, api.Draft{Text: "regret"})
		w.kill(phone)
		if _, err := laptop.Delete(w.ctx, post.ID, ""); !errors.Is(err, api.ErrNotFound) {
			t.Fatalf("a delete that hears at once that there is no post: %v", err)
		}
		offline(laptop, true)
		if state := must(laptop.Delete(w.ctx, post.ID, "")); state != api.Pending {
			t.Fatalf("the delete is %s", state)
		}
		offline(laptop, false)
		w.eventually("the delete waits only for its post", func() bool { return must(laptop.Pending(w.ctx))[0].Waiting == api.ForPost })
		w.kill(laptop)
		time.Sleep(5 * time.Minute)

		offline(phone, false)
		w.start(phone)
		w.eventually("the phone knows that its post is deleted", func() bool {
			w.expect("regret")
			return must(phone.Receipt(w.ctx, post.ID)).State == api.Deleted
		})
		w.expect("regret")
		w.start(laptop)
		w.drain(laptop)
	})
}

func TestADeleteThatRacesItsPendingPostIsSavedOnlyOnceThePostCannotShow(t *testing.T) {
	inWorld(t, 12, 100, func(t *testing.T, w *world) {
		phone := w.phone()
		laptop := w.laptopOf(phone)
		offline(phone, true)
		offline(laptop, true)
		var posts []api.Receipt
		for i := range 20 {
			posts = append(posts, w.pend(phone, api.Draft{Text: fmt.Sprint("regret ", i)}))
			must(laptop.Delete(w.ctx, posts[i].ID, ""))
		}
		offline(laptop, false)
		offline(phone, false)
		var deletes sync.WaitGroup
		for i, post := range posts {
			deletes.Go(func() {
				for state := api.Pending; state != api.Saved; time.Sleep(50 * time.Millisecond) {
					state, _ = laptop.Delete(w.ctx, post.ID, "")
				}
				for end := time.Now().Add(due); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
					if answer := must(w.peers[1].Search(w.ctx, api.Request{Query: fmt.Sprint("regret ", i)})); len(answer.Results) > 0 && !answer.Partial {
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
	inWorld(t, 6, 10, func(t *testing.T, w *world) {
		phone, draft := w.phone(), api.Draft{Text: "regret", Time: time.Now()}
		laptop := w.laptopOf(phone)
		offline(phone, true)
		offline(laptop, true)
		post := w.pend(phone, draft)
		w.pend(laptop, draft)
		must(phone.Delete(w.ctx, post.ID, ""))
		for _, device := range []*peer{phone, laptop} {
			offline(device, false)
			w.drain(device)
			w.expect("regret")
			if state := must(device.Receipt(w.ctx, post.ID)).State; state != api.Deleted {
				t.Fatalf("the post is %s", state)
			}
		}
	})
}

func TestPendingWritesAreListedAndCancelled(t *testing.T) {
	inWorld(t, 6, 10, func(t *testing.T, w *world) {
		phone := w.phone()
		old := w.save(phone, api.Draft{Text: "old storm"})
		offline(phone, true)
		unwanted, wanted := w.pend(phone, api.Draft{Text: "unwanted storm"}), w.pend(phone, api.Draft{Text: "wanted storm"})
		must(phone.Delete(w.ctx, old.ID, ""))
		profile := must(phone.SetProfile(w.ctx, api.ProfileDraft{Username: "heron", Bio: "wades"}))
		must(phone.Delete(w.ctx, wanted.ID, ""))
		w.restart(phone)
		w.expectListed(phone, "post unwanted storm", "delete old storm", "profile heron/wades", "delete wanted storm")

		for _, write := range must(phone.Pending(w.ctx)) {
			if state := must(phone.Cancel(w.ctx, write.ID)); state != api.Cancelled || !write.Cancellable || write.As != api.DefaultIdentity {
				t.Fatalf("cancelling %+v gave %s", write, state)
			}
		}
		if _, err := phone.Cancel(w.ctx, unwanted.ID); !errors.Is(err, api.ErrNotFound) || must(phone.Receipt(w.ctx, unwanted.ID)).State != api.Deleted {
			t.Fatalf("cancelling again: %v", err)
		}
		w.expectListed(phone, "post wanted storm")
		offline(phone, false)
		w.drain(phone)
		w.expect("storm", old, wanted)
		if found := must(phone.Profile(w.ctx, profile.Key)).Results; len(found) > 0 {
			t.Fatalf("the cancelled profile shows: %+v", found)
		}
	})
}

// The cancel comes at every stage of a write: before its admission, between its shards, and after it is saved.
func TestACancelEitherTakesAPostBackWhollyOrSaysThatItIsSaved(t *testing.T) {
	inWorld(t, 12, 1000, func(t *testing.T, w *world) {
		phone := w.phone()
		var saved []api.Receipt
		for delay := time.Duration(0); delay < 150*time.Millisecond; delay += 5 * time.Millisecond {
			offline(phone, true)
			post := w.pend(phone, api.Draft{Text: "alpha beta gamma"})
			w.kill(phone)
			offline(phone, false)
			w.start(phone)
			time.Sleep(3 * delay)
			if _, err := phone.Cancel(w.ctx, post.ID); errors.Is(err, api.ErrNotFound) {
				saved = append(saved, post)
			} else if err != nil {
				t.Fatal(err)
			}
			w.drain(phone)
		}
		if len(saved) == 0 || len(saved) == 30 {
			t.Fatalf("%d of 30 were saved first, so the cancels do not span a write", len(saved))
		}
		time.Sleep(due)
		for _, word := range []string{"alpha", "beta", "gamma"} {
			w.expect(word, saved...)
		}
	})
}

func TestARequestIDMakesOnePost(t *testing.T) {
	inWorld(t, 6, 2, func(t *testing.T, w *world) {
		phone, draft := w.phone(), api.Draft{Text: "storm", RequestID: "one"}
		nextPeriod()
		receipts := make([]api.Receipt, 3)
		var retries sync.WaitGroup
		for i := range receipts {
			retries.Go(func() { receipts[i] = must(phone.Publish(w.ctx, draft)) })
		}
		retries.Wait()
		w.restart(phone)
		for _, again := range append(receipts, must(phone.Publish(w.ctx, draft))) {
			if again.ID != receipts[0].ID || again.State != api.Saved {
				t.Fatalf("a retry gave %+v after %+v", again, receipts[0])
			}
		}
		if _, err := phone.Publish(w.ctx, api.Draft{Text: "calm", RequestID: "one"}); !errors.Is(err, api.ErrConflict) {
			t.Fatalf("the id with another text: %v", err)
		}
		second := w.save(phone, api.Draft{Text: "storm", RequestID: "two"})
		draft.RequestID = "three"
		if _, err := phone.Publish(w.ctx, draft); !isRefusal(err) {
			t.Fatalf("a third post: %v", err)
		}
		nextPeriod()
		w.expect("storm", receipts[0], second, w.save(phone, draft))
	})
}

func TestAProfileChangeBuildsOnThoseThatArePending(t *testing.T) {
	inWorld(t, 6, 10, func(t *testing.T, w *world) {
		phone := w.phone()
		key := must(phone.SetProfile(w.ctx, api.ProfileDraft{Username: "heron", DisplayName: "Grey"})).Key
		offline(phone, true)
		must(phone.ChangeProfile(w.ctx, api.ProfileChange{Username: new("egret")}))
		w.restart(phone)
		var changes sync.WaitGroup
		changes.Go(func() { must(phone.ChangeProfile(w.ctx, api.ProfileChange{Bio: new("wades")})) })
		changes.Go(func() { must(phone.ChangeProfile(w.ctx, api.ProfileChange{DisplayName: new("White")})) })
		changes.Wait()
		offline(phone, false)
		w.drain(phone)
		time.Sleep(due)
		got := must(w.peers[0].Profile(w.ctx, key)).Results[0]
		if got.Username != "egret" || got.Bio != "wades" || got.DisplayName != "White" {
			t.Fatalf("the profile is %q, %q, %q", got.Username, got.DisplayName, got.Bio)
		}
		if old := must(w.peers[1].People(w.ctx, api.Request{Query: "heron"})).Results; len(old) > 0 {
			t.Fatalf("the old name finds %+v", old)
		}
	})
}

func TestAMemberCanDeleteOnAFullDisk(t *testing.T) {
	inWorld(t, 6, 10, func(t *testing.T, w *world) {
		phone := w.phone()
		here, elsewhere := w.save(phone, api.Draft{Text: "storm"}), w.save(w.laptopOf(phone), api.Draft{Text: "storm"})
		phone.disk.SetFull(true)
		if _, err := phone.Publish(w.ctx, api.Draft{Text: "storm"}); !errors.Is(err, api.ErrDiskFull) {
			t.Fatalf("a post on a full disk: %v", err)
		}
		for _, post := range []api.Receipt{here, elsewhere} {
			if state, err := phone.Delete(w.ctx, post.ID, ""); state != api.Saved {
				t.Fatalf("the delete is %q: %v", state, err)
			}
		}
		time.Sleep(due)
		w.expect("storm")
	})
}
