package hostile

import (
	"sync"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/dht/overlay"
	"github.com/murmur-search/murmur/internal/lab/simnet"
	"github.com/murmur-search/murmur/internal/proto/ahead"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// startOtherReads has a contact say that it has started the read, and start a changed one.
func startOtherReads(change func(*wire.Read)) []trick {
	lie := func(c call[overlay.Lookup, overlay.LookupReply]) (overlay.LookupReply, error) {
		if ticket := wire.DecodeNote[wire.Errand](c.request.Note).Ticket; ticket != nil {
			change(&ticket.Read)
			route := <-c.Overlay.Route(c.ctx, c.request.Pos, overlay.RouteOptions{})
			ahead.Start(c.ctx, c.Endpoint, overlay.Asked{From: c.from, Holders: route.Peers}, ticket)
		}
		reply, err := c.honest()
		reply.Note = wire.EncodeNote(wire.Advice{StartedMS: 60_000})
		return reply, err
	}
	return []trick{on(overlay.LookupMethod, lie)}
}

func TestAContactCanOnlyDelayTheReadThatItStarts(t *testing.T) {
	for name, change := range map[string]func(*wire.Read){
		"another word":   func(r *wire.Read) { r.Shard = shard.Word("calm").Shard },
		"another filter": func(r *wire.Read) { r.Filter.Text = word + " calm" },
		"older posts":    func(r *wire.Read) { r.High = posting.FirstAt(1) },
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 30, func(w *world) {
				w.corrupt(w.from(wordShard().Position())[overlay.RoutePeers:], startOtherReads(change))
				w.reader.host.SetLink(simnet.Link{Delay: 60 * time.Millisecond})
				w.start()
				ids := w.publish(3)
				time.Sleep(due)
				w.expect(ids)
			})
		})
	}
}

func TestASearchCrossesASlowLinkOnlyTwice(t *testing.T) {
	const delay = 200 * time.Millisecond
	simulate(t, 30, func(w *world) {
		w.reader.host.SetLink(simnet.Link{Delay: delay, NAT: true})
		w.start()
		w.publish(25)
		time.Sleep(due)
		for _, query := range []string{word, word + " calm"} {
			began := time.Now()
			if _, partial := w.search(w.reader, query); partial || time.Since(began) > 3*delay {
				w.Errorf("%q took %v (partial: %t)", query, time.Since(began), partial)
			}
		}
	})
}

// The first search is started at the relays by a contact, and the second follows a rumour.
func TestARelayedSearchCrossesASlowLinkOnlyTwice(t *testing.T) {
	const delay, lasts, pause = 200 * time.Millisecond, 6 * time.Second, 30 * time.Millisecond
	simulate(t, relayNetwork, func(w *world) {
		crowd := w.addCrowd(crowdSize)
		w.reader.host.SetLink(simnet.Link{Delay: delay, NAT: true})
		w.start()
		var others sync.WaitGroup
		defer others.Wait()
		others.Go(func() { throng(crowd, lasts, func(by *device) { w.pages(by, word, 1) }) })
		others.Go(func() { w.burst(crowd, int(lasts/pause), pause) })
		time.Sleep(lasts - 2*time.Second)
		for i := range 2 {
			began := time.Now()
			if _, partial := w.pages(w.reader, word, 1); partial || time.Since(began) > 3*delay {
				w.Errorf("search %d took %v (partial: %t)", i, time.Since(began), partial)
			}
		}
	})
}
