package purges_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

// The first to import has not heard of the purge.
func TestADraftThatIsDatedBeforeAPurgeIsOnePostOnEveryDevice(t *testing.T) {
	for name, as := range map[string]func(*Peer) api.Peer{"a local identity": ownIdentity, "an app": App} {
		t.Run(name, func(t *testing.T) {
			InWorld(t, 6, 100, func(t *testing.T, w *World) {
				phone := w.Phone()
				laptop := w.LaptopOf(phone)
				draft := api.Draft{Text: "tide", Time: time.Unix(1000, 0)}
				w.Purge(as(laptop), api.Purge{All: true})
				first := Must(as(phone).Publish(w.Ctx, draft))
				again := phone
				if as(phone) == api.Peer(phone) { // each peer salts an app's posts in its own way
					again = laptop
				}
				if second := Must(as(again).Publish(w.Ctx, draft)); first.State != api.Saved || second.ID != first.ID {
					t.Fatalf("first %+v, and then %+v", first, second)
				}
				time.Sleep(time.Minute)
				w.ExpectShown("tide", first)

				w.Purge(as(laptop), api.Purge{All: true})
				for _, device := range []*Peer{phone, again} {
					if state := Must(as(device).Publish(w.Ctx, draft)).State; state != api.Deleted {
						t.Errorf("after its own purge the draft is %s", state)
					}
				}
				time.Sleep(Due)
				w.ExpectShown("tide")
			})
		})
	}
}

func TestAPurgeThatIsInterruptedAfterItsCutoffSparesALaterImport(t *testing.T) {
	InWorld(t, 6, 100, func(_ *testing.T, w *World) {
		phone := w.Phone()
		laptop := w.LaptopOf(phone)
		w.Save(phone, api.Draft{Text: "tide"})
		Must(phone.DeletePosts(w.Ctx, api.Purge{All: true}))
		w.Kill(phone)
		time.Sleep(time.Minute)
		imported := w.Save(laptop, api.Draft{Text: "tide", Time: time.Unix(1000, 0)})
		w.Start(phone)
		w.Drain(phone)
		time.Sleep(Due)
		w.ExpectShown("tide", imported)
	})
}

func TestADeviceThatHasMissedTwoPurgesBringsBackNoPostOfTheSecond(t *testing.T) {
	InWorld(t, 6, 100, func(t *testing.T, w *World) {
		phone := w.Phone()
		laptop, draft := w.LaptopOf(phone), api.Draft{Text: "tide", Time: time.Unix(1000, 0)}
		w.Purge(laptop, api.Purge{All: true})
		w.Save(laptop, draft)
		w.Purge(laptop, api.Purge{All: true})
		if state := Must(phone.Publish(w.Ctx, draft)).State; state != api.Deleted {
			t.Errorf("the draft is %s", state)
		}
		time.Sleep(Due)
		w.ExpectShown("tide")
	})
}

func TestABackdatedPostPassesTwoKindsOfPurgeWithoutAQuestion(t *testing.T) {
	InWorld(t, 6, 100, func(_ *testing.T, w *World) {
		phone := w.Phone()
		laptop := w.LaptopOf(phone)
		w.Purge(laptop, api.Purge{All: true})
		w.Purge(laptop, api.Purge{All: true, Until: time.Unix(2000, 0)})
		w.Save(phone, api.Draft{Text: "tide", Time: time.Unix(1000, 0)})
	})
}

func TestAPostThatTwoImportsHaveIsSparedThoughAPurgeGaveItAnotherID(t *testing.T) {
	for _, offline := range []bool{false, true} {
		t.Run(fmt.Sprint("offline=", offline), func(t *testing.T) {
			InWorld(t, 6, 100, func(t *testing.T, w *World) {
				phone, draft := w.Phone(), api.Draft{Text: "tide", Time: time.Unix(1000, 0), Import: "first"}
				w.Purge(w.LaptopOf(phone), api.Purge{All: true})
				Offline(phone, offline)
				first := Must(phone.Publish(w.Ctx, draft))
				if Offline(phone, false); offline {
					Must(phone.Confirm(w.Ctx, w.ExpectHeld(phone, api.ByPurge)[0].ID))
				}
				draft.Import = "second"
				w.Save(phone, draft)
				if spared := w.Purge(phone, api.Purge{Import: "second"}).Spared; spared != 1 {
					t.Errorf("%d posts are spared", spared)
				}
				time.Sleep(Due)
				w.ExpectShown("tide", Must(phone.Receipt(w.Ctx, first.ID)))
			})
		})
	}
}

func TestAPurgeThatStoppedBeforeItsCutoffSparesALaterImport(t *testing.T) {
	for _, offline := range []bool{false, true} {
		t.Run(fmt.Sprint("offline=", offline), func(t *testing.T) {
			InWorld(t, 6, 100, func(_ *testing.T, w *World) {
				phone := w.Phone()
				laptop := w.LaptopOf(phone)
				for range 20 {
					w.Save(phone, api.Draft{Text: "tide"})
				}
				awaitFirstDelete(w, phone)
				w.Kill(phone)
				time.Sleep(time.Minute)
				Offline(laptop, offline)
				imported := Must(laptop.Publish(w.Ctx, api.Draft{Text: "tide", Time: time.Unix(1000, 0)}))
				if Offline(laptop, false); offline {
					Must(laptop.Confirm(w.Ctx, w.ExpectHeld(laptop, api.ByPurge)[0].ID))
				}
				w.Drain(laptop)
				w.Start(phone)
				w.Drain(phone)
				time.Sleep(Due)
				w.ExpectShown("tide", Must(laptop.Receipt(w.Ctx, imported.ID)))
			})
		})
	}
}

// The purge's epoch stays, so the drafts would otherwise be signed anew in it.
func TestAnImportThatIsRepeatedAfterACancelledPurgeMakesNoSecondPost(t *testing.T) {
	InWorld(t, 6, 100, func(t *testing.T, w *World) {
		phone := w.Phone()
		laptop, old := w.LaptopOf(phone), api.Draft{Text: "tide", Time: time.Unix(1000, 0)}
		first := w.Save(phone, old)
		for range 40 {
			w.Save(phone, api.Draft{Text: "ebb"})
		}
		Must(phone.Cancel(w.Ctx, awaitFirstDelete(w, phone)))
		second := w.Save(laptop, api.Draft{Text: "tide", Time: time.Unix(2000, 0)})
		for _, device := range []*Peer{phone, laptop} {
			if again := w.Save(device, old); again.ID != first.ID {
				t.Errorf("the draft was %s, and is %s", first.ID, again.ID)
			}
		}
		time.Sleep(Due)
		w.ExpectShown("tide", first, second)
	})
}
