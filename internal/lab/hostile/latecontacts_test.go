package hostile

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/dht/overlay"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// lieToTheFirst makes every contact behind the word's holders an accomplice, and starts the network. Once armed is set, the first few
// that are asked name the nearest of them as the replicas, and the rest stay silent, as honest contacts that are late would.
func (w *world) lieToTheFirst(few int32) (armed *atomic.Bool) {
	armed = new(atomic.Bool)
	members := w.from(wordShard().Position())
	var liars sync.Map
	var places atomic.Int32
	falseRoute := lieWhen(armed.Load, routeLie{apply: func(_ lookupCall, reply *overlay.LookupReply, _ *wire.Advice) {
		for i := range reply.Peers {
			reply.Peers[i] = members[ring.Replicas+i].peer()
		}
	}})
	late := on(overlay.LookupMethod, func(c lookupCall) (overlay.LookupReply, error) {
		if c.request.Pos != wordShard().Position() || !armed.Load() {
			return c.honest()
		}
		if _, lies := liars.Load(c.self.ID); !lies && places.Add(1) > few {
			return overlay.LookupReply{}, transport.ErrSilent
		}
		liars.Store(c.self.ID, true)
		return c.honest()
	})
	w.corrupt(members, []trick{late}, falseRoute)
	w.start()
	return armed
}

// searchAmongLiars saves posts before a few contacts begin to lie, and returns what is then wrong with an answer.
func (w *world) searchAmongLiars(few int32) error {
	armed := w.lieToTheFirst(few)
	saved := w.publish(3)
	time.Sleep(due)
	armed.Store(true)
	return w.silentlyWrong(saved)
}

func TestTwoContactsHideNoPostsWhileTheOthersAreLate(t *testing.T) {
	simulate(t, 40, func(w *world) {
		w.check(w.searchAmongLiars(2))
	})
}

func TestTwoContactsCannotHaveAPostSavedOnNoReplica(t *testing.T) {
	simulate(t, 40, func(w *world) {
		armed := w.lieToTheFirst(2)
		armed.Store(true)
		receipt := must(w.writer.Publish(w.ctx, api.Draft{Text: word}))
		holds := func(d *device) bool { return len(w.entries(d, wordShard())) > 0 }
		if receipt.State == api.Saved && !slices.ContainsFunc(w.members, holds) {
			w.Error("a saved post is in no member's shard of its word")
		}
		armed.Store(false)
		time.Sleep(3 * due)
		w.expectStored([]string{receipt.ID})
	})
}

func TestThreeContactsHideNoPostsWithoutAFlag(t *testing.T) {
	for try := range 4 { // a false route is not always narrow enough to be followed
		t.Run(fmt.Sprint(try), func(t *testing.T) {
			simulate(t, 40, func(w *world) { w.check(w.searchAmongLiars(3)) })
		})
	}
}

// Anyone can check a peer's place, but not that no other lies before it.
func TestKnownBugFourContactsHidePosts(t *testing.T) {
	knownbug.InOneOf(t, 8, func(t *testing.T) (bug error) {
		simulate(t, 40, func(w *world) {
			bug = w.searchAmongLiars(4)
		})
		return bug
	})
}
