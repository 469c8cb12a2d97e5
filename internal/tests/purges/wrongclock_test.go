package purges_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

func TestASlowClockSparesNothing(t *testing.T) {
	InWorld(t, 6, 100, func(t *testing.T, w *World) {
		phone := w.Phone()
		laptop := w.LaptopOf(phone)
		key := Must(laptop.SetProfile(w.Ctx, api.ProfileDraft{Username: "heron"})).Key
		Must(phone.Profile(w.Ctx, key))
		one := w.Save(phone, api.Draft{Text: "one"})
		w.Save(laptop, api.Draft{Text: "tide"})
		Must(App(phone).Publish(w.Ctx, api.Draft{Text: "app"}))
		time.Sleep(Due)

		w.RestartOffline(phone, -time.Hour)
		if state, err := phone.Delete(w.Ctx, one.ID, ""); state != api.Pending {
			t.Fatalf("a delete is %q: %v", state, err)
		}
		Must(phone.SetProfile(w.Ctx, api.ProfileDraft{Username: "egret"}))
		Must(phone.ChangeProfile(w.Ctx, api.ProfileChange{Bio: new("wades")}))
		Must(phone.DeletePosts(w.Ctx, api.Purge{All: true}))
		later := w.Save(laptop, api.Draft{Text: "tide"})
		w.RestartOffline(phone, -time.Hour)
		Offline(phone, false)
		keep(w, phone, later)
		w.Purge(App(phone), api.Purge{All: true})
		w.Drain(phone)
		w.ExpectProfile(key, "egret//wades/")
		w.ExpectShown("tide OR one OR app", later)
	})
}

func TestAFastClockTakesNoLaterPost(t *testing.T) {
	InWorld(t, 6, 100, func(_ *testing.T, w *World) {
		phone := w.Phone()
		laptop := w.LaptopOf(phone)
		w.Save(laptop, api.Draft{Text: "tide"})
		w.RestartOffline(phone, time.Hour)
		w.Pend(phone, api.Draft{Text: "tide"})
		Must(phone.DeletePosts(w.Ctx, api.Purge{All: true}))
		later := w.Save(laptop, api.Draft{Text: "tide"})
		Offline(phone, false)
		keep(w, phone, later)
		w.ExpectShown("tide", later)
	})
}

func TestAnEditByAFastClockUndoesNoLaterOne(t *testing.T) {
	rewrite := api.ProfileDraft{Username: "stork", DisplayName: "White", Bio: "nests"}.Change()
	for name, c := range map[string]struct {
		later *api.ProfileChange
		want  string
		// held is the number of changes that wait for the member.
		held int
	}{
		"removed":   {&api.ProfileChange{Remove: true}, "", 3},
		"renamed":   {&api.ProfileChange{Username: new("stork")}, "stork/Great/wades/", 1},
		"rewritten": {&rewrite, "stork/White/nests/", 3},
		"untouched": {nil, "egret/Great/wades/", 0},
	} {
		for restarts := range 2 {
			t.Run(fmt.Sprint(name, restarts), func(t *testing.T) {
				InWorld(t, 6, 100, func(_ *testing.T, w *World) {
					phone := w.Phone()
					laptop := w.LaptopOf(phone)
					key := Must(phone.SetProfile(w.Ctx, api.ProfileDraft{Username: "heron"})).Key
					time.Sleep(Due)
					w.RestartOffline(phone, time.Hour)
					Must(phone.SetProfile(w.Ctx, api.ProfileDraft{Username: "egret"}))
					Must(phone.ChangeProfile(w.Ctx, api.ProfileChange{Bio: new("wades")}))
					Must(phone.ChangeProfile(w.Ctx, api.ProfileChange{DisplayName: new("Great")}))
					if time.Sleep(Due); c.later != nil {
						Must(laptop.ChangeProfile(w.Ctx, *c.later))
					}
					for range restarts {
						w.RestartOffline(phone, time.Hour)
					}
					Offline(phone, false)
					held := w.ExpectHeld(phone, slices.Repeat([]api.Hold{api.ByProfile}, c.held)...)
					w.ExpectProfile(key, c.want)
					for i, edit := range held {
						w.ExpectHeld(phone, slices.Repeat([]api.Hold{api.ByProfile}, c.held-i)...)
						Must(phone.Confirm(w.Ctx, edit.ID))
					}
					w.Drain(phone)
					w.ExpectProfile(key, "egret/Great/wades/")
					if version := Must(phone.SetProfile(w.Ctx, api.ProfileDraft{Username: "crane"})).Version; version > uint64(time.Now().UnixMilli()) {
						w.T.Errorf("the next version is %d ms ahead", version-uint64(time.Now().UnixMilli()))
					}
				})
			})
		}
	}
}

// The peer could not sign it anew with a lower version.
func TestAnAppsProfileByAFastClockUndoesNoLaterOne(t *testing.T) {
	InWorld(t, 6, 100, func(t *testing.T, w *World) {
		phone, laptop := w.Phone(), w.Phone()
		key := Must(App(phone).SetProfile(w.Ctx, api.ProfileDraft{Username: "heron"})).Key
		time.Sleep(Due)
		w.RestartOffline(phone, time.Hour)
		if _, err := App(phone).SetProfile(w.Ctx, api.ProfileDraft{Username: "egret"}); !errors.Is(err, api.ErrUnavailable) {
			t.Errorf("a profile that cannot be dated: %v", err)
		}
		time.Sleep(Due)
		Must(App(laptop).SetProfile(w.Ctx, api.ProfileDraft{Username: "stork"}))
		Offline(phone, false)
		w.Drain(phone)
		w.ExpectProfile(key, "stork///")
	})
}
