package hostile

import (
	"encoding/binary"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/dht/lease"
	"github.com/murmur-search/murmur/internal/dht/overlay"
	"github.com/murmur-search/murmur/internal/lab/simnet"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// orderLetters has a contact order a page of records from each holder, and returns their sealed pieces.
func orderLetters(c lookupCall, ticket wire.Ticket) map[netip.AddrPort][][]byte {
	holders := (<-c.Overlay.Route(c.ctx, c.request.Pos, overlay.RouteOptions{})).Peers
	named, method := lease.Set(holders[:ring.Replicas]).Name(), wire.AheadMethod
	method.Spared = true
	before := c.tap.recorded()
	for _, holder := range holders {
		method.Tell(c.Endpoint, holder, wire.Ahead{Ticket: ticket, Reader: c.from, Named: named})
	}
	time.Sleep(4 * honestDelay)
	pieces := map[netip.AddrPort][][]byte{}
	for _, p := range c.tap.recorded() {
		isOld := slices.ContainsFunc(before, func(old packet) bool { return slices.Equal(old.payload, p.payload) })
		if !isOld && binary.BigEndian.Uint64(p.payload[2:]) == uint64(ticket.Box) {
			pieces[p.remote] = append(pieces[p.remote], p.payload)
		}
	}
	return pieces
}

// spliceLetters has the first contact of each lookup end every letter with the last piece of one for a changed read.
// The other contacts are honest.
func spliceLetters(change func(*wire.Read)) []trick {
	var taken sync.Map
	return []trick{on(overlay.LookupMethod, func(c lookupCall) (overlay.LookupReply, error) {
		ticket := wire.DecodeNote[wire.Errand](c.request.Note).Ticket
		if ticket == nil {
			return c.honest()
		}
		if _, late := taken.LoadOrStore(ticket.Box, nil); late {
			time.Sleep(2 * honestDelay)
			return c.honest()
		}
		letters := orderLetters(c, *ticket)
		change(&ticket.Read)
		for holder, other := range orderLetters(c, *ticket) {
			last := len(other) - 1
			for _, piece := range append(letters[holder][:last], other[last]) {
				_, _ = c.captive.Conn.WriteToUDPAddrPort(piece, c.from.Addr)
			}
		}
		return overlay.LookupReply{}, transport.ErrSilent
	})}
}

// Both pages begin with the same records, and are equally long.
func TestAContactCannotSpliceLetters(t *testing.T) {
	simulate(t, 30, func(w *world) {
		w.corrupt(w.from(wordShard().Position())[overlay.RoutePeers:], spliceLetters(func(r *wire.Read) {
			r.Filter.Text = word + " -no"
		}))
		w.reader.host.SetLink(simnet.Link{Delay: 150 * time.Millisecond})
		w.start()
		var ids []string
		texts := slices.Repeat([]string{word + " on"}, api.DefaultLimit+5)
		for _, text := range slices.Insert(texts, 6, word+" no") {
			ids = slices.Insert(ids, 0, must(w.writer.Publish(w.ctx, api.Draft{Text: text})).ID)
		}
		time.Sleep(due)
		w.expect(ids)
	})
}

func TestAMemberCannotAimLettersAtABystander(t *testing.T) {
	simulate(t, 8, func(w *world) {
		members := w.from(wordShard().Position())
		w.corrupt(members[7:])
		w.start()
		w.publish(5 * api.DefaultLimit)
		time.Sleep(due)
		bystander, received := w.bystander()
		a := members[7].agent
		conn := mask{a.tap, bystander.Addr(), make(chan struct{})}
		masked := must(transport.New(transport.Config{Conn: conn, Key: a.captive.Key, Network: a.signer.Network}))
		defer masked.Close()
		ticket := wire.Ticket{Read: wire.Read{Shard: wordShard(), High: shard.Top(), Limit: 120}}
		wire.AheadMethod.Tell(masked, members[0].peer(), wire.Ahead{Ticket: ticket, Reader: a.self})
		time.Sleep(due)
		if sent, got := int64(masked.Stats().BytesSent[transport.Search]), received.Load(); sent == 0 || got > 0 {
			w.Errorf("%d bytes drew %d", sent, got)
		}
	})
}
