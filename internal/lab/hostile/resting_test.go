package hostile

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/dht/overlay"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// The contacts say what honest ones do while a crowd swamps the home. It leaves when the lanes' range ends.
func TestAStreamThatWasLedPastItsHomeFindsWhatComesAfterTheLanes(t *testing.T) {
	simulate(t, 16, func(w *world) {
		var advice atomic.Pointer[wire.Advice]
		w.corrupt(w.members, []trick{on(overlay.LookupMethod, func(c lookupCall) (overlay.LookupReply, error) {
			reply, err := c.honest()
			if given := advice.Load(); given != nil && c.request.Pos == wordShard().Position() {
				reply.Note = wire.EncodeNote(*given)
			}
			return reply, err
		})})
		w.start()
		untilLanesEnd := func() time.Duration { return time.Until(posting.FirstAt(lanesNow().Range.Last() + 1).Time()) }
		time.Sleep(untilLanesEnd() + time.Second)
		advice.Store(&wire.Advice{Crowded: true, Crowd: 1000, Lanes: []shard.Handover{lanesNow()}, Outline: &wire.Outline{}})

		ctx, cancel := context.WithCancel(w.ctx)
		var following sync.WaitGroup
		var given atomic.Int32
		defer following.Wait()
		defer cancel()
		following.Go(func() {
			for event := range w.reader.Watch(ctx, api.Request{Query: word + " since:1990-01-01"}) {
				if event.Kind == api.EventPost {
					given.Add(1)
				}
			}
		})
		time.Sleep(untilLanesEnd() + time.Second)
		advice.Store(nil)
		w.publish(1)
		if time.Sleep(due); given.Load() != 1 {
			w.Errorf("the stream has given %d posts", given.Load())
		}
	})
}
