package node_test

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/lab/simnet"
	"github.com/murmur-search/murmur/internal/node"
	"github.com/murmur-search/murmur/internal/peerid"
	"github.com/murmur-search/murmur/internal/shard"
	"github.com/murmur-search/murmur/internal/transport"
	"github.com/murmur-search/murmur/internal/wire"
)

// pendAll publishes posts some time apart, and returns when the last has had its reply.
func (w *world) pendAll(p *peer, texts []string, gap time.Duration) {
	var publishing sync.WaitGroup
	for _, text := range texts {
		publishing.Go(func() { must(p.Publish(w.ctx, api.Draft{Text: text})) })
		time.Sleep(gap)
	}
	publishing.Wait()
}

// ignoring has every peer ignore the writes and offers that are meant for a word, while it says so. It counts those.
type ignoring struct {
	mu      sync.Mutex
	words   []shard.Shard
	ignored atomic.Int64
}

func (i *ignoring) only(words ...string) {
	i.mu.Lock()
	defer i.mu.Unlock()
	i.words = nil
	for _, word := range words {
		i.words = append(i.words, shard.Word(word).Shard)
	}
}

func (i *ignoring) tune(cfg *node.Config) {
	cfg.Intercept = func(_ context.Context, code uint8, _ peerid.Peer, request any, next func() (any, error)) (any, error) {
		var to shard.Shard
		switch request := request.(type) {
		case wire.Request[wire.Write]:
			to = request.Body.Shard
		case wire.Request[wire.Offer]:
			to = request.Body.Shard
		}
		i.mu.Lock()
		ignores := slices.Contains(i.words, to)
		i.mu.Unlock()
		if ignores {
			i.ignored.Add(1)
		}
		if ignores || code == wire.AppealMethod.Code {
			return nil, transport.ErrSilent
		}
		return next()
	}
}

func TestADevicesBacklogDrainsWithinAMinuteOnASlowPath(t *testing.T) {
	inWorld(t, 6, 1000, func(t *testing.T, w *world) {
		const posts = 400
		phone := w.phone()
		phone.host.SetLink(simnet.Link{Delay: 150 * time.Millisecond})
		offline(phone, true)
		w.pendAll(phone, numbered("storm word", posts), 50*time.Millisecond)
		offline(phone, false)
		time.Sleep(time.Minute)
		if left := len(must(phone.Pending(w.ctx))); left > 0 {
			t.Errorf("%d of %d posts are pending a minute after the cut, in an idle network", left, posts)
		}
	})
}

func TestABacklogAsksSwampedReplicasNoMoreOftenThanOnePost(t *testing.T) {
	inWorld(t, 0, 1000, func(t *testing.T, w *world) {
		var replicas ignoring
		w.tune = replicas.tune
		w.grow(6)
		phone := w.phone()
		replicas.only("storm")
		w.pendAll(phone, numbered("storm word", 100), 50*time.Millisecond)
		time.Sleep(time.Minute)
		replicas.ignored.Store(0)
		time.Sleep(time.Minute)
		// A round asks six, and one may begin every 12.5 s.
		if asked := replicas.ignored.Load(); asked == 0 || asked > 6*6 {
			t.Errorf("the replicas were asked %d times in a minute", asked)
		}
		replicas.only()
		time.Sleep(30 * time.Second)
		if left := len(must(phone.Pending(w.ctx))); left > 0 {
			t.Errorf("%d posts are pending 30 s after the replicas have recovered", left)
		}
	})
}

func TestARetryDoesNotWaitBehindABacklogAtOtherReplicas(t *testing.T) {
	inWorld(t, 0, 1000, func(t *testing.T, w *world) {
		var replicas ignoring
		w.tune = replicas.tune
		w.grow(20)
		phone := w.phone()
		word, swamped := "tide", w.holdersOf(shard.Word("storm").Shard)
		for slices.ContainsFunc(w.holdersOf(shard.Word(word).Shard), func(p *peer) bool { return slices.Contains(swamped, p) }) {
			word += "s"
		}
		replicas.only("storm", word)
		w.pendAll(phone, numbered("storm word", 200), 50*time.Millisecond)
		post := w.pend(phone, api.Draft{Text: word})
		replicas.only("storm")
		time.Sleep(5 * time.Second)
		if state := must(phone.Receipt(w.ctx, post.ID)).State; state != api.Saved {
			t.Errorf("the post is %s 5 s after its own replicas have recovered", state)
		}
	})
}

func TestAShortPostDoesNotWaitBehindPostsWithManyTerms(t *testing.T) {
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
		if receipt := must(phone.Publish(w.ctx, api.Draft{Text: "storm"})); receipt.State != api.Saved {
			t.Error("a post of one word is pending, with upload to spare")
		}
	})
}

func TestADutyStopsOnceTheAuthorsDeviceHasDoneIt(t *testing.T) {
	inWorld(t, 0, 1000, func(t *testing.T, w *world) {
		var phoneID atomic.Value
		var slow atomic.Bool
		var byOthers atomic.Int64
		w.tune = func(cfg *node.Config) {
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
		w.grow(5)
		phone := w.phone()
		phoneID.Store(phone.Client().Endpoint.ID())
		post := w.save(phone, api.Draft{Text: "storm"})
		slow.Store(true)
		must(phone.Delete(w.ctx, post.ID, ""))
		time.Sleep(10 * time.Second)
		slow.Store(false)
		w.drain(phone)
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
