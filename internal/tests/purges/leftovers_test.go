package purges_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/disk/store"
	. "github.com/murmur-search/murmur/internal/lab/world"
	"github.com/murmur-search/murmur/internal/node"
)

func TestARemovalErasesTheProfileUnderANameFromAnotherDevice(t *testing.T) {
	for name, c := range map[string]struct {
		members                 int
		laptopStays, newProfile bool
	}{
		"for good":                    {members: 9},
		"with a new profile after it": {members: 9, newProfile: true},
		"among five":                  {members: 5, laptopStays: true},
	} {
		t.Run(name, func(t *testing.T) {
			InWorld(t, 0, 100, func(t *testing.T, w *World) {
				const bio = "lives at the lake"
				var stores []store.Store
				w.Tune = func(cfg *node.Config) { stores = append(stores, cfg.Store) }
				w.Grow(c.members)
				w.Tune = nil
				phone := w.Phone()
				laptop := w.LaptopOf(phone)
				for _, name := range []string{"heron", "stork"} {
					Must(laptop.SetProfile(w.Ctx, api.ProfileDraft{Username: name, Bio: bio}))
					time.Sleep(2 * Due)
				}
				if !c.laptopStays {
					w.Kill(laptop)
				}
				Must(phone.RemoveProfile(w.Ctx, ""))
				if c.newProfile {
					Must(phone.SetProfile(w.Ctx, api.ProfileDraft{Username: "crane"}))
				}
				time.Sleep(time.Minute)
				for i, st := range stores {
					Must(0, st.View(func(tx store.Reader) error {
						tx.Ascend(store.Postings, nil, nil, func(_, value []byte) bool {
							if bytes.Contains(value, []byte(bio)) {
								t.Errorf("peer %d still has the bio", i)
								return false
							}
							return true
						})
						return nil
					}))
				}
				for _, name := range []string{"heron", "stork"} {
					if found := Must(w.Peers[0].People(w.Ctx, api.Request{Query: name})); len(found.Results) > 0 || found.Partial {
						t.Errorf("%q finds %+v", name, found)
					}
				}
			})
		})
	}
}
