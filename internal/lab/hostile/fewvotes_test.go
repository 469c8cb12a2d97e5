package hostile

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/dht/overlay"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// Twelve posts a second are too few for roots to search by themselves, but they fill a page that needs no votes.
func TestNewPostsSpareACrowdTheHoldersThatDoNotVote(t *testing.T) {
	simulate(t, relayNetwork, func(w *world) {
		members, crowd := w.from(wordShard().Position()), w.addCrowd(crowdSize)
		var reads atomic.Int64
		silence := shun(transport.ErrSilent, always, wire.VoteMethod.Code)
		w.corrupt(members[4:overlay.RoutePeers], silence, countReads(wordShard(), &reads))
		w.start()
		var posting sync.WaitGroup
		defer posting.Wait()
		posting.Go(func() { w.burst(crowd, 108, time.Second/12) })
		throng(crowd, 6*time.Second, func(by *device) { w.pages(by, word, 1) })
		reads.Store(0)
		throng(crowd, 2*time.Second, func(by *device) {
			if found, partial := w.pages(by, word, 1); partial || len(found) != api.DefaultLimit {
				w.Errorf("an answer has %d posts (partial: %t)", len(found), partial)
			}
		})
		if reads.Load() > 10 {
			w.Errorf("166 searches asked the three holders for %d pages", reads.Load())
		}
	})
}

// The last votes prove a page for some seconds more, and no wait would bring a better one. Time is virtual.
func TestRelaysServeAProvenPageAtOnceWhenVotesStop(t *testing.T) {
	simulate(t, relayNetwork, func(w *world) {
		var stopped atomic.Bool
		crowd := w.addCrowd(crowdSize)
		hasStopped := func(anyCall) bool { return stopped.Load() }
		w.corrupt(w.holdersOf(wordShard()), shun(transport.ErrSilent, hasStopped, wire.VoteMethod.Code))
		w.start()
		w.publish(3)
		search := func(by *device) { w.pages(by, word, 1) }
		throng(crowd, 4*time.Second, search)
		stopped.Store(true)
		throng(crowd, 4*time.Second, search)
		var slow atomic.Int64
		throng(crowd, time.Second, func(by *device) {
			began := time.Now()
			if search(by); time.Since(began) > time.Second/2 {
				slow.Add(1)
			}
		})
		if slow.Load() > 4 {
			w.Errorf("%d of 83 searches took over half a second", slow.Load())
		}
	})
}
