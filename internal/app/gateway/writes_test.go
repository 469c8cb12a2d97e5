package gateway

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/disk/store"
	"github.com/murmur-search/murmur/internal/lab/world"
	"github.com/murmur-search/murmur/internal/node"
)

func guestKey(number byte) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(append(make([]byte, ed25519.SeedSize-1), number))
}

// guest returns an app with a key and an address of its own.
func guest(w *world.World, gateway thrifty, number byte) (api.Peer, context.Context) {
	who := callerAt(netip.AddrFrom4([4]byte{192, 0, 2, number}))
	return world.Must(api.WithSigner(gateway, guestKey(number))), context.WithValue(w.Ctx, callerKey{}, who)
}

func TestACallerWithMuchUnsavedWorkMustWaitAndOthersNeedNot(t *testing.T) {
	world.InWorld(t, 5, 100, func(t *testing.T, w *world.World) {
		peer := w.Phone()
		gateway := newThrifty(peer.Node)
		greedy, fromGreedy := guest(w, gateway, 1)
		other, fromOther := guest(w, gateway, 2)
		var long strings.Builder
		for i := range 500 {
			long.WriteRune(rune(0x4e00 + i))
		}
		world.Offline(peer, true)
		first := world.Must(greedy.Publish(fromGreedy, api.Draft{Text: long.String()}))
		if _, err := greedy.Publish(fromGreedy, api.Draft{Text: "more"}); !errors.As(err, new(*api.RateLimitError)) {
			t.Errorf("a post on top of the backlog: %v", err)
		}
		world.Must(other.Publish(fromOther, api.Draft{Text: "ferry"}))
		world.Must(greedy.Delete(fromGreedy, first.ID, ""))
		world.Must(greedy.Publish(fromGreedy, api.Draft{Text: "more"}))
	})
}

// smallStore is full while it has eight receipts.
type smallStore struct{ store.Store }

func (s smallStore) Update(change func(store.Writer) error) error {
	before := s.Count(store.Receipts)
	return s.Store.Update(func(w store.Writer) error {
		err := change(w)
		if before >= 8 && entries(w, store.Receipts, "") >= before {
			return store.ErrFull
		}
		return err
	})
}

func entries(tx store.Reader, table store.Table, prefix string) (count int) {
	for range store.Under(tx, table, []byte(prefix)) {
		count++
	}
	return count
}

// postOnSmallStore has a guest save more posts than the gateway has room for.
func postOnSmallStore(w *world.World, posts int) (small store.Store) {
	w.Tune = func(cfg *node.Config) {
		small = smallStore{cfg.Store}
		cfg.Store = small
	}
	peer := w.Add()
	w.Settle()
	app, from := guest(w, newThrifty(peer.Node), 1)
	for i := range posts {
		receipt, err := app.Publish(from, api.Draft{Text: "ferry", RequestID: fmt.Sprint(i)})
		if receipt.State != api.Saved {
			w.T.Fatalf("post %d is %q: %v", i, receipt.State, err)
		}
	}
	return small
}

func TestAFullGatewayMakesRoom(t *testing.T) {
	world.InWorld(t, 5, 100, func(_ *testing.T, w *world.World) { postOnSmallStore(w, 20) })
}

func TestAGatewayWithNoRoomForARequestIDForgetsThoseOfAMonthAgo(t *testing.T) {
	world.InWorld(t, 5, 100, func(t *testing.T, w *world.World) {
		gateway := newThrifty(w.Phone().Node)
		gateway.room.ids.limit = 2
		app, from := guest(w, gateway, 1)
		drafts := []api.Draft{
			{Text: "old", RequestID: "old", Time: time.Now().Add(-requestIDLife - time.Hour)},
			{Text: "recent", RequestID: "recent"},
			{Text: "new", RequestID: "new"},
		}
		var ids []string
		for _, draft := range drafts {
			ids = append(ids, world.Must(app.Publish(from, draft)).ID)
		}
		for i := 1; i < len(drafts); i++ {
			if again := world.Must(app.Publish(from, drafts[i])); again.ID != ids[i] {
				t.Errorf("the repeat of %q has made another post", drafts[i].Text)
			}
		}
	})
}

// recorder keeps what an app has signed, and sends nothing.
type recorder struct {
	api.Peer
	signed []api.Prepared
}

func (r *recorder) Submit(_ context.Context, signed api.Prepared) (api.Outcome, error) {
	r.signed = append(r.signed, signed)
	return api.Outcome{Post: &api.Receipt{}, Profile: &api.ProfileReceipt{}}, nil
}

func recordingApp(peer api.Peer) (api.Peer, *recorder) {
	r := &recorder{Peer: peer}
	return world.Must(api.WithSigner(r, ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)))), r
}

func TestACallersWritesAreAnsweredSideBySideAndKeepToItsShare(t *testing.T) {
	world.InWorld(t, 5, 100, func(t *testing.T, w *world.World) {
		const share = maxPendingTerms / leastTerms
		peer := w.Phone()
		gateway := newThrifty(peer.Node)
		app, writes := recordingApp(gateway)
		for range share + 5 {
			world.Must(app.Publish(w.Ctx, api.Draft{Text: "tide"}))
		}
		world.Offline(peer, true)
		var taken atomic.Int64
		var requests sync.WaitGroup
		for _, signed := range writes.signed {
			requests.Go(func() {
				began := time.Now()
				if _, err := gateway.Submit(w.Ctx, signed); err == nil {
					taken.Add(1)
				}
				if took := time.Since(began); took > 2*time.Second {
					t.Errorf("a reply took %v", took)
				}
			})
			time.Sleep(50 * time.Millisecond) // so that some are both in the outbox and unanswered
		}
		if requests.Wait(); taken.Load() != share {
			t.Errorf("%d writes were taken, want %d", taken.Load(), share)
		}
	})
}

func TestACallerWithAFullShareMayRepeatItsWrites(t *testing.T) {
	world.InWorld(t, 5, 100, func(t *testing.T, w *world.World) {
		peer := w.Phone()
		gateway := newThrifty(peer.Node)
		app, writes := recordingApp(gateway)
		submitAll := func() {
			for i, signed := range writes.signed {
				if _, err := gateway.Submit(w.Ctx, signed); err != nil {
					t.Fatalf("write %d: %v", i, err)
				}
			}
		}
		saved := api.Draft{Text: "ferry", RequestID: "one"}
		world.Must(app.Publish(w.Ctx, saved))
		world.Must(app.SetProfile(w.Ctx, api.ProfileDraft{Username: "heron"}))
		submitAll()
		world.Offline(peer, true)
		for range maxPendingTerms / leastTerms {
			world.Must(app.Publish(w.Ctx, api.Draft{Text: "tide"}))
		}
		slices.Reverse(writes.signed)
		world.Must(app.Publish(w.Ctx, saved)) // with other bytes
		submitAll()
		submitAll()
	})
}
