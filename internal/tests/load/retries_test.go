package load_test

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/lab/simnet"
	. "github.com/murmur-search/murmur/internal/lab/world"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/node"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

func TestADevicesBacklogDrainsWithinAMinuteOnASlowPath(t *testing.T) {
	InWorld(t, 6, 1000, func(t *testing.T, w *World) {
		const posts = 400
		phone := w.Phone()
		phone.Host.SetLink(simnet.Link{Delay: 150 * time.Millisecond})
		Offline(phone, true)
		w.PendAll(phone, Numbered("storm word", posts), 50*time.Millisecond)
		Offline(phone, false)
		time.Sleep(time.Minute)
		if left := len(Must(phone.Pending(w.Ctx))); left > 0 {
			t.Errorf("%d of %d posts are pending a minute after the cut, in an idle network", left, posts)
		}
	})
}

func TestABacklogAsksSwampedReplicasNoMoreOftenThanOnePost(t *testing.T) {
	InWorld(t, 0, 1000, func(t *testing.T, w *World) {
		var replicas Ignoring
		w.Tune = replicas.Tune
		w.Grow(6)
		phone := w.Phone()
		replicas.Only("storm")
		w.PendAll(phone, Numbered("storm word", 100), 50*time.Millisecond)
		time.Sleep(time.Minute)
		replicas.Ignored.Store(0)
		time.Sleep(time.Minute)
		// A round asks six, and one may begin every 12.5 s.
		if asked := replicas.Ignored.Load(); asked == 0 || asked > 6*6 {
			t.Errorf("the replicas were asked %d times in a minute", asked)
		}
		replicas.Only()
		time.Sleep(30 * time.Second)
		if left := len(Must(phone.Pending(w.Ctx))); left > 0 {
			t.Errorf("%d posts are pending 30 s after the replicas have recovered", left)
		}
	})
}

func TestARetryDoesNotWaitBehindABacklogAtOtherReplicas(t *testing.T) {
	InWorld(t, 0, 1000, func(t *testing.T, w *World) {
		var replicas Ignoring
		w.Tune = replicas.Tune
		w.Grow(20)
		phone := w.Phone()
		word, swamped := "tide", w.HoldersOf(shard.Word("storm").Shard)
		for slices.ContainsFunc(w.HoldersOf(shard.Word(word).Shard), func(p *Peer) bool { return slices.Contains(swamped, p) }) {
			word += "s"
		}
		replicas.Only("storm", word)
		w.PendAll(phone, Numbered("storm word", 200), 50*time.Millisecond)
		post := w.Pend(phone, api.Draft{Text: word})
		replicas.Only("storm")
		time.Sleep(5 * time.Second)
		if state := Must(phone.Receipt(w.Ctx, post.ID)).State; state != api.Saved {
			t.Errorf("the post is %s 5 s after its own replicas have recovered", state)
		}
	})
}

func TestAShortPostDoesNotWaitBehindPostsWithManyTerms(t *testing.T) {
	InWorld(t, 5, 100, func(t *testing.T, w *World) {
		const posts, characters = 20, 400
		phone := w.Phone()
		phone.Host.SetLink(simnet.Link{Delay: 50 * time.Millisecond})
		var publishing sync.WaitGroup
		defer publishing.Wait()
		for i := range posts {
			text := make([]rune, characters)
			for k := range text {
				text[k] = rune(0x4e00 + i*characters + k)
			}
			publishing.Go(func() { Must(phone.Publish(w.Ctx, api.Draft{Text: string(text)})) })
		}
		time.Sleep(time.Second)
		if receipt := Must(phone.Publish(w.Ctx, api.Draft{Text: "storm"})); receipt.State != api.Saved {
			t.Error("a post of one word is pending, with upload to spare")
		}
	})
}

func TestADutyStopsOnceTheAuthorsDeviceHasDoneIt(t *testing.T) {
	InWorld(t, 0, 1000, func(t *testing.T, w *World) {
		var phoneID atomic.Value
		var slow atomic.Bool
		var byOthers atomic.Int64
		w.Tune = func(cfg *node.Config) {
			cfg.Intercept = func(_ context.Context, code uint8, from peerid.Peer, request any, next func() (any, error)) (any, error) {
				var to shard.Shard
				switch request := request.(type) {
				case wire.Request[wire.Write]:
					to = request.Body.Shard
				case wire.Request[wire.Offer]:
					to = request.Body.Shard
				}
				if to == shard.Word("storm").Shard && phoneID.Load() != from.ID {
					byOthers.Add(1)
					return nil, transport.ErrSilent
				}
				if to == shard.Word("storm").Shard && slow.Load() || code == wire.AppealMethod.Code {
					return nil, transport.ErrSilent
				}
				return next()
			}
		}
		w.Grow(5)
		phone := w.Phone()
		phoneID.Store(phone.Client().Endpoint.ID())
		post := w.Save(phone, api.Draft{Text: "storm"})
		slow.Store(true)
		Must(phone.Delete(w.Ctx, post.ID, ""))
		time.Sleep(10 * time.Second)
		slow.Store(false)
		w.Drain(phone)
		time.Sleep(3 * time.Second)
		if byOthers.Swap(0) == 0 {
			t.Fatal("no duty has begun")
		}
		time.Sleep(time.Minute)
		if n := byOthers.Load(); n > 0 {
			t.Errorf("the author's replicas asked %d more times for a delete that is saved", n)
		}
	})
}
