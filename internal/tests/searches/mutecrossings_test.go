package searches_test

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"slices"
	"strings"
	"sync"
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

func TestAnAppsWithdrawalDropsOnlyTheRecordsThatWerePendingBeforeIt(t *testing.T) {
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

// The withdrawal comes first here, and what holds the records is a restore of the phone.
func TestKeysThatWereConfirmedAfterAWithdrawalStayOnTheList(t *testing.T) {
	InWorld(t, 6, 100, func(_ *testing.T, w *World) {
		refuses, phone := withoutNewPosts(w), w.Phone()
		laptop := w.LaptopOf(phone)
		for _, devices := range [][2]api.Peer{{phone, laptop}, {App(phone), App(laptop)}} {
			warden, other := devices[0], devices[1]
			Must(other.PublishMutes(w.Ctx, "", false))
			refuses.Store(true)
			publishAs(w, warden, true, 0, 1, 2)
			w.BackUp(phone)()
			refuses.Store(false)
			for _, write := range w.ExpectHeld(phone, api.ByCopy, api.ByCopy, api.ByCopy) {
				Must(phone.Confirm(w.Ctx, write.ID))
			}
			w.Drain(phone)
			publishAs(w, other, true, 3)
			publishAs(w, other, false, 0)
			expectPublic(w, warden, pests(1, 4)...)
		}
	})
}

func TestARecordOfAWithdrawnListCannotBeConfirmed(t *testing.T) {
	InWorld(t, 6, 100, func(t *testing.T, w *World) {
		refuses, phone := withoutNewPosts(w), w.Phone()
		refuses.Store(true)
		publishAs(w, App(phone), true, 0)
		w.BackUp(phone)()
		refuses.Store(false)
		held := w.ExpectHeld(phone, api.ByCopy)[0]
		Must(App(w.Phone()).PublishMutes(w.Ctx, "", false))
		if state, err := phone.Confirm(w.Ctx, held.ID); !errors.Is(err, api.ErrConflict) {
			t.Errorf("it is %s: %v", state, err)
		}
		expectPublic(w, App(phone))
	})
}

// cutOffAtTheGate returns a place for a device, which goes offline as soon as a gate is asked for a slot.
func cutOffAtTheGate(w *World) *atomic.Pointer[Peer] {
	var cutOff atomic.Pointer[Peer]
	w.InterceptAll(func(code uint8, _ string, _ peerid.ID, _ any, next func() (any, error)) (any, error) {
		if device := cutOff.Load(); device != nil && code == wire.AdmitMethod.Code {
			Offline(device, true)
			return nil, transport.ErrSilent
		}
		return next()
	})
	return &cutOff
}

func TestAnAppsPendingUnmuteAndACrossingOneBothLast(t *testing.T) {
	InWorld(t, 6, 100, func(_ *testing.T, w *World) {
		cutOff := cutOffAtTheGate(w)
		phone, laptop := w.Phone(), App(w.Phone())
		publishAs(w, App(phone), true, 0, 1, 2)
		cutOff.Store(phone)
		publishAs(w, App(phone), false, 0)
		cutOff.Store(nil)
		publishAs(w, laptop, false, 1)
		Offline(phone, false)
		w.Drain(phone)
		expectPublic(w, laptop, pest(2))
	})
}

// The phone's entries are on their way while the laptop unpacks the same keys, and takes another off.
func TestAnEntryThatIsOnItsWayDoesNotOutliveItsUnmute(t *testing.T) {
	InWorld(t, 6, 100, func(t *testing.T, w *World) {
		var cutOff atomic.Pointer[Peer]
		var arrive chan struct{}
		w.InterceptAll(func(_ uint8, _ string, _ peerid.ID, request any, next func() (any, error)) (any, error) {
			write, _ := request.(wire.Request[wire.Write])
			second := Must(posting.ParseKey(pest(1)))
			isEntry := bytes.Contains(write.Body.Record, []byte(posting.UnpackedPrefix))
			if device := cutOff.Load(); device != nil && isEntry && bytes.Contains(write.Body.Record, second[:]) {
				Offline(device, true)
				<-arrive
			}
			return next()
		})
		phone := w.Phone()
		laptop := w.LaptopOf(phone)
		for _, devices := range [][2]api.Peer{{phone, laptop}, {App(phone), App(laptop)}} {
			slow, quick := devices[0], devices[1]
			postOldPart(w, quick, pests(0, 3))
			arrive = make(chan struct{})
			cutOff.Store(phone)
			Must(0, slow.SetMuted(w.Ctx, pest(0), false))
			if _, err := slow.PublishMutes(w.Ctx, "", true); !errors.Is(err, api.ErrUnavailable) {
				t.Fatalf("the phone's change has not been cut short: %v", err)
			}
			cutOff.Store(nil)
			publishAs(w, quick, true, 3)
			publishAs(w, quick, false, 1)
			close(arrive)
			Offline(phone, false)
			w.Drain(phone)
			expectPublic(w, quick, pest(0), pest(2), pest(3))
			publishAs(w, slow, true)
			expectPublic(w, quick, pest(2), pest(3))
		}
	})
}

func TestAListOfAnEarlierReleaseIsReadChangedAndWithdrawn(t *testing.T) {
	InWorld(t, 6, 100, func(t *testing.T, w *World) {
		phone := w.Phone()
		for _, warden := range []api.Peer{phone, App(phone)} {
			postOldPart(w, warden, pests(0, 16))
			postOldPart(w, warden, pests(16, 20), "has:of-"+strings.Repeat("0a", 16))
			postOldPart(w, warden, nil, "has:of-"+strings.Repeat("0b", 16))
			key := Must(warden.Identities(w.Ctx))[0].Key
			if list := Must(w.Peers[1].FollowMutes(w.Ctx, "", key, true)); !slices.Equal(list.Keys, pests(0, 20)) {
				t.Errorf("a follower gets %q", list.Keys)
			}
			publishAs(w, warden, true, 1, 20)
			publishAs(w, warden, false, 0, 16)
			expectPublic(w, warden, slices.Concat(pests(1, 2), pests(1, 16), pests(17, 21))...) // one has been renewed
			Must(warden.PublishMutes(w.Ctx, "", false))
			if expectPublic(w, warden); len(recordsOf(w, warden)) != 1 {
				t.Error("more is left than the withdrawal")
			}
		}
	})
}

func TestOnlyAQueryThatNamesASetFindsItsRecords(t *testing.T) {
	InWorld(t, 8, 10000, func(t *testing.T, w *World) {
		warden, other := w.Peers[0], speak(w, w.Peers[2])
		post := w.Save(warden, api.Draft{Text: "my list", Labels: []string{api.MuteListLabel}})
		from := "from:" + Must(warden.Identities(w.Ctx))[0].Key
		stream := w.Watch(w.Peers[1], from)
		publishAs(w, warden, true, 0, 1)
		time.Sleep(Due)
		stream.Expect(t, "current", []api.Receipt{post})
		for query, want := range map[string]int{
			from: 1, from + " -tide": 1, from + " -has:image": 1, from + " from:" + other: 2, from + " has:mutes": 3,
		} {
			if got := w.FindAll(w.Peers[1], query, api.MaxLimit); len(got) != want {
				t.Errorf("%s finds %d posts, want %d", query, len(got), want)
			}
		}
	})
}

func TestAPurgeTakesAList(t *testing.T) {
	InWorld(t, 6, 100, func(_ *testing.T, w *World) {
		phone := w.Phone()
		for _, warden := range []api.Peer{phone, App(phone)} {
			Must(warden.PublishMutes(w.Ctx, "", false))
			publishAs(w, warden, true, 0, 1)
			w.Purge(warden, api.Purge{All: true})
			expectPublic(w, warden)
			publishAs(w, warden, true)
			expectPublic(w, warden, pests(0, 2)...)
		}
	})
}

func TestALongListLeavesItsMemberSomeOfTheRate(t *testing.T) {
	InWorld(t, 6, 30, func(t *testing.T, w *World) {
		phone := w.Phone()
		for _, warden := range []api.Peer{phone, App(phone)} {
			mutePests(w, warden, 1000)
			NextPeriod()
			if _, err := warden.PublishMutes(w.Ctx, "", true); !errors.As(err, new(*api.RateLimitError)) {
				t.Fatalf("it has not met the rate: %v", err)
			}
			for range 3 {
				Must(warden.Publish(w.Ctx, api.Draft{Text: "tide"}))
			}
		}
	})
}

func TestAPendingWithdrawalDeletesWhatWasPublishedMeanwhile(t *testing.T) {
	InWorld(t, 6, 100, func(_ *testing.T, w *World) {
		cutOff, phone := cutOffAtTheGate(w), w.Phone()
		laptop := w.LaptopOf(phone)
		cutOff.Store(phone)
		Must(0, withdraw(w, phone))
		cutOff.Store(nil)
		publishAs(w, laptop, true, 0)
		w.RestartOffline(phone, 0)
		Offline(phone, false)
		w.Drain(phone)
		time.Sleep(time.Minute)
		expectPublic(w, laptop)
	})
}

// The replicas' pages lack the newest records here, as a hot shard's may.
func TestAnUnmuteTakesOffAKeyThatSearchesDoNotShowYet(t *testing.T) {
	InWorld(t, 6, 100, func(_ *testing.T, w *World) {
		var lags atomic.Bool
		w.InterceptAll(func(_ uint8, _ string, _ peerid.ID, _ any, next func() (any, error)) (any, error) {
			reply, err := next()
			if page, ok := reply.(wire.Reply[wire.Page]); ok && lags.Load() {
				page.Body.Records, page.Body.Refs = nil, nil
				return page, err
			}
			return reply, err
		})
		phone := w.Phone()
		publishAs(w, phone, true, 0, 1)
		lags.Store(true)
		publishAs(w, phone, false, 0)
		lags.Store(false)
		expectPublic(w, phone, pest(1))
	})
}

// The app has the pack's entries to sign when the purge comes.
func TestAnUnmuteThatCrossesAPurgeListsNoKeyAgain(t *testing.T) {
	InWorld(t, 6, 100, func(t *testing.T, w *World) {
		phone := w.Phone()
		app := App(phone)
		mutePests(w, app, keyset.PackSize)
		publishAs(w, app, true)
		Must(0, app.SetMuted(w.Ctx, pest(0), false))
		change := Must(app.BeginMuteListChange(w.Ctx, "", true))
		entry := Must(phone.MakeMuteListChange(w.Ctx, change)).Writes[1]
		w.Purge(app, api.Purge{All: true})
		signed := Must(phone.Prepare(w.Ctx, entry))
		for _, message := range signed.Messages {
			signed.Signatures = append(signed.Signatures, ed25519.Sign(AppSecret, message))
		}
		signed.MuteListChange = change.ID
		if _, err := phone.Submit(w.Ctx, signed); !errors.Is(err, api.ErrConflict) {
			t.Errorf("the entry meets %v", err)
		}
		expectPublic(w, app)
	})
}
