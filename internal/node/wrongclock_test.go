package node_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/node"
)

// restartOffline starts a device anew with a wrong clock, and no peer to correct it.
func (w *world) restartOffline(p *peer, ahead time.Duration) {
	offline(p, true)
	w.tune = func(cfg *node.Config) {
		cfg.ClientOnly, cfg.Wall = true, func() time.Time { return time.Now().Add(ahead) }
	}
	w.restart(p)
}

func TestASlowClockSparesNothing(t *testing.T) {
	inWorld(t, 6, 100, func(t *testing.T, w *world) {
		phone := w.phone()
		laptop := w.laptopOf(phone)
		key := must(laptop.SetProfile(w.ctx, api.ProfileDraft{Username: "heron"})).Key
		one := w.save(phone, api.Draft{Text: "one"})
		w.save(laptop, api.Draft{Text: "tide"})
		must(app(phone).Publish(w.ctx, api.Draft{Text: "app"}))
		time.Sleep(due)

		w.restartOffline(phone, -time.Hour)
		if state, err := phone.Delete(w.ctx, one.ID, ""); state != api.Pending {
			t.Fatalf("a delete is %q: %v", state, err)
		}
		must(phone.SetProfile(w.ctx, api.ProfileDraft{Username: "egret"}))
		must(phone.ChangeProfile(w.ctx, api.ProfileChange{Bio: new("wades")}))
		begun := must(phone.DeletePosts(w.ctx, api.Purge{All: true}))
		later := w.save(laptop, api.Draft{Text: "tide"})
		w.restartOffline(phone, -time.Hour)
		offline(phone, false)
		w.purge(phone, api.Purge{All: true, Until: begun.Until})
		w.purge(app(phone), api.Purge{All: true})
		w.drain(phone)
		w.expectProfile(key, "egret//wades/")
		w.expectShown("tide OR one OR app", later)
	})
}

func TestAFastClockTakesNoLaterPost(t *testing.T) {
	inWorld(t, 6, 100, func(_ *testing.T, w *world) {
		phone := w.phone()
		laptop := w.laptopOf(phone)
		w.save(laptop, api.Draft{Text: "tide"})
		w.restartOffline(phone, time.Hour)
		w.pend(phone, api.Draft{Text: "tide"})
		must(phone.DeletePosts(w.ctx, api.Purge{All: true}))
		later := w.save(laptop, api.Draft{Text: "tide"})
		offline(phone, false)
		w.drain(phone)
		w.expectShown("tide", later)
	})
}

func TestAnEditByAFastClockUndoesNoLaterOne(t *testing.T) {
	for name, c := range map[string]struct {
		later *api.ProfileChange
		want  string
	}{
		"removed":   {&api.ProfileChange{Remove: true}, ""},
		"renamed":   {&api.ProfileChange{Username: new("stork")}, "stork///"},
		"untouched": {nil, "egret/Great/wades/"},
	} {
		for restarts := range 2 {
			t.Run(fmt.Sprint(name, restarts), func(t *testing.T) {
				inWorld(t, 6, 100, func(_ *testing.T, w *world) {
					phone := w.phone()
					laptop := w.laptopOf(phone)
					key := must(phone.SetProfile(w.ctx, api.ProfileDraft{Username: "heron"})).Key
					time.Sleep(due)
					w.restartOffline(phone, time.Hour)
					must(phone.SetProfile(w.ctx, api.ProfileDraft{Username: "egret"}))
					must(phone.ChangeProfile(w.ctx, api.ProfileChange{Bio: new("wades")}))
					must(phone.ChangeProfile(w.ctx, api.ProfileChange{DisplayName: new("Great")}))
					if time.Sleep(due); c.later != nil {
						must(laptop.ChangeProfile(w.ctx, *c.later))
					}
					for range restarts {
						w.restartOffline(phone, time.Hour)
					}
					offline(phone, false)
					w.drain(phone)
					w.expectProfile(key, c.want)
					if version := must(phone.SetProfile(w.ctx, api.ProfileDraft{Username: "crane"})).Version; version > uint64(time.Now().UnixMilli()) {
						w.t.Errorf("the next version is %d ms ahead", version-uint64(time.Now().UnixMilli()))
					}
				})
			})
		}
	}
}

// The peer could not sign it anew with a lower version.
func TestAnAppsProfileByAFastClockUndoesNoLaterOne(t *testing.T) {
	inWorld(t, 6, 100, func(t *testing.T, w *world) {
		phone, laptop := w.phone(), w.phone()
		key := must(app(phone).SetProfile(w.ctx, api.ProfileDraft{Username: "heron"})).Key
		time.Sleep(due)
		w.restartOffline(phone, time.Hour)
		if _, err := app(phone).SetProfile(w.ctx, api.ProfileDraft{Username: "egret"}); !errors.Is(err, api.ErrUnavailable) {
			t.Errorf("a profile that cannot be dated: %v", err)
		}
		time.Sleep(due)
		must(app(laptop).SetProfile(w.ctx, api.ProfileDraft{Username: "stork"}))
		offline(phone, false)
		w.drain(phone)
		w.expectProfile(key, "stork///")
	})
}
