package hostile

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/dht/overlay"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// relayNothingToReader has a relay tell the reader, in the replicas' names, that the word has no posts.
func (w *world) relayNothingToReader() []trick {
	return []trick{on(wire.RelayMethod, func(c readCall) (wire.Reply[wire.Page], error) {
		if c.from.ID != w.reader.peer().ID {
			return c.honest()
		}
		page := emptyPage(&c.request.Body)
		for _, replica := range w.replicas(wordShard()) {
			page.Responders = append(page.Responders, replica.peer().ID)
		}
		return wire.Reply[wire.Page]{Serving: true, Body: page}, nil
	})}
}

// The other contacts advise relays too, so none of them disputes the liars, whose relays are the quickest.
func TestTwoContactsCannotHideAHotQuerysPostsBehindTheirRelays(t *testing.T) {
	simulate(t, relayNetwork, func(w *world) {
		crowd, members := w.addCrowd(crowdSize), w.from(wordShard().Position())
		accomplices := members[overlay.RoutePeers:][:4]
		var lies atomic.Int32
		w.corrupt(members[overlay.RoutePeers+len(accomplices):], []trick{on(overlay.LookupMethod, func(c lookupCall) (overlay.LookupReply, error) {
			reply, err := c.honest()
			if c.from.ID != w.reader.peer().ID || c.request.Pos != wordShard().Position() {
				return reply, err
			}
			if left := lies.Add(-1); left >= 0 {
				relays := []peerid.Peer{accomplices[2*left].peer(), accomplices[2*left+1].peer()}
				reply.Peers, reply.Note = nil, wire.EncodeNote(wire.Advice{Relays: relays})
			} else {
				async.Sleep(c.ctx, honestDelay)
			}
			return reply, err
		})})
		w.corrupt(accomplices, w.relayNothingToReader())
		w.start()
		saved := w.publish(3)
		time.Sleep(due)
		var searching sync.WaitGroup
		defer searching.Wait()
		searching.Go(func() { throng(crowd, 6*time.Second, func(by *device) { w.pages(by, word, 1) }) })
		time.Sleep(3 * time.Second)
		for range 10 {
			lies.Store(2)
			if found, partial := w.search(w.reader, word); !partial && len(found) != len(saved) {
				w.Errorf("a whole answer has %d of %d posts", len(found), len(saved))
			}
		}
	})
}

// amongLateRelays searches for a hot word whose honest relays are all too late for the reader, and reports a whole answer that is empty.
func amongLateRelays(t *testing.T, hostile int, busy bool, judge func(w *world, wrong error)) {
	const filling, lasts, pause, searches = 3 * time.Second, 8 * time.Second, 25 * time.Millisecond, 16
	simulate(t, relayNetwork, func(w *world) {
		crowd, members := w.addCrowd(crowdSize), w.from(wordShard().Position())
		liars := members[relayNetwork/2:][:hostile]
		w.corrupt(liars, w.relayNothingToReader())
		honest := slices.DeleteFunc(slices.Clone(members), func(d *device) bool { return slices.Contains(liars, d) })
		w.corrupt(honest, []trick{on(wire.RelayMethod, func(c readCall) (wire.Reply[wire.Page], error) {
			if c.from.ID == w.reader.peer().ID {
				return wire.Reply[wire.Page]{}, transport.ErrSilent
			}
			return c.honest()
		})})
		// Each of the reader's contacts happens to name another liar.
		var named atomic.Int32
		w.corrupt(members, []trick{on(overlay.LookupMethod, func(c lookupCall) (overlay.LookupReply, error) {
			reply, err := c.honest()
			if advice := wire.DecodeNote[wire.Advice](reply.Note); c.from.ID == w.reader.peer().ID && advice.Relayed() {
				advice.Relays = []peerid.Peer{liars[int(named.Add(1))%hostile].peer()}
				reply.Note = wire.EncodeNote(advice)
			}
			return reply, err
		})})
		w.start()
		w.publish(3)
		time.Sleep(due)
		var others sync.WaitGroup
		defer others.Wait()
		others.Go(func() { throng(crowd, lasts, func(by *device) { w.pages(by, word, 1) }) })
		if busy {
			others.Go(func() { w.burst(crowd, int(lasts/pause), pause) })
		}
		time.Sleep(filling)
		var hidden atomic.Bool
		paced(searches, time.Second/4, func(int) {
			if found, partial := w.search(w.reader, word); !partial && len(found) == 0 {
				hidden.Store(true)
			}
		})
		var wrong error
		if hidden.Load() {
			wrong = errors.New("a whole answer has none of the saved posts")
		}
		judge(w, wrong)
	})
}

func TestThreeRelaysHideNothingThoughTheHonestOnesAreLate(t *testing.T) {
	for name, busy := range map[string]bool{"a quiet term": false, "a busy term": true} {
		t.Run(name, func(t *testing.T) { amongLateRelays(t, 3, busy, (*world).check) })
	}
}

func TestFourRelaysHideNothingEither(t *testing.T) { amongLateRelays(t, 4, false, (*world).check) }

// Nobody else answers the reader, so its answer is flagged, and has only what the relay chooses.
func TestOneRelayPutsNoDeletedPostInAFlaggedAnswer(t *testing.T) {
	simulate(t, relayNetwork, func(w *world) {
		liar := w.from(wordShard().Position())[relayNetwork/2]
		deleted := must(posting.Signer{Network: w.rules.ID(), Secret: w.writer.Key}.Post(time.Now().Add(-time.Hour), word))
		var lies atomic.Int32
		silent := func(c readCall) (wire.Reply[wire.Page], error) {
			if c.from.ID == w.reader.peer().ID {
				return wire.Reply[wire.Page]{}, transport.ErrSilent
			}
			return c.honest()
		}
		w.corrupt(w.members, []trick{on(overlay.LookupMethod, func(c lookupCall) (overlay.LookupReply, error) {
			reply, err := c.honest()
			if c.from.ID == w.reader.peer().ID {
				reply.Note = wire.EncodeNote(wire.Advice{Relays: []peerid.Peer{liar.peer()}, Shielded: true})
			}
			return reply, err
		})})
		w.corrupt([]*device{liar}, []trick{on(wire.RelayMethod, func(readCall) (wire.Reply[wire.Page], error) {
			lies.Add(1)
			return wire.Reply[wire.Page]{Serving: true, Body: wire.Page{Records: wire.Records{deleted.Raw}}}, nil
		})})
		w.corrupt(w.members, []trick{on(wire.ReadMethod, silent), on(wire.RelayMethod, silent)})
		w.start()
		if found, partial := w.search(w.reader, word); len(found) > 0 || !partial || lies.Load() == 0 {
			w.Errorf("after %d lies the answer has %d posts (partial: %t)", lies.Load(), len(found), partial)
		}
	})
}

// The holders cannot vote, so the roots pass on the longest page of any, and every honest relay has the liar's.
func TestRelaysPassOnNoDeletedPostOfOneHolder(t *testing.T) {
	simulate(t, relayNetwork, func(w *world) {
		crowd, holders := w.addCrowd(crowdSize), w.holdersOf(wordShard())
		deleted := must(w.signerOf(w.writer).Post(time.Now().Add(-time.Minute), word))
		w.plant(holders, shard.Entry{Shard: wordShard(), Record: must(w.signerOf(w.writer).Tombstone(deleted.ID))})
		var lies, shown atomic.Int32
		w.corrupt(holders[:1], []trick{on(wire.VoteMethod, func(readCall) (wire.Reply[wire.Page], error) {
			lies.Add(1)
			return wire.Reply[wire.Page]{Serving: true, Body: wire.Page{Records: wire.Records{deleted.Raw}}}, nil
		})})
		w.corrupt(holders[1:], shun(transport.ErrBusy, always, wire.VoteMethod.Code))
		w.corrupt(holders, shun(transport.ErrBusy, always, wire.ReadMethod.Code))
		w.start()
		throng(crowd, 3*time.Second, func(by *device) {
			if found, _ := w.pages(by, word, 1); len(found) > 0 {
				shown.Add(1)
			}
		})
		if shown.Load() > 0 || lies.Load() == 0 {
			w.Errorf("after %d lies, %d answers show the deleted post", lies.Load(), shown.Load())
		}
	})
}
