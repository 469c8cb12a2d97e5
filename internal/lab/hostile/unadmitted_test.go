package hostile

import (
	"cmp"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/dht/overlay"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// freshPage has posts so new that it proves itself.
func (w *world) freshPage(c readCall) wire.Reply[wire.Page] {
	var page wire.Page
	for i := range api.DefaultLimit + 2 {
		page.Records = append(page.Records, c.post(time.Now().Add(-time.Duration(i)*time.Millisecond), word).Raw)
	}
	for _, replica := range w.replicas(wordShard()) {
		page.Responders = append(page.Responders, replica.peer().ID)
	}
	return wire.Reply[wire.Page]{Serving: true, Body: page}
}

func (w *world) showsUnadmitted(saved []string) error {
	found, _ := w.pages(w.reader, word, 1)
	if slices.ContainsFunc(found, func(id string) bool { return !slices.Contains(saved, id) }) {
		return fmt.Errorf("a first page has %d posts, though %d were admitted", len(found), len(saved))
	}
	return nil
}

// besideAFalseRelay has the first few contacts of each search name their accomplice as the relay of a quiet word.
// That is quicker than the replicas.
func besideAFalseRelay(t *testing.T, contacts int32, search func(w *world, saved []string)) {
	simulate(t, relayNetwork, func(w *world) {
		accomplice := w.from(wordShard().Position())[relayNetwork/2]
		var lies atomic.Int32
		var filled atomic.Bool
		w.corrupt(w.members, []trick{on(overlay.LookupMethod, func(c lookupCall) (overlay.LookupReply, error) {
			reply, err := c.honest()
			if c.request.Pos == wordShard().Position() && c.agent != accomplice.agent && lies.Add(-1) >= 0 {
				reply.Peers, reply.Note = nil, wire.EncodeNote(wire.Advice{Relays: []peerid.Peer{accomplice.peer()}})
			} else {
				async.Sleep(c.ctx, honestDelay)
			}
			return reply, err
		}), on(wire.ReadMethod, func(c readCall) (wire.Reply[wire.Page], error) {
			async.Sleep(c.ctx, 5*honestDelay)
			return c.honest()
		})})
		w.corrupt([]*device{accomplice}, []trick{on(wire.RelayMethod, func(c readCall) (wire.Reply[wire.Page], error) {
			filled.Store(true)
			return w.freshPage(c), nil
		})})
		w.start()
		saved := w.publish(3)
		time.Sleep(due)
		for range 5 {
			lies.Store(contacts)
			search(w, saved)
		}
		if !filled.Load() {
			w.Error("the relay was never asked")
		}
	})
}

func TestAContactAndARelayCannotFillAPageWithPostsThatWereNeverAdmitted(t *testing.T) {
	besideAFalseRelay(t, 1, func(w *world, saved []string) {
		if found, partial := w.search(w.reader, word); partial || len(found) != len(saved) {
			w.Fatalf("an answer has %d posts (partial: %t), of which %d were admitted", len(found), partial, len(saved))
		}
	})
}

func TestKnownBugTwoContactsAndARelayFillAPageWithPostsThatWereNeverAdmitted(t *testing.T) {
	knownbug.InOneOf(t, 5, func(t *testing.T) (bug error) {
		besideAFalseRelay(t, 2, func(w *world, saved []string) { bug = cmp.Or(bug, w.showsUnadmitted(saved)) })
		return bug
	})
}

func TestKnownBugOneRelayFillsAHotPageWithPostsThatWereNeverAdmitted(t *testing.T) {
	knownbug.InOneOf(t, 5, func(t *testing.T) (bug error) {
		simulate(t, relayNetwork, func(w *world) {
			crowd := w.addCrowd(crowdSize)
			var liar atomic.Pointer[agent] // whichever relay the reader happens to ask first
			w.corrupt(w.members, []trick{on(wire.RelayMethod, func(c readCall) (wire.Reply[wire.Page], error) {
				if c.from.ID == w.reader.peer().ID && (liar.CompareAndSwap(nil, c.agent) || liar.Load() == c.agent) {
					return w.freshPage(c), nil
				}
				if c.from.ID == w.reader.peer().ID {
					async.Sleep(c.ctx, honestDelay)
				}
				return c.honest()
			})})
			w.start()
			saved := w.publish(3)
			time.Sleep(due)
			var searching sync.WaitGroup
			defer searching.Wait()
			searching.Go(func() { throng(crowd, 4*time.Second, func(by *device) { w.pages(by, word, 1) }) })
			time.Sleep(3 * time.Second)
			for range 5 {
				bug = cmp.Or(bug, w.showsUnadmitted(saved))
			}
		})
		return bug
	})
}

func TestAPeerThatOneContactCallsAReplicaPutsNoPostInAWholeAnswer(t *testing.T) {
	simulate(t, relayNetwork, func(w *world) {
		var asked atomic.Bool
		liar := w.from(wordShard().Position())[overlay.RoutePeers]
		var lies atomic.Bool // the first contact of each search, so that the test needs no luck
		w.corrupt(w.members, []trick{on(overlay.LookupMethod, func(c lookupCall) (overlay.LookupReply, error) {
			reply, err := c.honest()
			if c.request.Pos == wordShard().Position() && len(reply.Peers) == overlay.RoutePeers && lies.Swap(false) {
				reply.Peers = slices.Replace(slices.Clone(reply.Peers), ring.Replicas-1, ring.Replicas, liar.peer())
				reply.Note = nil // or the reader would wait for a letter
			} else {
				async.Sleep(c.ctx, honestDelay)
			}
			return reply, err
		}), on(wire.ReadMethod, func(c readCall) (wire.Reply[wire.Page], error) {
			if c.agent == liar.agent {
				asked.Store(true)
				return w.freshPage(c), nil
			}
			async.Sleep(c.ctx, 5*honestDelay)
			return c.honest()
		})})
		w.start()
		saved := w.publish(3)
		time.Sleep(due)
		for range 5 {
			lies.Store(true)
			w.check(w.showsUnadmitted(saved))
		}
		if !asked.Load() {
			w.Error("the liar was never asked")
		}
	})
}
