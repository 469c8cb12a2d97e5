package node_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/node"
	"github.com/murmur-search/murmur/internal/peerid"
	"github.com/murmur-search/murmur/internal/wire"
)

// knowsNoCutoffs answers as a replica of the second release does for a tombstone whose post it lacks.
func knowsNoCutoffs(_ context.Context, _ uint8, _ peerid.Peer, _ any, next func() (any, error)) (any, error) {
	answer, err := next()
	if reply, ok := answer.(wire.Reply[wire.Ruling]); ok && reply.Body.Verdict == wire.Recalled {
		reply.Body = wire.Ruling{Verdict: wire.Unknown}
		return reply, err
	}
	return answer, err
}

func TestAPurgeEndsWhileHalfOfTheReplicasAreUpgraded(t *testing.T) {
	inWorld(t, 2, 100, func(_ *testing.T, w *world) {
		w.tune = func(cfg *node.Config) { cfg.Intercept = knowsNoCutoffs }
		w.grow(2)
		phone := w.phone()
		w.save(w.laptopOf(phone), api.Draft{Text: "tide"})
		w.purge(phone, api.Purge{All: true})
		w.expectShown("tide")
	})
}

func TestACancelledTakeBackKeepsItsPosts(t *testing.T) {
	inWorld(t, 6, 100, func(t *testing.T, w *world) {
		phone := w.phone()
		draft := api.Draft{Text: "tide", Time: time.Unix(1000, 0)}
		var shared api.Receipt
		for _, draft.Import = range []string{"first", "second"} {
			shared = w.save(phone, draft)
		}
		w.restartOffline(phone, 0)
		// Of two orders, the one that is cancelled first gives nothing back.
		for _, until := range []int64{2000, 3000} {
			must(phone.DeletePosts(w.ctx, api.Purge{Import: "first", Until: time.Unix(until, 0)}))
		}
		for i, order := range must(phone.Pending(w.ctx)) {
			must(phone.Cancel(w.ctx, order.ID))
			if imports := must(phone.Imports(w.ctx)); len(imports) != i+1 {
				t.Fatalf("after %d cancels: %+v", i+1, imports)
			}
		}
		offline(phone, false)
		w.purge(phone, api.Purge{Import: "second"})
		time.Sleep(due)
		w.expectShown("tide", shared)
		w.purge(phone, api.Purge{Import: "first"})
		w.expectShown("tide")
	})
}

func TestARemovalOnAFullDiskEndsThePendingVersionsToo(t *testing.T) {
	for _, change := range []api.ProfileChange{{Username: new("egret")}, api.ProfileDraft{Username: "egret"}.Change()} {
		t.Run(fmt.Sprint("whole=", change.Bio != nil), func(t *testing.T) {
			inWorld(t, 6, 100, func(_ *testing.T, w *world) {
				phone := w.phone()
				key := must(phone.SetProfile(w.ctx, api.ProfileDraft{Username: "heron"})).Key
				offline(phone, true)
				must(phone.ChangeProfile(w.ctx, change))
				phone.disk.SetFull(true)
				offline(phone, false)
				time.Sleep(90 * time.Second)
				must(phone.RemoveProfile(w.ctx, ""))
				w.drain(phone)
				w.expectProfile(key, "")
			})
		})
	}
}

// A disk that hangs holds a post between its ruling and its delivery, as a suspend can.
func TestAPostThatIsHeldUpInItsAdmissionDoesNotOutliveAPurge(t *testing.T) {
	inWorld(t, 6, 100, func(_ *testing.T, w *world) {
		phone := w.phone()
		laptop := w.laptopOf(phone)
		w.save(phone, api.Draft{Text: "tide"})
		nextPeriod()
		phone.disk.SetSyncDelay(30 * time.Second)
		var publishing sync.WaitGroup
		publishing.Go(func() { must(phone.Publish(w.ctx, api.Draft{Text: "regret"})) })
		time.Sleep(time.Second)
		phone.disk.SetSyncDelay(0)
		w.purge(laptop, api.Purge{All: true})
		publishing.Wait()
		w.drain(phone)
		time.Sleep(due)
		w.expectShown("regret")
	})
}

func TestABacklogOfASharedIdentityWastesNoUpload(t *testing.T) {
	inWorld(t, 5, 1000, func(t *testing.T, w *world) {
		const posts = 200
		writer := w.addWriter(400_000)
		w.save(writer, api.Draft{Text: "tide"})
		nextPeriod()
		alone := w.saveAll(writer, posts, "one two three")
		must(writer.Secret(w.ctx, ""))
		nextPeriod()
		// Asking for cutoffs adds under a half.
		if shared := w.saveAll(writer, posts, "four five six"); shared > alone*8/5 {
			t.Fatalf("it takes %v of virtual time, and %v once the secret is exported", alone, shared)
		}
	})
}
