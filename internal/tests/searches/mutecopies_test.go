package searches_test

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/lab/simnet"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

// crossTwoPublishings has two slow phones publish, while the laptop takes the first of its five keys off at each stage.
func crossTwoPublishings(t *testing.T, prepare func(w *World, phone *Peer, i int), takeOff func(*World, *Peer) error) {
	InWorld(t, 6, 10000, func(t *testing.T, w *World) {
		laptop := w.Phone()
		phones := []*Peer{w.LaptopOf(laptop), w.LaptopOf(laptop)}
		for _, phone := range phones {
			phone.Host.SetLink(simnet.Link{Delay: 150 * time.Millisecond})
		}
		for delay := time.Duration(0); delay < 3*time.Second; delay += 100 * time.Millisecond {
			mutePests(w, laptop, 5)
			Must(laptop.PublishMutes(w.Ctx, "", true))
			time.Sleep(Due)
			var publishings sync.WaitGroup
			for i, phone := range phones {
				prepare(w, phone, i)
				publishings.Go(func() { _, _ = phone.PublishMutes(w.Ctx, "", true) }) // it may meet a conflict
			}
			time.Sleep(delay)
			err := takeOff(w, laptop)
			if publishings.Wait(); slices.Contains(publicMutes(w, laptop), pest(0)) || err != nil {
				t.Fatalf("%v apart, the key has not left the list for good: %v", delay, err)
			}
			Must(0, withdraw(w, laptop))
		}
	})
}

func withdraw(w *World, device *Peer) error {
	_, err := device.PublishMutes(w.Ctx, "", false)
	return err
}

func publishAs(w *World, device api.Peer, muted bool, pests ...int) api.State {
	for _, i := range pests {
		Must(0, device.SetMuted(w.Ctx, pest(i), muted))
	}
	return Must(device.PublishMutes(w.Ctx, "", true)).State
}

func muteAnother(w *World, phone *Peer, i int)   { Must(0, phone.SetMuted(w.Ctx, pest(5+i), true)) }
func unmuteAnother(w *World, phone *Peer, i int) { Must(0, phone.SetMuted(w.Ctx, pest(1+i), false)) }

func TestTwoPublishingsThatCrossAWithdrawalListNoKeyAgain(t *testing.T) {
	crossTwoPublishings(t, muteAnother, withdraw)
}

func TestTwoUnmutesThatCrossAWithdrawalListNoKeyAgain(t *testing.T) {
	crossTwoPublishings(t, unmuteAnother, withdraw)
}

func TestTwoUnmutesThatCrossThatOfAWholePartListNoKeyAgain(t *testing.T) {
	crossTwoPublishings(t, unmuteAnother, func(w *World, laptop *Peer) error {
		muteAnother(w, laptop, 0) // or the list would be empty
		defer func() { Must(0, laptop.SetMuted(w.Ctx, pest(5), false)) }()
		publishAs(w, laptop, false, 0, 1, 2, 3, 4)
		return nil
	})
}

func TestAPendingUnmuteAndAnotherDevicesChangeBothLast(t *testing.T) {
	InWorld(t, 6, 100, func(t *testing.T, w *World) {
		cutOff := cutOffAtTheGate(w)
		for _, c := range []struct {
			name      string
			meanwhile func(laptop *Peer)
			want      []string
		}{
			{"a mute", func(p *Peer) { publishAs(w, p, true, 3) }, []string{pest(1), pest(2), pest(3)}},
			{"an unmute", func(p *Peer) { publishAs(w, p, false, 1) }, []string{pest(2)}},
			{"the same unmute and another", func(p *Peer) { publishAs(w, p, false, 0, 1) }, []string{pest(2)}},
			{"a withdrawal", func(p *Peer) { Must(0, withdraw(w, p)) }, nil},
			{"an unmute from a new part", func(p *Peer) {
				publishAs(w, p, true, 0, 1, 2, 3)
				publishAs(w, p, false, 0, 1)
			}, []string{pest(2), pest(3)}},
		} {
			for _, restarts := range []bool{false, true} {
				phone := w.Phone()
				laptop := w.LaptopOf(phone)
				publishAs(w, phone, true, 0, 1, 2)
				time.Sleep(Due)
				cutOff.Store(phone)
				if state := publishAs(w, phone, false, 0); state != api.Pending {
					t.Fatalf("the unmute is %s", state)
				}
				cutOff.Store(nil)
				if c.meanwhile(laptop); restarts {
					w.RestartOffline(phone, 0)
				}
				Offline(phone, false)
				w.Drain(phone)
				if got := slices.Sorted(slices.Values(publicMutes(w, phone))); !slices.Equal(got, c.want) {
					t.Errorf("after %s the list has %q, want %q", c.name, got, c.want)
				}
			}
		}
	})
}

func TestASecondUnmuteWhileAPartIsPendingKeepsTheOtherKeys(t *testing.T) {
	InWorld(t, 6, 100, func(t *testing.T, w *World) {
		refuses := withoutNewPosts(w)
		for _, firstIsPending := range []bool{false, true} {
			phone := w.Phone()
			w.LaptopOf(phone)
			refuses.Store(firstIsPending)
			publishAs(w, phone, true, 0, 1, 2)
			refuses.Store(true)
			publishAs(w, phone, false, 0)
			publishAs(w, phone, false, 1)
			time.Sleep(time.Minute)
			refuses.Store(false)
			if w.Drain(phone); !slices.Equal(publicMutes(w, phone), []string{pest(2)}) {
				t.Errorf("the list has %q", publicMutes(w, phone))
			}
		}
	})
}

func TestAnAppsWithdrawalHoldsOnlyThePartsThatWerePendingBeforeIt(t *testing.T) {
	InWorld(t, 6, 100, func(t *testing.T, w *World) {
		cutOff := cutOffAtTheGate(w)
		phone, laptop := w.Phone(), App(w.Phone())
		publishAround := func(meanwhile func()) (public int) {
			cutOff.Store(phone)
			if state := publishAs(w, App(phone), true, 0); state != api.Pending {
				t.Fatalf("the list is %s", state)
			}
			cutOff.Store(nil)
			time.Sleep(time.Minute)
			meanwhile()
			Offline(phone, false)
			time.Sleep(time.Minute)
			return len(publicMutes(w, laptop))
		}
		withdraw := func() { Must(laptop.PublishMutes(w.Ctx, "", false)) }
		if publishAround(withdraw) > 0 {
			t.Error("a key has become public after its list's withdrawal")
		}
		if withdraw(); publishAround(func() {}) != 1 {
			t.Error("a key that was published just after a withdrawal is not public")
		}
	})
}

func TestNoPendingCopyRemakesADeleteThatWasCancelled(t *testing.T) {
	InWorld(t, 6, 100, func(t *testing.T, w *World) {
		refuses := withoutNewPosts(w)
		for _, c := range []struct{ cancelled, want int }{{0, 20}, {2, 19}} { // a copy, and a delete
			phone := w.Phone()
			w.LaptopOf(phone)
			mutePests(w, phone, 20)
			publishAs(w, phone, true)
			refuses.Store(true)
			publishAs(w, phone, false, 0, 19)
			Must(phone.Cancel(w.Ctx, Must(phone.Pending(w.Ctx))[c.cancelled].ID))
			refuses.Store(false)
			if w.Drain(phone); len(publicMutes(w, phone)) != c.want {
				t.Errorf("%d keys are listed, want %d", len(publicMutes(w, phone)), c.want)
			}
		}
	})
}

func TestKeysThatWereConfirmedAfterAWithdrawalStayOnTheList(t *testing.T) {
	InWorld(t, 6, 100, func(t *testing.T, w *World) {
		cutOff := cutOffAtTheGate(w)
		phone := w.Phone()
		laptop := w.LaptopOf(phone)
		cutOff.Store(phone)
		publishAs(w, phone, true, 0, 1, 2)
		cutOff.Store(nil)
		Must(0, withdraw(w, laptop))
		Offline(phone, false)
		Must(phone.Confirm(w.Ctx, w.ExpectHeld(phone, api.ByPurge)[0].ID))
		w.Drain(phone)
		publishAs(w, laptop, true, 3)
		publishAs(w, laptop, false, 0)
		if got := publicMutes(w, phone); len(got) != 3 {
			t.Errorf("%d keys are listed, want 3", len(got))
		}
	})
}
