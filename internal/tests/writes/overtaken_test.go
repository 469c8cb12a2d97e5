package writes_test

import (
	"errors"
	"fmt"
	"sync"
	"testing"

	"github.com/murmur-search/murmur/internal/api"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

func TestAnAppsProfileThatWasOvertakenIsNotCalledSaved(t *testing.T) {
	for want, change := range map[string]api.ProfileChange{"": {Remove: true}, "stork///": api.ProfileDraft{Username: "stork"}.Change()} {
		t.Run(fmt.Sprint("remove=", change.Remove), func(t *testing.T) {
			InWorld(t, 6, 100, func(t *testing.T, w *World) {
				phone, laptop, key := w.Phone(), w.Phone(), newOwnKey()
				prepare := func(p *Peer, change api.ProfileChange) api.Prepared {
					return key.sign(Must(p.Prepare(w.Ctx, api.Write{Key: key.hex, Profile: &change})))
				}
				Must(phone.Submit(w.Ctx, prepare(phone, api.ProfileChange{Username: new("heron")})))
				late := prepare(phone, change)
				Must(laptop.Submit(w.Ctx, prepare(laptop, api.ProfileChange{Bio: new("wades")})))
				if outcome, err := phone.Submit(w.Ctx, late); !errors.Is(err, api.ErrConflict) {
					t.Fatalf("it is %q: %v", outcome.State, err)
				}

				again := prepare(phone, change)
				Must(phone.Submit(w.Ctx, again))
				w.ExpectProfile(key.hex, want)
				Must(laptop.Submit(w.Ctx, prepare(laptop, api.ProfileDraft{Username: "egret"}.Change())))
				if outcome := Must(phone.Submit(w.Ctx, again)); outcome.State != api.Saved {
					t.Fatalf("a repeat is %s", outcome.State)
				}
				w.ExpectProfile(key.hex, "egret///")
			})
		})
	}
}

func TestASignersProfilesAtOnceAreAllSaved(t *testing.T) {
	InWorld(t, 6, 100, func(t *testing.T, w *World) {
		phone := w.Phone()
		var writes sync.WaitGroup
		for _, name := range Numbered("heron", 6) {
			writes.Go(func() {
				if _, err := App(phone).SetProfile(w.Ctx, api.ProfileDraft{Username: name}); err != nil {
					t.Error(err)
				}
			})
		}
		writes.Wait()
	})
}

func TestThePendingListShowsNothingOfACancelledEdit(t *testing.T) {
	InWorld(t, 6, 100, func(_ *testing.T, w *World) {
		phone := w.Phone()
		Must(phone.SetProfile(w.Ctx, api.ProfileDraft{Username: "heron"}))
		Offline(phone, true)
		for _, change := range []api.ProfileChange{{Username: new("regret")}, {Bio: new("wades")}, {DisplayName: new("Grey")}} {
			Must(phone.ChangeProfile(w.Ctx, change))
		}
		w.ExpectListed(phone, "profile regret/", "profile regret/wades", "profile regret/wades")
		Must(phone.Cancel(w.Ctx, Must(phone.Pending(w.Ctx))[0].ID))
		w.ExpectListed(phone, "profile heron/wades", "profile heron/wades")
	})
}
