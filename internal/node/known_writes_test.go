package node_test

import (
	"bytes"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/knownbug"
	"github.com/murmur-search/murmur/internal/node"
	"github.com/murmur-search/murmur/internal/store"
)

func TestKnownBugAPostMadeOfflineKeepsAWrongClocksDate(t *testing.T) {
	inWorld(t, 6, 100, func(t *testing.T, w *world) {
		phone := w.phone()
		w.save(phone, api.Draft{Text: "storm"})
		w.restartOffline(phone, time.Hour)
		post := w.pend(phone, api.Draft{Text: "storm again"})
		offline(phone, false)
		time.Sleep(3 * time.Minute)
		knownbug.Always(t, func() error {
			if len(must(phone.Pending(w.ctx))) > 0 {
				return fmt.Errorf("a post is dated %v ahead, and still pending", time.Until(post.Time).Round(time.Minute))
			}
			return nil
		})
	})
}

func TestKnownBugARemovedProfileStaysUnderANameFromAnotherDevice(t *testing.T) {
	inWorld(t, 0, 100, func(t *testing.T, w *world) {
		const bio = "lives at the lake"
		var stores []store.Store
		w.tune = func(cfg *node.Config) { stores = append(stores, cfg.Store) }
		w.grow(5)
		phone := w.phone()
		laptop := w.laptopOf(phone)
		for _, name := range []string{"heron", "stork"} {
			must(laptop.SetProfile(w.ctx, api.ProfileDraft{Username: name, Bio: bio}))
			time.Sleep(2 * due)
		}
		must(phone.RemoveProfile(w.ctx, ""))
		time.Sleep(time.Minute)
		knownbug.Always(t, func() (kept error) {
			must(0, stores[0].View(func(tx store.Reader) error {
				tx.Ascend(store.Postings, nil, nil, func(_, value []byte) bool {
					if bytes.Contains(value, []byte(bio)) {
						kept = errors.New("a replica still has the bio")
					}
					return kept == nil
				})
				return nil
			}))
			return kept
		})
	})
}
