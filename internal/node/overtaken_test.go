package node_test

import (
	"errors"
	"fmt"
	"sync"
	"testing"

	"github.com/murmur-search/murmur/internal/api"
)

func TestAnAppsProfileThatWasOvertakenIsNotCalledSaved(t *testing.T) {
	for want, change := range map[string]api.ProfileChange{"": {Remove: true}, "stork///": api.ProfileDraft{Username: "stork"}.Change()} {
		t.Run(fmt.Sprint("remove=", change.Remove), func(t *testing.T) {
			inWorld(t, 6, 100, func(t *testing.T, w *world) {
				phone, laptop, key := w.phone(), w.phone(), newOwnKey()
				prepare := func(p *peer, change api.ProfileChange) api.Prepared {
					return key.sign(must(p.Prepare(w.ctx, api.Write{Key: key.hex, Profile: &change})))
				}
				must(phone.Submit(w.ctx, prepare(phone, api.ProfileChange{Username: new("heron")})))
				late := prepare(phone, change)
				must(laptop.Submit(w.ctx, prepare(laptop, api.ProfileChange{Bio: new("wades")})))
				if outcome, err := phone.Submit(w.ctx, late); !errors.Is(err, api.ErrConflict) {
					t.Fatalf("it is %q: %v", outcome.State, err)
				}

				again := prepare(phone, change)
				must(phone.Submit(w.ctx, again))
				w.expectProfile(key.hex, want)
				must(laptop.Submit(w.ctx, prepare(laptop, api.ProfileDraft{Username: "egret"}.Change())))
				if outcome := must(phone.Submit(w.ctx, again)); outcome.State != api.Saved {
					t.Fatalf("a repeat is %s", outcome.State)
				}
				w.expectProfile(key.hex, "egret///")
			})
		})
	}
}

func TestASignersProfilesAtOnceAreAllSaved(t *testing.T) {
	inWorld(t, 6, 100, func(t *testing.T, w *world) {
		phone := w.phone()
		var writes sync.WaitGroup
		for _, name := range numbered("heron", 6) {
			writes.Go(func() {
				if _, err := app(phone).SetProfile(w.ctx, api.ProfileDraft{Username: name}); err != nil {
					t.Error(err)
				}
			})
		}
		writes.Wait()
	})
}

func TestThePendingListShowsNothingOfACancelledEdit(t *testing.T) {
	inWorld(t, 6, 100, func(_ *testing.T, w *world) {
		phone := w.phone()
		must(phone.SetProfile(w.ctx, api.ProfileDraft{Username: "heron"}))
		offline(phone, true)
		for _, change := range []api.ProfileChange{{Username: new("regret")}, {Bio: new("wades")}, {DisplayName: new("Grey")}} {
			must(phone.ChangeProfile(w.ctx, change))
		}
		w.expectListed(phone, "profile regret/", "profile regret/wades", "profile regret/wades")
		must(phone.Cancel(w.ctx, must(phone.Pending(w.ctx))[0].ID))
		w.expectListed(phone, "profile heron/wades", "profile heron/wades")
	})
}
