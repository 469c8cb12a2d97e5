package hostile

import (
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/dht/lease"
	"github.com/murmur-search/murmur/internal/dht/overlay"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

func TestOneReplicaCannotKeepAPostPendingBySayingThatItIsHeld(t *testing.T) {
	simulate(t, 16, func(w *world) {
		w.rules.Period = time.Minute
		var stalling atomic.Bool
		var post atomic.Pointer[[]byte]
		stalling.Store(true)
		w.corrupt(w.replicas(wordShard()), []trick{on(wire.WriteMethod, func(c writeCall) (wire.Reply[wire.Written], error) {
			post.Store(&c.request.Body.Record)
			if stalling.Load() && c.request.Body.Shard == wordShard() {
				return wire.Reply[wire.Written]{}, transport.ErrSilent
			}
			return c.honest()
		}), on(wire.OfferMethod, func(c offerCall) (wire.Reply[wire.Written], error) {
			if stalling.Load() && c.request.Body.Shard == wordShard() { // some have the post from its author's shard
				return wire.Reply[wire.Written]{}, transport.ErrSilent
			}
			return c.honest()
		})})
		w.corrupt(w.replicas(shard.Author(w.writer.author(), shard.Posts))[:1], []trick{on(wire.AdmitMethod, func(c admitCall) (wire.Reply[wire.Ruling], error) {
			if raw := post.Load(); raw != nil {
				return wire.Reply[wire.Ruling]{Serving: true, Body: wire.Ruling{Verdict: wire.Held, Other: *raw}}, nil
			}
			return c.honest()
		})})
		w.startWithoutAppeals()
		stalled, err := w.writer.Publish(w.ctx, api.Draft{Text: word})
		if err != nil || stalled.State != api.Pending {
			w.Fatalf("a stalled post is %q: %v", stalled.State, err)
		}
		time.Sleep(time.Minute + wire.AdmissionGrace + due)
		if must(w.writer.Receipt(w.ctx, stalled.ID)).State != api.Pending {
			w.Fatal("the stall has not outlasted the admission")
		}
		stalling.Store(false)
		time.Sleep(5 * time.Minute)
		if receipt, err := w.writer.Receipt(w.ctx, stalled.ID); err != nil || receipt.State != api.Saved {
			w.Fatalf("the post is %q 5 minutes after the stall: %v", receipt.State, err)
		}
	})
}

func TestAReplicaAtTwoAddressesHoldsNoWriteUp(t *testing.T) {
	simulate(t, 160, func(w *world) {
		w.rules.Sparse = true
		var five lease.Set
		for _, d := range w.replicas(wordShard()) {
			five = append(five, d.peer())
		}
		five[0].Addr = netip.AddrPortFrom(five[0].Addr.Addr(), 7001)
		w.corrupt(w.replicas(wordShard())[:1], []trick{on(wire.WriteMethod, func(writeCall) (wire.Reply[wire.Written], error) {
			return wire.Reply[wire.Written]{Serving: true, Set: five, Body: wire.Written{Outcome: wire.Wanted}}, nil
		})})
		w.start()
		w.publish(10)
	})
}

func TestTwoContactsCannotInventAnOutline(t *testing.T) {
	simulate(t, 16, func(w *world) {
		var lying atomic.Bool
		liars := w.from(wordShard().Position())[9:11]
		w.corrupt(liars, []trick{on(overlay.LookupMethod, func(c lookupCall) (overlay.LookupReply, error) {
			reply, err := c.honest()
			if lying.Load() {
				reply.Note = wire.EncodeNote(wire.Advice{Crowded: true, Crowd: 1000, Lanes: []shard.Handover{lanesNow()}, Outline: &wire.Outline{}})
			}
			return reply, err
		})})
		w.start()
		saved := w.publish(3)
		time.Sleep(due)
		lying.Store(true)
		for _, q := range []string{word, word + " since:1990-01-01", word + " from:" + w.writer.author().String()} {
			gaps := 0
			for range 20 {
				if found, partial := w.search(w.reader, q); !partial && len(found) != len(saved) {
					gaps++
				}
				time.Sleep(time.Second)
			}
			if gaps > 0 {
				w.Errorf("%.30s: %d silent gaps in 20", q, gaps)
			}
		}
	})
}

// startWithoutAppeals is start, for a test whose stall no neighbour may end.
func (w *world) startWithoutAppeals() {
	w.corrupt(w.members, []trick{on(wire.AppealMethod, func(summonsCall) (wire.Return, error) {
		return wire.Return{}, transport.ErrBusy
	})})
	w.start()
}
