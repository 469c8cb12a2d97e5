package node_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/node"
	"github.com/murmur-search/murmur/internal/store"
)

func TestARemovalErasesTheProfileUnderANameFromAnotherDevice(t *testing.T) {
	for name, returns := range map[string]bool{"for good": false, "with a new profile after it": true} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, 0, 100, func(t *testing.T, w *world) {
				const bio = "lives at the lake"
				var stores []store.Store
				w.tune = func(cfg *node.Config) { stores = append(stores, cfg.Store) }
				w.grow(9)
				w.tune = nil
				phone := w.phone()
				laptop := w.laptopOf(phone)
				for _, name := range []string{"heron", "stork"} {
					must(laptop.SetProfile(w.ctx, api.ProfileDraft{Username: name, Bio: bio}))
					time.Sleep(2 * due)
				}
				w.kill(laptop)
				must(phone.RemoveProfile(w.ctx, ""))
				if returns {
					must(phone.SetProfile(w.ctx, api.ProfileDraft{Username: "crane"}))
				}
				time.Sleep(time.Minute)
				for i, st := range stores {
					must(0, st.View(func(tx store.Reader) error {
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
					if found := must(w.peers[0].People(w.ctx, api.Request{Query: name})); len(found.Results) > 0 || found.Partial {
						t.Errorf("%q finds %+v", name, found)
					}
				}
			})
		})
	}
}
