package writes_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/disk/store"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

func TestAWrongClocksPostsKeepTheirIDsAndTheirThread(t *testing.T) {
	for _, ahead := range []time.Duration{5 * time.Second, -time.Hour} {
		t.Run(ahead.String(), func(t *testing.T) {
			InWorld(t, 6, 100, func(_ *testing.T, w *World) {
				phone := w.Phone()
				w.Save(phone, api.Draft{Text: "calm"}) // whose time then stands in for a slow clock's
				w.RestartOffline(phone, ahead)
				root := w.Pend(phone, api.Draft{Text: "ferry"})
				reply := w.Pend(phone, api.Draft{Text: "late", Labels: []string{"reply:" + root.ID}})
				Offline(phone, false)
				time.Sleep(2 * Due)
				w.ExpectListed(phone)
				w.ExpectShown("ferry", root)
				w.ExpectShown("reply:"+root.ID, reply)
			})
		})
	}
}

func TestAnEarlyPostIsNotMadeAnewBeforeTheTimeIsKnown(t *testing.T) {
	InWorld(t, 6, 100, func(t *testing.T, w *World) {
		phone := w.Phone()
		w.RestartOffline(phone, -time.Hour)
		post := w.Pend(phone, api.Draft{Text: "ferry"})
		Offline(phone, false)
		w.ExpectHeld(phone, api.ByClock)
		w.RestartOffline(phone, -time.Hour)
		if _, err := phone.Confirm(w.Ctx, post.ID); !errors.Is(err, api.ErrUnavailable) {
			t.Errorf("a confirm while offline: %v", err)
		}
		Offline(phone, false)
		if w.ExpectHeld(phone, api.ByClock)[0].ID != post.ID {
			t.Error("it has another id, and a wrong date again")
		}
	})
}

func TestAThreadWithWrongDatesStaysTogetherOnceItIsConfirmed(t *testing.T) {
	for _, ahead := range []time.Duration{time.Hour, -time.Hour} {
		t.Run(ahead.String(), func(t *testing.T) {
			InWorld(t, 6, 100, func(_ *testing.T, w *World) {
				phone := w.Phone()
				w.RestartOffline(phone, ahead)
				root := w.Pend(phone, api.Draft{Text: "ferry"})
				reply := w.Pend(phone, api.Draft{Text: "late", Labels: []string{"reply:" + root.ID}})
				Offline(phone, false)
				for _, held := range w.ExpectHeld(phone, api.ByClock, api.ByClock) {
					Must(phone.Confirm(w.Ctx, held.ID))
				}
				time.Sleep(Due)
				root, reply = Must(phone.Receipt(w.Ctx, root.ID)), Must(phone.Receipt(w.Ctx, reply.ID))
				w.ExpectShown("ferry", root)
				w.ExpectShown("reply:"+root.ID, reply)
			})
		})
	}
}

// confirmAhead has a phone confirm a post that its clock has dated two minutes ahead.
func confirmAhead(w *World, phone *Peer, draft api.Draft) (first, second api.Receipt) {
	w.RestartOffline(phone, 2*time.Minute)
	first = w.Pend(phone, draft)
	Offline(phone, false)
	w.ExpectHeld(phone, api.ByClock)
	w.ExpectShown(draft.Text)
	if state := Must(phone.Confirm(w.Ctx, first.ID)); state != api.Saved {
		w.T.Fatalf("once confirmed it is %s", state)
	}
	return first, Must(phone.Receipt(w.Ctx, first.ID))
}

func TestConfirmingAPostThatIsDatedAheadMakesOneOther(t *testing.T) {
	InWorld(t, 6, 100, func(t *testing.T, w *World) {
		phone, draft := w.Phone(), api.Draft{Text: "ferry", RequestID: "one"}
		first, second := confirmAhead(w, phone, draft)
		if second.ID == first.ID || time.Since(second.Time).Abs() > Due {
			t.Errorf("%+v has become %+v", first, second)
		}
		time.Sleep(5 * time.Minute)
		w.ExpectShown("ferry", second)

		// The removal erases the note that links the two ids, and not the request's.
		secret := Must(phone.Secret(w.Ctx, ""))
		Must(0, phone.RemoveIdentity(w.Ctx, api.DefaultIdentity))
		Must(phone.CreateIdentity(w.Ctx, api.DefaultIdentity, secret))
		if repeat := Must(phone.Publish(w.Ctx, draft)); repeat.State != api.Saved || repeat.ID != second.ID {
			t.Errorf("the repeat says %+v", repeat)
		}
	})
}

func TestADeleteOfTheFirstIDTakesThePostThatAConfirmHasMade(t *testing.T) {
	for _, elsewhere := range []bool{false, true} {
		t.Run(fmt.Sprint("elsewhere=", elsewhere), func(t *testing.T) {
			InWorld(t, 6, 100, func(_ *testing.T, w *World) {
				phone := w.Phone()
				deleter := map[bool]*Peer{false: phone, true: w.LaptopOf(phone)}[elsewhere]
				first, _ := confirmAhead(w, phone, api.Draft{Text: "regret"})
				Offline(deleter, true)
				Must(deleter.Delete(w.Ctx, first.ID, ""))
				Offline(deleter, false)
				time.Sleep(5 * time.Minute)
				w.ExpectListed(deleter)
				w.ExpectShown("regret")
			})
		})
	}
}

func TestDeletingAPostThatIsHeldForItsDateEndsAtOnce(t *testing.T) {
	for name, as := range map[string]func(*Peer) api.Peer{"local": func(p *Peer) api.Peer { return p }, "app": App} {
		t.Run(name, func(t *testing.T) {
			InWorld(t, 6, 100, func(t *testing.T, w *World) {
				phone := w.Phone()
				w.RestartOffline(phone, 10*time.Minute)
				deleted := w.Pend(as(phone), api.Draft{Text: "regret"})
				w.Pend(as(phone), api.Draft{Text: "regret"})
				Offline(phone, false)
				w.ExpectHeld(phone, api.ByClock, api.ByClock)
				if state := Must(as(phone).Delete(w.Ctx, deleted.ID, "")); state != api.Saved {
					t.Errorf("the delete is %s", state)
				}
				w.Purge(as(phone), api.Purge{All: true})
				w.ExpectListed(phone)
				time.Sleep(15 * time.Minute)
				w.ExpectShown("regret")
			})
		})
	}
}

func TestAnIDThatAnEarlierReleaseReplacedStillLeadsToItsPost(t *testing.T) {
	InWorld(t, 6, 100, func(t *testing.T, w *World) {
		phone := w.Phone()
		post := w.Save(phone, api.Draft{Text: "ferry"})
		current := Must(posting.ParseID(post.ID))
		first := current
		first[4]-- // as a slow clock had dated it
		w.Kill(phone)
		disk := phone.Disk.Open()
		Must(0, errors.Join(disk.Update(func(tx store.Writer) error {
			return tx.Put(store.Meta, slices.Concat([]byte("redated/"), first[8:20], first[:]), current[:])
		}), disk.Close()))
		w.Start(phone)
		time.Sleep(Due)
		if receipt := Must(phone.Receipt(w.Ctx, first.String())); receipt.ID != post.ID || receipt.State != api.Saved {
			t.Errorf("its receipt is %+v", receipt)
		}
		Must(phone.Delete(w.Ctx, first.String(), ""))
		time.Sleep(Due)
		w.ExpectShown("ferry")
	})
}

func TestAnAppsDeleteIsNotCalledInvalidByAnUnconfirmedClock(t *testing.T) {
	InWorld(t, 6, 100, func(t *testing.T, w *World) {
		phone := w.Phone()
		w.RestartOffline(phone, -time.Hour)
		time.Sleep(time.Minute)
		w.RestartOffline(phone, -time.Hour)
		id := Must(App(w.Peers[1]).Publish(w.Ctx, api.Draft{Text: "regret"})).ID
		if _, err := App(phone).Delete(w.Ctx, id, ""); !errors.Is(err, api.ErrUnavailable) {
			t.Errorf("the delete ends with %v", err)
		}
	})
}
