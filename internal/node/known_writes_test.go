package node_test

import (
	"bytes"
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/knownbug"
	"github.com/murmur-search/murmur/internal/lab/simnet"
	"github.com/murmur-search/murmur/internal/node"
	"github.com/murmur-search/murmur/internal/store"
)

func TestKnownBugABacklogDrainsFourWritesAtATime(t *testing.T) {
	inWorld(t, 6, 1000, func(t *testing.T, w *world) {
		const posts = 400
		phone := w.phone()
		phone.host.SetLink(simnet.Link{Delay: 150 * time.Millisecond})
		offline(phone, true)
		var publishing sync.WaitGroup
		for _, text := range numbered("storm word", posts) {
			publishing.Go(func() { must(phone.Publish(w.ctx, api.Draft{Text: text})) })
			time.Sleep(50 * time.Millisecond)
		}
		publishing.Wait()
		offline(phone, false)
		time.Sleep(time.Minute)
		knownbug.Always(t, func() error {
			if left := len(must(phone.Pending(w.ctx))); left > 0 {
				return fmt.Errorf("%d of %d posts are pending a minute after the cut, in an idle network", left, posts)
			}
			return nil
		})
	})
}

func TestKnownBugAShortPostWaitsBehindPostsWithManyTerms(t *testing.T) {
	inWorld(t, 5, 100, func(t *testing.T, w *world) {
		const posts, characters = 20, 400
		phone := w.phone()
		phone.host.SetLink(simnet.Link{Delay: 50 * time.Millisecond})
		var publishing sync.WaitGroup
		defer publishing.Wait()
		for i := range posts {
			text := make([]rune, characters)
			for k := range text {
				text[k] = rune(0x4e00 + i*characters + k)
			}
			publishing.Go(func() { must(phone.Publish(w.ctx, api.Draft{Text: string(text)})) })
		}
		time.Sleep(time.Second)
		receipt := must(phone.Publish(w.ctx, api.Draft{Text: "storm"}))
		knownbug.Always(t, func() error {
			if receipt.State != api.Saved {
				return errors.New("a post of one word is pending, with upload to spare")
			}
			return nil
		})
	})
}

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
