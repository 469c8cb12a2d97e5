package searches_test

import (
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/keyset"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

func expectFollowed(w *World, device *Peer, want ...string) {
	w.T.Helper()
	time.Sleep(time.Minute)
	if got := Must(w.Peers[1].Follows(w.Ctx, Must(device.Identities(w.Ctx))[0].Key)).Keys; !slices.Equal(got, want) {
		w.T.Errorf("it follows %q, want %q", got, want)
	}
}

// Each step is a device's request. Those in capitals stay pending, and the devices then return in turn.
func TestTheLastRequestForAKeyWinsOverPendingOnes(t *testing.T) {
	InWorld(t, 6, 100, func(t *testing.T, w *World) {
		cutOff := cutOffAtTheGate(w)
		for _, steps := range []string{"Fu", "fFu", "FU", "fFU", "FUf", "UF", "fUF"} {
			for _, isReversed := range []bool{false, true} {
				devices := []*Peer{w.Phone()}
				for range steps[1:] {
					devices = append(devices, w.LaptopOf(devices[0]))
				}
				var want []string
				for i, step := range steps {
					if want = nil; step == 'F' || step == 'f' {
						want = []string{pest(0)}
					}
					if step < 'a' {
						cutOff.Store(devices[i])
					}
					state := Must(devices[i].SetFollowed(w.Ctx, "", pest(0), want != nil)).State
					if cutOff.Store(nil); (state == api.Pending) != (step < 'a') {
						t.Fatalf("step %d of %s is %s", i, steps, state)
					}
					time.Sleep(Due)
				}
				if isReversed {
					slices.Reverse(devices)
				}
				for _, device := range devices {
					w.RestartOffline(device, 0)
					Offline(device, false)
					w.Drain(device)
				}
				t.Logf("%s, reversed %t", steps, isReversed)
				expectFollowed(w, devices[0], want...)
			}
		}
	})
}

func TestAFollowThatIsRepeatedAfterAnUnfollowElsewhereStays(t *testing.T) {
	InWorld(t, 6, 100, func(_ *testing.T, w *World) {
		cutOff, phone := cutOffAtTheGate(w), w.Phone()
		laptop := w.LaptopOf(phone)
		cutOff.Store(phone)
		Must(phone.SetFollowed(w.Ctx, "", pest(0), true))
		cutOff.Store(nil)
		time.Sleep(time.Minute)
		Must(laptop.SetFollowed(w.Ctx, "", pest(0), false))
		Offline(phone, false)
		Must(phone.SetFollowed(w.Ctx, "", pest(0), true))
		w.Drain(phone)
		expectFollowed(w, phone, pest(0))
	})
}

func TestAPendingPackLosesOnlyTheKeyThatHasBeenUnmuted(t *testing.T) {
	InWorld(t, 6, 100, func(t *testing.T, w *World) {
		cutOff, phone := cutOffAtTheGate(w), w.Phone()
		laptop := w.LaptopOf(phone)
		mutePests(w, phone, keyset.PackSize)
		cutOff.Store(phone)
		Must(phone.PublishMutes(w.Ctx, "", true))
		cutOff.Store(nil)
		time.Sleep(time.Minute)
		publishAs(w, laptop, true, keyset.PackSize)
		if state := publishAs(w, laptop, false, 0); state != api.Saved {
			t.Fatalf("the unmute is %s", state)
		}
		time.Sleep(time.Minute)
		Offline(phone, false)
		w.Drain(phone)
		time.Sleep(Due)
		expectPublic(w, laptop, pests(1, keyset.PackSize+1)...)
	})
}

// Each device unpacks the pack, and so posts an entry for the key that the other removes.
func TestTwoPendingUnmutesBothEndAPackThatHasArrivedMeanwhile(t *testing.T) {
	InWorld(t, 6, 100, func(t *testing.T, w *World) {
		cutOff, phone := cutOffAtTheGate(w), w.Phone()
		others := []*Peer{w.LaptopOf(phone), w.LaptopOf(phone)}
		publishAs(w, phone, true, keyset.PackSize)
		mutePests(w, phone, keyset.PackSize)
		cutOff.Store(phone)
		Must(phone.PublishMutes(w.Ctx, "", true))
		time.Sleep(time.Minute)
		for i, device := range others {
			cutOff.Store(device)
			if state := publishAs(w, device, false, i); state != api.Pending {
				t.Fatalf("the unmute is %s", state)
			}
		}
		cutOff.Store(nil)
		Offline(phone, false)
		w.Drain(phone)
		for _, device := range others {
			w.RestartOffline(device, 0)
		}
		for _, device := range others {
			Offline(device, false)
		}
		time.Sleep(2 * time.Minute)
		expectPublic(w, phone, pests(2, keyset.PackSize+1)...)
	})
}

func TestAPurgeWaitsForNoSlotOfAnUnfollow(t *testing.T) {
	InWorld(t, 6, 2, func(t *testing.T, w *World) {
		phone := w.Phone()
		NextPeriod()
		Must(phone.SetFollowed(w.Ctx, "", pest(0), true))
		w.Save(phone, api.Draft{Text: "ferry"})
		if state := Must(phone.SetFollowed(w.Ctx, "", pest(0), false)).State; state != api.Pending {
			t.Fatalf("the unfollow is %s", state)
		}
		Must(phone.DeletePosts(w.Ctx, api.Purge{All: true}))
		time.Sleep(2 * Due)
		if pending := Must(phone.Pending(w.Ctx)); len(pending) > 0 {
			t.Errorf("pending: %+v", pending)
		}
		expectFollowed(w, phone)
	})
}

func TestTheRateRefusesNoUnfollow(t *testing.T) {
	InWorld(t, 6, 2, func(t *testing.T, w *World) {
		phone := w.Phone()
		laptop := w.LaptopOf(phone)
		NextPeriod()
		Must(phone.SetFollowed(w.Ctx, "", pest(0), true))
		w.Save(phone, api.Draft{Text: "ferry"})
		for _, device := range []*Peer{phone, laptop} { // only the first knows that the slots are taken
			state := Must(device.SetFollowed(w.Ctx, "", pest(0), false)).State
			if left := Must(device.Follows(w.Ctx, "")).Keys; state != api.Pending || len(left) > 0 {
				t.Errorf("the unfollow is %s, and leaves %q", state, left)
			}
		}
		w.Drain(phone)
		w.Drain(laptop)
		NextPeriod()
		Must(phone.SetFollowed(w.Ctx, "", pest(0), true))
		expectFollowed(w, phone, pest(0))
	})
}

func TestCancellingAnUnfollowsDeleteKeepsTheFollow(t *testing.T) {
	InWorld(t, 6, 100, func(_ *testing.T, w *World) {
		cutOff, phone := cutOffAtTheGate(w), w.Phone()
		Must(phone.SetFollowed(w.Ctx, "", pest(0), true))
		time.Sleep(time.Minute)
		cutOff.Store(phone)
		Must(phone.SetFollowed(w.Ctx, "", pest(0), false))
		cutOff.Store(nil)
		Must(phone.Cancel(w.Ctx, Must(phone.Pending(w.Ctx))[0].ID))
		Offline(phone, false)
		w.Drain(phone)
		expectFollowed(w, phone, pest(0))
	})
}

func TestCancellingAnotherDeleteLeavesAPendingUnfollow(t *testing.T) {
	InWorld(t, 6, 100, func(t *testing.T, w *World) {
		cutOff := cutOffAtTheGate(w)
		pend := func(device *Peer, key string, followed bool) {
			Offline(device, false)
			cutOff.Store(device)
			Must(device.SetFollowed(w.Ctx, "", key, followed))
			cutOff.Store(nil)
			time.Sleep(Due)
		}
		for _, isOfAPost := range []bool{true, false} {
			phone := w.Phone()
			laptop := w.LaptopOf(phone)
			Must(laptop.SetFollowed(w.Ctx, "", pest(1), true))
			pend(phone, pest(0), true)
			if isOfAPost { // which the laptop has not seen, and so lists without a text
				Offline(laptop, true)
				Must(laptop.Delete(w.Ctx, w.Pend(phone, api.Draft{Text: "picnic"}).ID, ""))
			} else {
				pend(laptop, pest(1), false)
			}
			deletion := Must(laptop.Pending(w.Ctx))[0]
			pend(laptop, pest(0), false)
			if deletion.Kind != api.DeleteWrite {
				t.Fatalf("first is %+v", deletion)
			}
			Must(laptop.Cancel(w.Ctx, deletion.ID))
			for _, device := range []*Peer{laptop, phone} {
				Offline(device, false)
				w.Drain(device)
			}
			expectFollowed(w, phone, pest(1))
		}
	})
}

func TestAnUnfollowEndsAnEarlierFollowThoughItsPeerRestarts(t *testing.T) {
	InWorld(t, 6, 100, func(_ *testing.T, w *World) {
		cutOff, phone := cutOffAtTheGate(w), w.Phone()
		laptop := w.LaptopOf(phone)
		for _, device := range []*Peer{phone, laptop} {
			cutOff.Store(device)
			Must(device.SetFollowed(w.Ctx, "", pest(0), device == phone))
			cutOff.Store(nil)
			time.Sleep(Due)
		}
		for _, device := range []*Peer{phone, laptop} {
			Offline(device, false)
			w.Drain(device)
		}
		w.RestartOffline(laptop, 0)
		Offline(laptop, false)
		expectFollowed(w, phone)
	})
}

func TestAnUnfollowThatWaitsForTheRateIsNotHeldForAnOldPurge(t *testing.T) {
	InWorld(t, 6, 2, func(t *testing.T, w *World) {
		phone := w.Phone()
		laptop := w.LaptopOf(phone)
		w.Purge(phone, api.Purge{All: true})
		NextPeriod()
		Must(phone.SetFollowed(w.Ctx, "", pest(0), true))
		w.Save(phone, api.Draft{Text: "ferry"})
		if state := Must(laptop.SetFollowed(w.Ctx, "", pest(0), false)).State; state != api.Pending {
			t.Fatalf("the unfollow is %s", state)
		}
		time.Sleep(3 * time.Minute)
		if left := Must(laptop.Pending(w.Ctx)); len(left) > 0 {
			t.Errorf("the outbox still has %+v", left)
		}
	})
}
