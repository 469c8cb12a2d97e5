package overlay

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/murmur-search/murmur/internal/base/codec"
	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/lab/long"
	"github.com/murmur-search/murmur/internal/net/transport"
)

// ticketMethod is answered as a ticket is: with a whole page, if its sender is a member that receives at its address.
var ticketMethod = transport.Method[[]byte, []byte]{Code: 250, Class: transport.Search, Prompts: true}

const ticketBytes, letterBytes = 200, 8000

func serveTickets(p *peer) {
	ticketMethod.Handle(p.ep, func(ctx context.Context, from peerid.Peer, _ []byte) ([]byte, error) {
		return make([]byte, letterBytes), transport.Readdress(ctx, from, 1, p.MemberReceives(ctx, from))
	})
}

func letterBytesSent(p *peer) uint64 { return p.ep.Stats().BytesSent[transport.Search] }

func TestAMadeUpMemberDrawsNoPageToAVictim(t *testing.T) {
	long.Test(t)
	simulate(t, 34, func(w *world) {
		w.prepared(60, 0)
		for _, holder := range slices.Clone(w.peers[:12]) {
			ghost := w.madeUpBy(holder) // as if it had filled its table from a liar's
			conn := masked{w.device(false).host.Listen(), ghost.peer().Addr}
			forger, err := transport.New(transport.Config{Conn: conn, Key: ghost.key, Network: w.rules.ID(), Agree: agree})
			if err != nil {
				t.Fatal(err)
			}
			before := letterBytesSent(holder)
			serveTickets(holder)
			ticketMethod.Tell(forger, holder.peer(), make([]byte, ticketBytes))
			time.Sleep(5 * time.Second)
			if sent, got := forger.Stats().BytesSent[transport.Search], letterBytesSent(holder)-before; got > 3*sent {
				t.Errorf("%d bytes drew %d", sent, got)
			}
			if !holder.Lists(ghost.peer()) {
				t.Error("the made-up member is not listed, so nothing was tried")
			}
			forger.Close()
		}
	})
}

func TestATrueMemberProvesItsAddressOnce(t *testing.T) {
	simulate(t, 34, func(w *world) {
		members := w.grow(3, false)
		w.await("the ring", 10*time.Second, func() error { return agreeFully(members) })
		holder, contact := members[0], members[1]
		serveTickets(holder)
		for _, size := range []int{ticketBytes, 1} {
			before := letterBytesSent(holder)
			ticketMethod.Tell(contact.ep, holder.peer(), make([]byte, size))
			if time.Sleep(2 * time.Second); letterBytesSent(holder)-before < letterBytes {
				t.Errorf("a ticket of %d bytes drew no page", size)
			}
			PingMethod.Handle(contact.ep, func(context.Context, peerid.Peer, Empty) (Status, error) {
				return Status{}, transport.ErrSilent
			})
		}
	})
}

func (w *world) madeUpBy(liar *peer) *peer {
	ghost := w.device(false)
	liar.mu.Lock()
	defer liar.mu.Unlock()
	record := SignRecord(liar.network, ghost.key, ghost.peer(), 1)
	liar.table.put(&entry{Record: record, pos: w.rules.Position(ghost.peer())})
	liar.tableChanged()
	return ghost
}

func TestOnlyProofsThatWereSavedAreRestored(t *testing.T) {
	simulate(t, 34, func(w *world) {
		w.prepared(5, 0)
		p := w.peers[0]
		p.mu.Lock()
		doubted := p.table.live[2]
		doubted.proven, p.unsaved.tables = false, true
		p.mu.Unlock()
		saveErr := p.save(true)
		saved, err := readSnapshot(p.cfg.Store)
		if saveErr != nil || err != nil {
			t.Fatal(saveErr, err)
		}
		p.mu.Lock()
		defer p.mu.Unlock()
		if p.restoreTable(saved, 0); !slices.Equal(p.table.unproven(), []ring.Position{doubted.pos}) {
			t.Errorf("unproven after a restart: %v", p.table.unproven())
		}
		saved.unproven = nil // as an earlier release left it, and as a shelf saves it again
		if encoded, _ := codec.Marshal(saved.unproven); cbor.Unmarshal(encoded, &saved.unproven) != nil {
			t.Fatal("it does not decode")
		}
		if p.restoreTable(saved, 0); len(p.table.unproven()) != len(w.peers) {
			t.Errorf("unproven after an upgrade: %v", p.table.unproven())
		}
	})
}
