package writes_test

import (
	"errors"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/client/profile"
	"github.com/murmur-search/murmur/internal/disk/store"
	"github.com/murmur-search/murmur/internal/lab/simnet"
	. "github.com/murmur-search/murmur/internal/lab/world"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/node"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// withProfile runs a test with two devices of one identity, whose username is heron.
func withProfile(t *testing.T, test func(w *World, phone, laptop *Peer, key string)) {
	InWorld(t, 6, 100, func(_ *testing.T, w *World) {
		phone := w.Phone()
		laptop := w.LaptopOf(phone)
		key := Must(phone.SetProfile(w.Ctx, api.ProfileDraft{Username: "heron"})).Key
		time.Sleep(Due)
		test(w, phone, laptop, key)
	})
}

func TestAProfileByAClockThatIsPutRightUndoesNoRemoval(t *testing.T) {
	withProfile(t, func(w *World, phone, laptop *Peer, key string) {
		w.RestartOffline(phone, time.Hour)
		Must(phone.SetProfile(w.Ctx, api.ProfileDraft{Username: "egret"}))
		time.Sleep(Due)
		Must(laptop.RemoveProfile(w.Ctx, ""))
		w.RestartOffline(phone, 0)
		Offline(phone, false)
		time.Sleep(time.Minute)
		w.ExpectProfile(key, "")

		// Nothing tells the phone which came first.
		Must(phone.Confirm(w.Ctx, w.ExpectHeld(phone, api.ByProfile)[0].ID))
		w.Drain(phone)
		w.ExpectProfile(key, "egret///")
	})
}

func TestAnEditDoesNotInheritTheVersionOfAFastClock(t *testing.T) {
	withProfile(t, func(w *World, phone, laptop *Peer, key string) {
		w.RestartOffline(phone, time.Hour)
		Must(phone.ChangeProfile(w.Ctx, api.ProfileChange{Bio: new("wades")}))
		w.RestartOffline(phone, 0)
		Must(phone.ChangeProfile(w.Ctx, api.ProfileChange{Username: new("egret")}))
		time.Sleep(Due)
		Must(laptop.RemoveProfile(w.Ctx, ""))
		Offline(phone, false)
		w.ExpectHeld(phone, api.ByProfile, api.ByProfile)
		w.ExpectProfile(key, "")
	})
}

func TestOneDevicesEditsKeepTheirOrderWhateverItsClockDoes(t *testing.T) {
	withProfile(t, func(w *World, phone, _ *Peer, key string) {
		for _, ahead := range []time.Duration{2 * time.Hour, 0, -time.Hour, time.Hour} {
			w.RestartOffline(phone, ahead)
			Must(phone.ChangeProfile(w.Ctx, api.ProfileChange{Bio: new(ahead.String())}))
			time.Sleep(Due)
		}
		w.RestartOffline(phone, 0)
		Offline(phone, false)
		w.Drain(phone)
		w.ExpectProfile(key, "heron//1h0m0s/")
	})
}

func TestOfflineEditsMergeWithAnotherDevicesOfOtherFields(t *testing.T) {
	for _, payload := range []string{"", "picture"} {
		test := func(w *World, phone, laptop *Peer, key string) {
			Offline(phone, true)
			Must(phone.ChangeProfile(w.Ctx, api.ProfileChange{Bio: new("wades")}))
			Must(phone.ChangeProfile(w.Ctx, api.ProfileChange{DisplayName: new("Grey")}))
			Must(laptop.ChangeProfile(w.Ctx, api.ProfileChange{Username: new("stork")}))
			if payload != "" {
				Must(phone.ChangeProfile(w.Ctx, api.ProfileChange{Payload: new([]byte(payload))}))
			}
			Offline(phone, false)
			w.Drain(phone)
			w.ExpectProfile(key, "stork/Grey/wades/"+payload)
		}
		t.Run(payload, func(t *testing.T) { withProfile(t, test) })
	}
}

func TestAHeldChangeGivesWayToWhatItsDeviceSetsLater(t *testing.T) {
	edit, newBio := api.ProfileChange{Bio: new("old"), DisplayName: new("Grey")}, api.ProfileChange{Bio: new("new")}
	for want, changes := range map[string][2]api.ProfileChange{
		"stork//new/":      {edit, api.ProfileDraft{Username: "stork", Bio: "new"}.Change()},
		"heron/Grey/new/p": {edit, newBio},
		"":                 {{Remove: true}, newBio},
	} {
		test := func(w *World, phone, laptop *Peer, key string) {
			Offline(phone, true)
			Must(phone.ChangeProfile(w.Ctx, changes[0]))
			Must(laptop.ChangeProfile(w.Ctx, api.ProfileChange{DisplayName: new("White"), Payload: new([]byte("p"))}))
			Offline(phone, false)
			w.ExpectHeld(phone, api.ByProfile)
			Must(phone.ChangeProfile(w.Ctx, changes[1]))
			time.Sleep(time.Second)
			for _, held := range Must(phone.Pending(w.Ctx)) {
				Must(phone.Confirm(w.Ctx, held.ID))
			}
			w.ExpectProfile(key, want)
		}
		t.Run(want, func(t *testing.T) { withProfile(t, test) })
	}
}

func TestARemovalEndsAHeldEdit(t *testing.T) {
	withProfile(t, func(w *World, phone, laptop *Peer, key string) {
		Offline(phone, true)
		Must(phone.ChangeProfile(w.Ctx, api.ProfileChange{Bio: new("wades")}))
		Must(laptop.ChangeProfile(w.Ctx, api.ProfileChange{Bio: new("nests")}))
		Offline(phone, false)
		w.ExpectHeld(phone, api.ByProfile)
		Must(phone.RemoveProfile(w.Ctx, ""))
		w.Drain(phone)
		w.ExpectProfile(key, "")
	})
}

// atOnce makes a change on each of two devices, the second a little later.
func atOnce(w *World, gap time.Duration, devices [2]api.Peer, changes [2]api.ProfileChange) {
	var edits sync.WaitGroup
	for i, device := range devices {
		edits.Go(func() {
			time.Sleep(time.Duration(i) * gap)
			if _, err := device.ChangeProfile(w.Ctx, changes[i]); err != nil && !errors.Is(err, profile.ErrNoUsername) {
				w.T.Error(err)
			}
		})
	}
	edits.Wait()
	time.Sleep(Due)
}

func TestOfTwoChangesAtTheSameMomentBothLastOrOneIsHeld(t *testing.T) {
	for want, changes := range map[string][2]api.ProfileChange{
		"heron/Grey/wades/": {{Bio: new("wades")}, {DisplayName: new("Grey")}},
		"stork//wades/":     {{Username: new("stork")}, {Bio: new("wades")}},
		"":                  {{Remove: true}, {Bio: new("wades")}},
	} {
		test := func(w *World, phone, laptop *Peer, key string) {
			for try := range 12 {
				phone.Host.SetLink(simnet.Link{Delay: time.Duration(1+try%3*20) * time.Millisecond})
				atOnce(w, time.Duration(try/3*30)*time.Millisecond, [2]api.Peer{phone, laptop}, changes)
				for _, device := range []*Peer{phone, laptop} {
					for _, held := range Must(device.Pending(w.Ctx)) {
						if _, err := device.Confirm(w.Ctx, held.ID); want == "" && errors.Is(err, api.ErrConflict) {
							_, _ = device.Cancel(w.Ctx, held.ID) // the bio has no profile to be in, and may have gone out
							w.ExpectHeld(device)
						} else if err != nil {
							w.T.Fatal(err)
						}
					}
				}
				w.ExpectProfile(key, want)
				for _, name := range []string{"heron", "stork"} {
					found := Must(w.Peers[2].People(w.Ctx, api.Request{Query: name})).Results
					if len(found) > 0 != strings.HasPrefix(want, name) {
						w.T.Errorf("a search for %s finds %d people", name, len(found))
					}
				}
				Must(phone.SetProfile(w.Ctx, api.ProfileDraft{Username: "heron"}))
				time.Sleep(Due)
			}
		}
		t.Run(want, func(t *testing.T) { withProfile(t, test) })
	}
}

func TestAnAppsTwoEditsAtTheSameMomentBothLast(t *testing.T) {
	withProfile(t, func(w *World, phone, laptop *Peer, _ string) {
		devices := [2]api.Peer{App(phone), App(laptop)}
		for try := range 18 {
			key := Must(devices[try%2].SetProfile(w.Ctx, api.ProfileDraft{Username: "wren"})).Key
			phone.Host.SetLink(simnet.Link{Delay: time.Duration(1+try%3*20) * time.Millisecond})
			gap := time.Duration(try/3*30) * time.Millisecond
			atOnce(w, gap, devices, [2]api.ProfileChange{{Bio: new("wades")}, {DisplayName: new("Grey")}})
			w.ExpectProfile(key, "wren/Grey/wades/")
		}
	})
}

func TestAnEditIsHeldIfALaterOneMayHaveItsFieldFromAnEarlierOne(t *testing.T) {
	withProfile(t, func(w *World, phone, laptop *Peer, key string) {
		Offline(phone, true)
		Must(laptop.ChangeProfile(w.Ctx, api.ProfileChange{Bio: new("older")}))
		Must(phone.ChangeProfile(w.Ctx, api.ProfileChange{Bio: new("newer")}))
		Must(laptop.ChangeProfile(w.Ctx, api.ProfileChange{DisplayName: new("Grey")}))
		Offline(phone, false)
		Must(phone.Confirm(w.Ctx, w.ExpectHeld(phone, api.ByProfile)[0].ID))
		w.ExpectProfile(key, "heron/Grey/newer/")
	})
}

func TestAnEditThatIsCutOffOnItsWayMergesOrIsHeld(t *testing.T) {
	InWorld(t, 6, 100, func(_ *testing.T, w *World) {
		var cutOff atomic.Pointer[Peer]
		w.InterceptAll(func(_ uint8, _ string, _ peerid.ID, request any, next func() (any, error)) (any, error) {
			write, _ := request.(wire.Request[wire.Write])
			if device := cutOff.Load(); device != nil && strings.Contains(string(write.Body.Record), "wades") {
				Offline(device, true)
				return nil, transport.ErrSilent
			}
			return next()
		})
		phone := w.Phone()
		laptop := w.LaptopOf(phone)
		for _, restarts := range []bool{false, true} {
			key := Must(phone.SetProfile(w.Ctx, api.ProfileDraft{Username: "heron"})).Key
			cutOff.Store(phone)
			Must(phone.ChangeProfile(w.Ctx, api.ProfileChange{Bio: new("wades")}))
			time.Sleep(time.Minute)
			Must(laptop.ChangeProfile(w.Ctx, api.ProfileChange{DisplayName: new("Grey")}))
			if cutOff.Store(nil); restarts {
				w.RestartOffline(phone, 0)
			}
			Offline(phone, false)
			w.Drain(phone)
			w.ExpectProfile(key, "heron/Grey/wades/")
		}

		// Of an edit that has gone out, only the field that has lost is held.
		cutOff.Store(phone)
		key := Must(phone.ChangeProfile(w.Ctx, api.ProfileChange{DisplayName: new("White"), Bio: new("wades on")})).Key
		time.Sleep(time.Minute)
		cutOff.Store(nil)
		Must(laptop.ChangeProfile(w.Ctx, api.ProfileChange{Bio: new("nests")}))
		Offline(phone, false)
		held := w.ExpectHeld(phone, api.ByProfile)[0]
		if !slices.Equal(held.Sets, []string{"bio"}) {
			w.T.Errorf("it sets %q", held.Sets)
		}
		if _, err := phone.Cancel(w.Ctx, held.ID); !errors.Is(err, api.ErrConflict) {
			w.T.Errorf("the cancel ends with %v", err)
		}
		w.ExpectHeld(phone)
		w.ExpectProfile(key, "heron/White/nests/")
	})
}

func TestARemovalIsHeldIfALaterEditOvertakesIt(t *testing.T) {
	withProfile(t, func(w *World, phone, laptop *Peer, key string) {
		Offline(phone, true)
		Must(phone.RemoveProfile(w.Ctx, ""))
		Must(laptop.ChangeProfile(w.Ctx, api.ProfileChange{Bio: new("wades")}))
		Offline(phone, false)
		Must(phone.Confirm(w.Ctx, w.ExpectHeld(phone, api.ByProfile)[0].ID))
		w.ExpectProfile(key, "")
	})
}

func TestAHeldEditCanBeCancelled(t *testing.T) {
	withProfile(t, func(w *World, phone, laptop *Peer, key string) {
		Offline(phone, true)
		Must(phone.ChangeProfile(w.Ctx, api.ProfileChange{Bio: new("wades")}))
		Must(laptop.ChangeProfile(w.Ctx, api.ProfileChange{Username: new("stork"), Bio: new("")}))
		Offline(phone, false)
		held := w.ExpectHeld(phone, api.ByProfile)[0]
		if _, err := phone.Cancel(w.Ctx, held.ID); err != nil || !held.Cancellable {
			w.T.Fatalf("cancellable is %v: %v", held.Cancellable, err)
		}
		w.ExpectProfile(key, "stork///")
	})
}

func TestAClockThatGoesWrongLaterDropsNoChange(t *testing.T) {
	withProfile(t, func(w *World, phone, laptop *Peer, _ string) {
		w.RestartOffline(phone, 0)
		time.Sleep(time.Minute)
		Must(laptop.SetProfile(w.Ctx, api.ProfileDraft{Username: "stork"}))
		time.Sleep(Due)
		Must(phone.RemoveProfile(w.Ctx, ""))
		w.RestartOffline(phone, 30*time.Second)
		Offline(phone, false)
		w.ExpectHeld(phone, api.ByProfile)
	})
}

// The phone's readings are those of a right clock, and of a removal that came first.
func TestAChangeByASlowClockThatIsPutRightIsHeld(t *testing.T) {
	withProfile(t, func(w *World, phone, laptop *Peer, key string) {
		w.RestartOffline(phone, -30*time.Second)
		time.Sleep(time.Minute)
		Must(laptop.SetProfile(w.Ctx, api.ProfileDraft{Username: "stork"}))
		Must(phone.RemoveProfile(w.Ctx, ""))
		w.RestartOffline(phone, 0)
		Offline(phone, false)
		Must(phone.Confirm(w.Ctx, w.ExpectHeld(phone, api.ByProfile)[0].ID))
		w.ExpectProfile(key, "")
	})
}

func TestAChangeByAClockThatWasALittleFastUndoesNoLaterOne(t *testing.T) {
	withProfile(t, func(w *World, phone, laptop *Peer, key string) {
		w.RestartOffline(phone, 30*time.Second)
		Must(phone.ChangeProfile(w.Ctx, api.ProfileChange{Bio: new("older")}))
		time.Sleep(Due)
		Must(laptop.ChangeProfile(w.Ctx, api.ProfileChange{Bio: new("newer")}))
		time.Sleep(time.Minute)
		w.RestartOffline(phone, 0)
		Offline(phone, false)
		held := w.ExpectHeld(phone, api.ByProfile)[0]
		w.ExpectProfile(key, "heron//newer/")
		Must(phone.Confirm(w.Ctx, held.ID))
		w.ExpectProfile(key, "heron//older/")
	})
}

// undoneBios are changes that each end with no bio, and with the display name Grey.
var undoneBios = map[string][]api.ProfileChange{
	"cleared":  {{Bio: new("")}, {DisplayName: new("Grey")}},
	"replaced": {api.ProfileDraft{Username: "heron"}.Change(), {DisplayName: new("Grey")}},
	"removed":  {{Remove: true}, {Username: new("heron"), DisplayName: new("Grey")}},
}

// setAndUndoBio leaves the phone offline, with the right time. The undoing is by a clock that is ahead.
func setAndUndoBio(w *World, phone *Peer, ahead time.Duration, undoing []api.ProfileChange) {
	Offline(phone, true)
	Must(phone.ChangeProfile(w.Ctx, api.ProfileChange{Bio: new("")}))
	w.RestartOffline(phone, 0)
	time.Sleep(Due)
	Must(phone.ChangeProfile(w.Ctx, api.ProfileChange{Bio: new("regret")}))
	w.RestartOffline(phone, ahead)
	for _, change := range undoing {
		Must(phone.ChangeProfile(w.Ctx, change))
	}
	w.RestartOffline(phone, 0)
}

func TestAnEditThatItsDeviceUndidIsNeitherMadeNorHeld(t *testing.T) {
	for name, undoing := range undoneBios {
		for _, ahead := range []time.Duration{0, -time.Hour, time.Hour} {
			t.Run(name+ahead.String(), func(t *testing.T) {
				InWorld(t, 6, 100, func(_ *testing.T, w *World) {
					phone := w.Phone()
					key := Must(phone.SetProfile(w.Ctx, api.ProfileDraft{Username: "heron"})).Key
					setAndUndoBio(w, phone, ahead, undoing)
					Offline(phone, false)
					w.ExpectHeld(phone)
					w.ExpectProfile(key, "heron/Grey//")
				})
			})
		}
	}
}

// crashingStore takes no more updates once one has taken a write out of the outbox.
type crashingStore struct {
	store.Store
	crashed *atomic.Bool
}

func (s crashingStore) Update(change func(store.Writer) error) error {
	writes := func(tx store.Reader) (count int) {
		for range store.Under(tx, store.Outbox, nil) {
			count++
		}
		return count
	}
	return s.Store.Update(func(w store.Writer) error {
		if s.crashed.Load() {
			return store.ErrFull
		}
		before := writes(w)
		err := change(w)
		s.crashed.Store(writes(w) < before)
		return err
	})
}

func TestACrashAfterTheLastEditBringsNoEarlierOneBack(t *testing.T) {
	InWorld(t, 6, 100, func(_ *testing.T, w *World) {
		phone := w.Phone()
		key := Must(phone.SetProfile(w.Ctx, api.ProfileDraft{Username: "heron"})).Key
		setAndUndoBio(w, phone, -time.Hour, []api.ProfileChange{{Bio: new("wades")}})
		var crashed atomic.Bool
		w.RestartWith([]*Peer{phone}, 0, func(cfg *node.Config) { cfg.Store = crashingStore{cfg.Store, &crashed} })
		Offline(phone, false)
		w.Eventually("the last edit is saved", crashed.Load)
		w.Restart(phone)
		w.ExpectHeld(phone)
		w.ExpectProfile(key, "heron//wades/")
	})
}

func TestAnEditThatItsDeviceUndidIsNotHeldForAnothers(t *testing.T) {
	withProfile(t, func(w *World, phone, laptop *Peer, key string) {
		Offline(phone, true)
		Must(phone.ChangeProfile(w.Ctx, api.ProfileChange{Bio: new("regret")}))
		Must(phone.ChangeProfile(w.Ctx, api.ProfileChange{Bio: new("")}))
		Must(laptop.ChangeProfile(w.Ctx, api.ProfileChange{Username: new("stork")}))
		Must(phone.ChangeProfile(w.Ctx, api.ProfileChange{DisplayName: new("Grey")}))
		w.RestartOffline(phone, 0)
		Offline(phone, false)
		w.ExpectHeld(phone)
		w.ExpectProfile(key, "stork/Grey//")
	})
}

func TestASavedProfileHasTheVersionThatWentOut(t *testing.T) {
	withProfile(t, func(w *World, phone, _ *Peer, key string) {
		w.RestartOffline(phone, time.Hour)
		Must(phone.ChangeProfile(w.Ctx, api.ProfileChange{DisplayName: new("Grey")}))
		Offline(phone, false)
		w.Restart(phone)
		receipt := Must(phone.ChangeProfile(w.Ctx, api.ProfileChange{Bio: new("wades")}))
		shown := Must(phone.Profile(w.Ctx, key)).Results[0]
		if receipt.State != api.Saved || receipt.Version != shown.Version {
			w.T.Errorf("the receipt is %+v, and version %d shows", receipt, shown.Version)
		}
	})
}

func TestAConfirmedEditLeavesAFieldThatItsDeviceHasSinceCleared(t *testing.T) {
	for name, change := range map[string]api.ProfileChange{
		"edit":  {DisplayName: new("Grey"), Bio: new("regret")},
		"whole": api.ProfileDraft{Username: "stork", DisplayName: "Grey", Bio: "regret"}.Change(),
	} {
		t.Run(name, func(t *testing.T) {
			withProfile(t, func(w *World, phone, laptop *Peer, key string) {
				Offline(phone, true)
				Must(phone.ChangeProfile(w.Ctx, change))
				Must(laptop.ChangeProfile(w.Ctx, api.ProfileChange{Username: new("stork"), DisplayName: new("White")}))
				time.Sleep(Due)
				Must(phone.ChangeProfile(w.Ctx, api.ProfileChange{Bio: new("")}))
				Offline(phone, false)
				w.ExpectHeld(phone, api.ByProfile)
				held := Must(phone.Pending(w.Ctx))[0]
				if held.Profile.Bio != "" {
					w.T.Errorf("it is listed with the bio %q", held.Profile.Bio)
				}
				Must(phone.Confirm(w.Ctx, held.ID))
				w.ExpectHeld(phone)
				w.ExpectProfile(key, "stork/Grey//")
			})
		})
	}
}
