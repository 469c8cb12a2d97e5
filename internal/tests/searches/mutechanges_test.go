package searches_test

import (
	"encoding/hex"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/data/keyset"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/lab/simnet"
	. "github.com/murmur-search/murmur/internal/lab/world"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

func pest(i int) string { return fmt.Sprintf("%064x", i+1) }

// pests returns those from first up to end, in order.
func pests(first, end int) (keys []string) {
	for i := first; i < end; i++ {
		keys = append(keys, pest(i))
	}
	return keys
}

func mutePests(w *World, p api.Peer, count int) {
	for i := range count {
		Must(0, p.SetMuted(w.Ctx, pest(i), true))
	}
}

// recordsOf returns the records that a stranger finds on the list of a default identity, void ones included.
func recordsOf(w *World, of api.Peer) keyset.Set {
	key := Must(of.Identities(w.Ctx))[0].Key
	return Must(api.ReadSet(w.Ctx, w.Peers[1].Search, key, api.MuteListLabel, math.MaxInt))
}

// publicMutes returns the keys of those, with any repeats. It fails the test if a follower would ignore any.
func publicMutes(w *World, of api.Peer) (keys []string) {
	w.T.Helper()
	time.Sleep(Due)
	records := recordsOf(w, of)
	members := records.Keys()
	for _, record := range records {
		for _, key := range record.Keys() {
			if keys = append(keys, key.String()); !members[key] {
				w.T.Errorf("%s can be read, though it is withdrawn", key)
			}
		}
	}
	return keys
}

func expectPublic(w *World, of api.Peer, want ...string) {
	w.T.Helper()
	if got := slices.Sorted(slices.Values(publicMutes(w, of))); !slices.Equal(got, want) {
		w.T.Errorf("the list has %q, want %q", got, want)
	}
}

// postOldPart posts some keys as earlier releases did.
func postOldPart(w *World, device api.Peer, keys []string, labels ...string) {
	payload := Must(hex.DecodeString(strings.Join(keys, "")))
	Must(device.Publish(w.Ctx, api.Draft{Labels: append([]string{api.MuteListLabel}, labels...), Payload: payload}))
}

func TestALaterChangeOfAListStopsTheEarlier(t *testing.T) {
	InWorld(t, 6, 10000, func(t *testing.T, w *World) {
		phone := w.Phone()
		for _, warden := range []api.Peer{phone, App(phone)} {
			mutePests(w, warden, 320)
			for _, want := range []int{0, 320} {
				first := make(chan error)
				go func() {
					_, err := warden.PublishMutes(w.Ctx, "", true)
					first <- err
				}()
				time.Sleep(500 * time.Millisecond)
				Must(warden.PublishMutes(w.Ctx, "", want > 0))
				if err, got := <-first, publicMutes(w, warden); !errors.Is(err, api.ErrConflict) || len(got) != want {
					t.Fatalf("%d keys are public, want %d. The first request: %v", len(got), want, err)
				}
			}
		}
	})
}

func TestAWithdrawalIsPendingWhileItsDeletesAre(t *testing.T) {
	InWorld(t, 6, 10000, func(t *testing.T, w *World) {
		var admitsNothing atomic.Bool
		w.InterceptAll(func(code uint8, _ string, _ peerid.ID, _ any, next func() (any, error)) (any, error) {
			if code == wire.AdmitMethod.Code && admitsNothing.Load() {
				return nil, transport.ErrSilent
			}
			return next()
		})
		phone := w.Phone()
		mutePests(w, phone, 1)
		Must(phone.PublishMutes(w.Ctx, "", true))
		admitsNothing.Store(true)
		for try := range 2 {
			if state := Must(phone.PublishMutes(w.Ctx, "", false)).State; state != api.Pending {
				t.Errorf("withdrawal %d is %s", try, state)
			}
		}
	})
}

func TestASecondDeviceTakesOnlyWhatItUnmutedOffAList(t *testing.T) {
	InWorld(t, 6, 10000, func(t *testing.T, w *World) {
		phone := w.Phone()
		laptop := w.LaptopOf(phone)
		mutePests(w, phone, 40)
		Must(phone.PublishMutes(w.Ctx, "", true))
		Must(0, laptop.SetMuted(w.Ctx, pest(40), true))
		Must(0, laptop.SetMuted(w.Ctx, pest(7), false))
		listed, got := Must(laptop.PublishMutes(w.Ctx, "", true)).Listed, publicMutes(w, phone)
		if listed != 40 || len(got) != 40 || !slices.Contains(got, pest(40)) || slices.Contains(got, pest(7)) {
			t.Errorf("the receipt says %d, and the list has %d keys", listed, len(got))
		}
	})
}

func TestAnUnmuteOverrulesAListThatIsReadLater(t *testing.T) {
	InWorld(t, 6, 10000, func(_ *testing.T, w *World) {
		follower, warden, ana := w.Peers[0], w.Peers[1], speak(w, w.Peers[2])
		mutePests(w, warden, 1)
		by := Must(warden.PublishMutes(w.Ctx, "", true)).Key
		Must(follower.FollowMutes(w.Ctx, "", by, true))
		Must(0, warden.SetMuted(w.Ctx, ana, true))
		Must(warden.PublishMutes(w.Ctx, "", true))
		Must(0, follower.SetMuted(w.Ctx, ana, false))
		for _, follow := range []bool{true, false, true} {
			Must(follower.FollowMutes(w.Ctx, "", by, follow))
			expectHeard(w, follower, api.Request{}, ana)
		}
	})
}

// While a list changes, many keys are in an old part and in a new one.
func TestRepeatedKeysPushNoOthersOffAList(t *testing.T) {
	InWorld(t, 5, 10000, func(t *testing.T, w *World) {
		warden := w.Peers[0]
		mutePests(w, warden, 1)
		by := Must(warden.PublishMutes(w.Ctx, "", true)).Key
		for range api.MaxListedMutes / 16 {
			w.Save(warden, api.Draft{Labels: []string{api.MuteListLabel}, Payload: slices.Repeat([]byte{7}, 512)})
		}
		if list := Must(w.Peers[1].FollowMutes(w.Ctx, "", by, true)); !slices.Contains(list.Keys, pest(0)) {
			t.Errorf("the list hides %q", list.Keys)
		}
	})
}

func TestEarlyMutesStayWithADefaultIdentityThatIsRenamed(t *testing.T) {
	InWorld(t, 5, 10000, func(t *testing.T, w *World) {
		phone := w.Phone()
		mutePests(w, phone, 1)
		Must(phone.CreateIdentity(w.Ctx, "ana", Must(phone.Secret(w.Ctx, ""))))
		Must(0, phone.RemoveIdentity(w.Ctx, api.DefaultIdentity))
		w.Restart(phone)
		for as, want := range map[string]int{"ana": 1, api.DefaultIdentity: 0} {
			if got := Must(phone.Mutes(w.Ctx, as)).Keys; len(got) != want {
				t.Errorf("%s has muted %q", as, got)
			}
		}
	})
}

func TestANameThatLooksLikeAKeyNamesItsIdentity(t *testing.T) {
	InWorld(t, 5, 10000, func(t *testing.T, w *World) {
		phone, name := w.Phone(), strings.Repeat("ab", 32)
		Must(0, phone.SetMutedAs(w.Ctx, name, pest(0), true)) // which stores it as earlier releases did for such a name
		key := Must(phone.CreateIdentity(w.Ctx, name, "")).Key
		w.Save(phone, api.Draft{Text: "tide", As: name})
		if own := Must(phone.Search(w.Ctx, api.Request{Query: "from:me", As: name})).Results; len(own) != 1 {
			t.Errorf("it has %d posts", len(own))
		}
		w.Restart(phone)
		if got := Must(phone.Mutes(w.Ctx, key)).Keys; len(got) != 1 {
			t.Errorf("it has muted %q", got)
		}
	})
}

func TestAChangeThatWaitsForTheRateKeepsToItsKeys(t *testing.T) {
	InWorld(t, 6, 2, func(t *testing.T, w *World) {
		phone := w.Phone()
		laptop := w.LaptopOf(phone)
		publishAround := func(meanwhile func()) error {
			NextPeriod()
			change := Must(phone.BeginMuteListChange(w.Ctx, "", true))
			if _, err := phone.MakeMuteListChange(w.Ctx, change); !errors.As(err, new(*api.RateLimitError)) {
				t.Fatalf("it has not met the rate: %v", err)
			}
			meanwhile()
			NextPeriod()
			_, err := phone.MakeMuteListChange(w.Ctx, change)
			return err
		}
		mutePests(w, phone, 2*keyset.PackSize)
		for _, device := range []*Peer{phone, laptop} {
			err := publishAround(func() { Must(device.PublishMutes(w.Ctx, "", false)) })
			if got := publicMutes(w, phone); !errors.Is(err, api.ErrConflict) || len(got) > 0 {
				t.Fatalf("after a withdrawal %d keys are public: %v", len(got), err)
			}
		}
		err := publishAround(func() { Must(0, phone.SetMuted(w.Ctx, pest(40), true)) })
		if got := publicMutes(w, phone); err != nil || len(got) != 2*keyset.PackSize {
			t.Errorf("after a later mute %d keys are public: %v", len(got), err)
		}
	})
}

// relistAfterUnmute has the phone list a key whose unmute the laptop has published, and the laptop publish again.
func relistAfterUnmute(w *World, phone, laptop api.Peer) (listed int) {
	Must(0, laptop.SetMuted(w.Ctx, pest(1), false))
	for i, device := range []api.Peer{laptop, phone, laptop} {
		Must(0, device.SetMuted(w.Ctx, pest(i), true))
		listed = Must(device.PublishMutes(w.Ctx, "", true)).Listed
		time.Sleep(Due)
	}
	return listed
}

func TestAnUnmuteIsPublishedOnce(t *testing.T) {
	InWorld(t, 6, 10000, func(t *testing.T, w *World) {
		phone := w.Phone()
		laptop := w.LaptopOf(phone)
		if listed := relistAfterUnmute(w, phone, laptop); listed != 3 {
			t.Errorf("%d keys are listed, want 3", listed)
		}
		Must(0, laptop.SetMuted(w.Ctx, pest(1), false))
		if listed := Must(laptop.PublishMutes(w.Ctx, "", true)).Listed; listed != 2 {
			t.Errorf("after a new unmute %d keys are listed, want 2", listed)
		}
	})
}

func TestAnAppsUnmuteIsPublishedOnce(t *testing.T) {
	InWorld(t, 6, 10000, func(t *testing.T, w *World) {
		if listed := relistAfterUnmute(w, App(w.Peers[0]), App(w.Peers[1])); listed != 3 {
			t.Errorf("%d keys are listed, want 3", listed)
		}
	})
}

func TestAWithdrawalOnAnotherDeviceEndsAPublishingThatItHasSeen(t *testing.T) {
	InWorld(t, 6, 10000, func(t *testing.T, w *World) {
		phone := w.Phone()
		laptop := w.LaptopOf(phone)
		mutePests(w, phone, 160)
		for _, slow := range []*Peer{phone, laptop} {
			usual := slow.Host.Link()
			slow.Host.SetLink(simnet.Link{Delay: 200 * time.Millisecond})
			published := make(chan error)
			go func() {
				_, err := phone.PublishMutes(w.Ctx, "", true)
				published <- err
			}()
			for len(recordsOf(w, phone).Keys()) == 0 {
				time.Sleep(10 * time.Millisecond)
			}
			Must(laptop.PublishMutes(w.Ctx, "", false))
			if err, got := <-published, publicMutes(w, phone); len(got) > 0 {
				t.Errorf("%d keys are public. The publishing: %v", len(got), err)
			}
			slow.Host.SetLink(usual)
		}
	})
}

func TestAWithdrawalDropsTheRecordsThatArePendingElsewhere(t *testing.T) {
	InWorld(t, 6, 10000, func(t *testing.T, w *World) {
		refuses, phone := withoutNewPosts(w), w.Phone()
		laptop := w.LaptopOf(phone)
		for _, devices := range [][2]api.Peer{{phone, laptop}, {App(phone), App(laptop)}} {
			warden, other := devices[0], devices[1]
			mutePests(w, warden, 3)
			for _, restarts := range []bool{false, true} {
				refuses.Store(true)
				if Must(warden.PublishMutes(w.Ctx, "", true)).State != api.Pending {
					t.Fatal("the list is not pending")
				}
				Offline(phone, true)
				time.Sleep(Due)
				refuses.Store(false)
				if Must(other.PublishMutes(w.Ctx, "", false)); restarts {
					w.RestartOffline(phone, 0)
				}
				Offline(phone, false)
				if w.Drain(phone); len(publicMutes(w, warden)) > 0 {
					t.Fatal("keys are public after the withdrawal")
				}
				if publishAs(w, warden, true); len(publicMutes(w, warden)) != 3 {
					t.Fatal("a later publishing has not listed them")
				}
				Must(warden.PublishMutes(w.Ctx, "", false))
			}
		}
	})
}

func TestAPackKeepsItsKeysWhileItsEntriesAreHeld(t *testing.T) {
	InWorld(t, 6, 10000, func(t *testing.T, w *World) {
		refuses, phone := withoutNewPosts(w), w.Phone()
		laptop := w.LaptopOf(phone)
		mutePests(w, laptop, keyset.PackSize)
		Must(laptop.PublishMutes(w.Ctx, "", true))
		Must(0, phone.SetMuted(w.Ctx, pest(0), false))
		refuses.Store(true)
		if _, err := phone.PublishMutes(w.Ctx, "", true); !errors.Is(err, api.ErrUnavailable) {
			t.Fatalf("the key is still public, and the change ends with %v", err)
		}
		w.BackUp(phone)() // which holds the entries
		refuses.Store(false)
		held := w.ExpectHeld(phone, slices.Repeat([]api.Hold{api.ByCopy}, keyset.PackSize)...)
		unsent := unstoredOf(w, phone, held)
		if _, err := phone.Cancel(w.Ctx, held[1].ID); !errors.Is(err, api.ErrConflict) || held[1].Cancellable {
			t.Errorf("cancelling an entry, which would take its key off: %v", err)
		}
		_, err := phone.PublishMutes(w.Ctx, "", true)
		// An entry that was on its way at the backup may be stored, and then lists its key twice.
		public := slices.Compact(slices.Sorted(slices.Values(publicMutes(w, laptop))))
		isPack := func(r keyset.Record) bool { return len(r.Keys()) == keyset.PackSize }
		if err == nil || len(public) != keyset.PackSize || !slices.ContainsFunc(recordsOf(w, laptop), isPack) {
			t.Fatal("the pack has gone while its entries are held")
		}
		left := Must(phone.Pending(w.Ctx))
		for _, write := range unsent {
			if !slices.ContainsFunc(left, func(l api.PendingWrite) bool { return l.ID == write.ID && l.Held != "" }) {
				t.Errorf("%s has gone out unconfirmed", write.ID)
			}
		}
		for _, write := range left {
			Must(phone.Confirm(w.Ctx, write.ID))
		}
		publishAs(w, phone, true)
		expectPublic(w, laptop, pests(1, keyset.PackSize)...)
	})
}

// unstoredOf returns those of a device's entries that the network lacks. The device can send none meanwhile.
func unstoredOf(w *World, device *Peer, entries []api.PendingWrite) []api.PendingWrite {
	Offline(device, true)
	defer Offline(device, false)
	time.Sleep(Due)
	stored := recordsOf(w, device)
	unstored := slices.DeleteFunc(slices.Clone(entries), func(write api.PendingWrite) bool {
		return slices.ContainsFunc(stored, func(r keyset.Record) bool { return r.ID == write.ID })
	})
	if len(unstored) < len(entries)/2 {
		w.T.Fatalf("only %d of %d held entries are not stored", len(unstored), len(entries))
	}
	return unstored
}

func TestAPublishingFinishesAWithdrawalThatIsPendingElsewhere(t *testing.T) {
	InWorld(t, 6, 10000, func(t *testing.T, w *World) {
		var deaf atomic.Bool
		w.InterceptAll(func(_ uint8, _ string, _ peerid.ID, request any, next func() (any, error)) (any, error) {
			if write, ok := request.(wire.Request[wire.Write]); ok && deaf.Load() {
				if record, err := posting.Parse(write.Body.Record); err != nil || record.Kind == posting.Tombstone {
					return nil, transport.ErrSilent
				}
			}
			return next()
		})
		for _, later := range []int{1, 9} { // a key of the old list, and a new one
			phone := w.Phone()
			laptop := w.LaptopOf(phone)
			mutePests(w, phone, 3)
			Must(phone.PublishMutes(w.Ctx, "", true))
			deaf.Store(true)
			Must(phone.PublishMutes(w.Ctx, "", false))
			Offline(phone, true)
			time.Sleep(Due)
			deaf.Store(false)
			if records := recordsOf(w, laptop); len(records) != 4 || len(records.Keys()) > 0 {
				t.Fatal("the deletes have got through, or the withdrawal has not")
			}
			Must(0, laptop.SetMuted(w.Ctx, pest(later), true))
			Must(laptop.PublishMutes(w.Ctx, "", true))
			Offline(phone, false)
			if w.Drain(phone); len(publicMutes(w, laptop)) != 1 {
				t.Errorf("the list has %d keys, want the later one", len(publicMutes(w, laptop)))
			}
		}
	})
}

func TestAWithdrawnRecordGivesTheNextPublishingNoKeys(t *testing.T) {
	InWorld(t, 6, 10000, func(t *testing.T, w *World) {
		refuses, phone := withoutNewPosts(w), w.Phone()
		laptop := w.LaptopOf(phone)
		mutePests(w, laptop, 3)
		Must(laptop.PublishMutes(w.Ctx, "", true))
		Must(0, phone.SetMuted(w.Ctx, pest(9), true))
		refuses.Store(true)
		Must(phone.PublishMutes(w.Ctx, "", true))
		Offline(phone, true)
		time.Sleep(Due)
		refuses.Store(false)
		Must(laptop.PublishMutes(w.Ctx, "", false))
		Offline(phone, false)
		time.Sleep(time.Minute)
		Must(phone.PublishMutes(w.Ctx, "", true))
		if w.Drain(phone); len(publicMutes(w, laptop)) != 1 {
			t.Errorf("the list has %d keys, want the phone's one", len(publicMutes(w, laptop)))
		}
	})
}

// withoutNewPosts keeps an author's shard from taking posts while the result is set.
func withoutNewPosts(w *World) *atomic.Bool {
	var refuses atomic.Bool
	w.InterceptAll(func(_ uint8, _ string, _ peerid.ID, request any, next func() (any, error)) (any, error) {
		if write, ok := request.(wire.Request[wire.Write]); ok && refuses.Load() {
			if record, err := posting.Parse(write.Body.Record); err != nil || record.Kind == posting.Post {
				return nil, transport.ErrSilent
			}
		}
		return next()
	})
	return &refuses
}

func TestAPendingChangeKeepsTheKeysThatStayAndPublishesItsUnmuteOnce(t *testing.T) {
	InWorld(t, 6, 10000, func(t *testing.T, w *World) {
		refuses, phone := withoutNewPosts(w), w.Phone()
		laptop := w.LaptopOf(phone)
		for _, devices := range [][2]api.Peer{{phone, laptop}, {App(phone), App(laptop)}} {
			warden, other := devices[0], devices[1]
			mutePests(w, warden, 2)
			Must(warden.PublishMutes(w.Ctx, "", true))
			Must(0, warden.SetMuted(w.Ctx, pest(1), false))
			Must(0, warden.SetMuted(w.Ctx, pest(2), true))
			refuses.Store(true)
			state := Must(warden.PublishMutes(w.Ctx, "", true)).State
			if got := publicMutes(w, warden); state != api.Pending || !slices.Contains(got, pest(0)) {
				t.Errorf("while the change is %s the list has %q", state, got)
			}
			refuses.Store(false)
			w.Drain(phone)
			if got := publicMutes(w, warden); len(got) != 2 {
				t.Errorf("after the change the list has %q", got)
			}
			Must(0, other.SetMuted(w.Ctx, pest(1), true))
			Must(other.PublishMutes(w.Ctx, "", true))
			if listed := Must(warden.PublishMutes(w.Ctx, "", true)).Listed; listed != 3 {
				t.Errorf("%d keys are listed, want 3", listed)
			}
		}
	})
}

func TestAnUnmuteWhoseDeleteWasCancelledIsPublishedAgain(t *testing.T) {
	InWorld(t, 6, 10000, func(_ *testing.T, w *World) {
		cutOff, phone := cutOffAtTheGate(w), w.Phone()
		publishAs(w, phone, true, 0, 1)
		cutOff.Store(phone)
		publishAs(w, phone, false, 1)
		cutOff.Store(nil)
		Must(phone.Cancel(w.Ctx, Must(phone.Pending(w.Ctx))[0].ID))
		Offline(phone, false)
		expectPublic(w, phone, pests(0, 2)...)
		publishAs(w, phone, true)
		expectPublic(w, phone, pest(0))
	})
}

// crossPublishing has a slow phone add a sixth key to the laptop's list, and the laptop act at each stage of that.
func crossPublishing(t *testing.T, act func(*World, *Peer) error, isRight func(listed []string, phoneErr error) bool) {
	InWorld(t, 6, 10000, func(t *testing.T, w *World) {
		phone := w.Phone()
		laptop := w.LaptopOf(phone)
		phone.Host.SetLink(simnet.Link{Delay: 150 * time.Millisecond})
		Must(0, phone.SetMuted(w.Ctx, pest(5), true))
		for delay := time.Duration(0); delay < 3*time.Second; delay += 150 * time.Millisecond {
			Must(laptop.PublishMutes(w.Ctx, "", false))
			mutePests(w, laptop, 5)
			Must(laptop.PublishMutes(w.Ctx, "", true))
			time.Sleep(Due)
			published := make(chan error)
			go func() {
				_, err := phone.PublishMutes(w.Ctx, "", true)
				published <- err
			}()
			time.Sleep(delay)
			laptopErr, phoneErr := act(w, laptop), <-published
			for _, err := range []error{laptopErr, phoneErr} {
				if err != nil && !errors.Is(err, api.ErrConflict) {
					t.Fatal(err)
				}
			}
			got := slices.Compact(slices.Sorted(slices.Values(publicMutes(w, phone))))
			if !isRight(got, phoneErr) {
				t.Errorf("%v apart, %d keys are public. Laptop: %v. Phone: %v", delay, len(got), laptopErr, phoneErr)
			}
		}
	})
}

// hasPestsFrom wants the laptop's keys from first on, and the phone's too unless its publishing failed.
func hasPestsFrom(first int) func([]string, error) bool {
	all := []string{pest(0), pest(1), pest(2), pest(3), pest(4), pest(5)}
	return func(listed []string, phoneErr error) bool {
		return slices.Equal(listed, all[first:]) || phoneErr != nil && slices.Equal(listed, all[first:5])
	}
}

func TestAPublishingThatCrossesAWithdrawalListsNoKeyAgain(t *testing.T) {
	crossPublishing(t, func(w *World, laptop *Peer) error {
		_, err := laptop.PublishMutes(w.Ctx, "", false)
		return err
	}, func(listed []string, _ error) bool { return len(listed) == 0 || listed[0] == pest(5) })
}

func TestAPublishingThatCrossesAnUnmuteListsNoKeyAgain(t *testing.T) {
	crossPublishing(t, func(w *World, laptop *Peer) error {
		Must(0, laptop.SetMuted(w.Ctx, pest(0), false))
		_, err := laptop.PublishMutes(w.Ctx, "", true)
		return err
	}, hasPestsFrom(1))
}

func TestPublishingsThatCrossKeepTheList(t *testing.T) {
	crossPublishing(t, func(w *World, laptop *Peer) error {
		_, err := laptop.PublishMutes(w.Ctx, "", true)
		return err
	}, hasPestsFrom(0))
}

func TestUnmutesThatCrossLeaveTheOtherKeys(t *testing.T) {
	InWorld(t, 6, 10000, func(t *testing.T, w *World) {
		for delay := time.Duration(0); delay < 2*time.Second; delay += 200 * time.Millisecond {
			phone := w.Phone()
			devices := []*Peer{phone, w.LaptopOf(phone)}
			postOldPart(w, phone, pests(0, 5))
			time.Sleep(Due)
			ends := []chan error{make(chan error), make(chan error)}
			for i, device := range devices {
				device.Host.SetLink(simnet.Link{Delay: 100 * time.Millisecond})
				Must(0, device.SetMuted(w.Ctx, pest(i), false))
				go func() {
					_, err := device.PublishMutes(w.Ctx, "", true)
					ends[i] <- err
				}()
				time.Sleep(delay)
			}
			errs := []error{<-ends[0], <-ends[1]}
			got := publicMutes(w, phone)
			for i := range 5 {
				if listed := slices.Contains(got, pest(i)); i >= 2 && !listed || i < 2 && listed && errs[i] == nil {
					t.Errorf("%v apart, key %d is listed: %v. The publishings: %v", delay, i, listed, errs)
				}
			}
		}
	})
}

func TestRepeatsPublishManyUnmutesWithinTheRate(t *testing.T) {
	InWorld(t, 6, 2, func(t *testing.T, w *World) {
		phone := w.Phone()
		publish := func() {
			for range 5*keyset.PackSize + 1 {
				NextPeriod()
				if _, err := phone.PublishMutes(w.Ctx, "", true); err == nil {
					return
				}
			}
			t.Fatal("the repeats come to no end")
		}
		mutePests(w, phone, 80)
		publish()
		for part := range slices.Chunk(publicMutes(w, phone), 16) {
			Must(0, phone.SetMuted(w.Ctx, part[0], false))
		}
		publish()
		if got := publicMutes(w, phone); len(got) != 75 {
			t.Errorf("%d keys are public, want 75", len(got))
		}
	})
}
