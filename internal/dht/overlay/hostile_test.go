package overlay

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/dht/standing"
	"github.com/murmur-search/murmur/internal/lab/long"
	"github.com/murmur-search/murmur/internal/lab/simnet"
	"github.com/murmur-search/murmur/internal/net/transport"
)

// tellAll sends facts from p to every other peer.
func (p *peer) tellAll(facts ...Fact) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, other := range p.w.peers {
		p.tell(other.peer(), facts)
	}
}

func (p *peer) record() Record {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.own.record
}

func (w *world) votes(against *peer, voters ...*peer) Fact {
	f := Fact{Record: against.record(), Evicted: true}
	for _, v := range voters {
		f.Votes = append(f.Votes, SignVote(w.rules.ID(), v.key, f.Record))
	}
	return f
}

func TestTooFewVotesEvictNobody(t *testing.T) {
	simulate(t, 31, func(w *world) {
		w.prepared(10, 2)
		holdBack(w.peers)
		victim, a, b, outsiders := w.peers[0], w.peers[1], w.peers[2], w.peers[10:]
		for _, f := range []Fact{w.votes(victim, a, a, a), w.votes(victim, a, b, outsiders[0]), w.votes(victim, outsiders...)} {
			a.mu.Lock()
			for _, p := range w.peers[1:10] {
				a.tell(p.peer(), []Fact{f})
			}
			a.mu.Unlock()
		}
		w.hold("the victim stays", 10*time.Second, func() error { return agreeFully(w.peers[:10]) })
	})
}

func TestFalseEvictionIsRefuted(t *testing.T) {
	simulate(t, 32, func(w *world) {
		w.prepared(10, 0)
		holdBack(w.peers)
		time.Sleep(troubleMemory + time.Second)
		victim := w.peers[0]
		before := victim.record().Incarnation
		w.peers[1].tellAll(w.votes(victim, w.peers[1:4]...))
		time.Sleep(time.Second)
		if err := agreeFully(w.peers); err != nil || victim.record().Incarnation <= before {
			t.Errorf("not refuted within a second: %v", err)
		}
	})
}

func TestFalseAccusersAreAnsweredOnce(t *testing.T) {
	simulate(t, 36, func(w *world) {
		w.prepared(12, 0)
		holdBack(w.peers)
		time.Sleep(troubleMemory + time.Second)
		victim, liars := w.peers[0], w.peers[1:4]
		records := map[uint64]bool{}
		for range 10 {
			liars[0].tellAll(w.votes(victim, liars...))
			time.Sleep(roundTime)
			records[victim.record().Incarnation] = true
		}
		if err := agreeFully(w.peers); err != nil || len(records) > 1 {
			t.Errorf("the victim has signed %d records: %v", len(records), err)
		}

		// Their votes do not evict it in a stall, nor stand in the way of honest ones.
		victim.host.SetState(simnet.Frozen)
		for range 3 {
			liars[0].tellAll(w.votes(victim, liars...))
			w.hold("the stalled victim stays", 2*time.Second, func() error {
				if slices.ContainsFunc(w.peers[4:], func(p *peer) bool { return !p.Lists(victim.peer()) }) {
					return errors.New("an honest member has evicted it")
				}
				return nil
			})
		}
		w.await("its eviction", silenceLimit+time.Second, func() error { return agreeFully(w.peers[1:]) })
	})
}

func TestDeadAndForgedRecordsStayOut(t *testing.T) {
	simulate(t, 33, func(w *world) {
		w.prepared(10, 0)
		members := slices.Clone(w.peers)
		dead := w.device(false)
		members[0].tellAll(Fact{Record: SignRecord(w.rules.ID(), dead.key, dead.peer(), 5)})
		forged := members[2].record()
		forged.Incarnation++
		forged.Peer.Addr = members[1].host.Addr()
		members[1].tellAll(Fact{Record: forged})
		w.hold("the views stay true", 20*time.Second, func() error { return errors.Join(agreeFully(members), stand(members, standing.Whole)) })
		if !members[3].Distrusted(members[1].id) || members[3].Distrusted(members[0].id) {
			t.Error("only the forger should be distrusted")
		}
	})
}

func TestEntriesThatOthersLackAreDropped(t *testing.T) {
	long.Test(t)
	simulate(t, 34, func(w *world) {
		w.prepared(60, 0)
		members, p := slices.Clone(w.peers), w.peers[0]
		p.mu.Lock()
		for range 12 { // some near and some far
			ghost := w.device(false)
			p.table.put(&entry{Record: SignRecord(p.network, ghost.key, ghost.peer(), 1), pos: w.rules.Position(ghost.peer())})
		}
		p.tableChanged()
		p.mu.Unlock()
		w.await("the ghosts to go", 3*time.Minute, func() error { return agreeFully(members) })
	})
}

func decodeInto[Req, Rep any](data []byte, from peerid.Peer, serve func(peerid.Peer, Req) (Rep, error)) {
	var req Req
	if cbor.Unmarshal(data, &req) == nil {
		_, _ = serve(from, req) // refusing is fine
	}
}

func decodeIntoPrompting[Req, Rep any](data []byte, from peerid.Peer, serve func(context.Context, peerid.Peer, Req) (Rep, error)) {
	decodeInto(data, from, func(from peerid.Peer, req Req) (Rep, error) { return serve(context.Background(), from, req) })
}

// FuzzMessages feeds one member arbitrary requests, and arbitrary replies to its own.
func FuzzMessages(f *testing.F) {
	span := Span{Parts: 3, Salt: 1}
	fact := Fact{Record: Record{Peer: peerid.Peer{Addr: publicAddr(1, 1)}}, Votes: []Vote{{}}}
	for _, seed := range []any{
		Greet{}, Lookup{Note: []byte{1}}, Vouch{Only: []peerid.Tag{1}}, Digest{Span: span}, Tell{Facts: []Fact{fact}},
		Exchange{Span: span, Wanted: 7, Have: []uint32{1}, Limit: 9, Facts: []Fact{fact}}, Reach{}, Knock{},
		Status{Member: true, Standing: 9}, DigestReply{Sums: []uint16{1}}, ExchangeReply{Facts: []Fact{fact}, More: true},
		LookupReply{Covers: true, Peers: []peerid.Peer{fact.Record.Peer}}, ReachReply{FailedDisguised: true},
	} {
		data, err := cbor.Marshal(seed)
		if err != nil {
			f.Fatal(err)
		}
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		simulate(t, 35, func(w *world) {
			w.quiet = true
			w.prepared(3, 0)
			o, liar := w.peers[0], w.peers[1]
			from := liar.peer()
			decodeIntoPrompting(data, from, o.serveGreet)
			decodeInto(data, from, func(from peerid.Peer, req Lookup) (LookupReply, error) {
				return o.serveLookup(o.ctx, from, req)
			})
			decodeInto(data, from, o.serveVouch)
			decodeIntoPrompting(data, from, o.serveDigest)
			decodeIntoPrompting(data, from, o.serveExchange)
			decodeIntoPrompting(data, from, o.serveTell)
			decodeIntoPrompting(data, from, o.knocker.serveReach)
			decodeIntoPrompting(data, from, o.knocker.serveDialBack)
			decodeInto(data, from, o.serveKnock)
			decodeInto(data, from, o.turns.serve)
			for code := PingMethod.Code; code <= TurnMethod.Code; code++ {
				transport.Method[cbor.RawMessage, cbor.RawMessage]{Code: code}.Handle(liar.endpoint,
					func(context.Context, peerid.Peer, cbor.RawMessage) (cbor.RawMessage, error) { return data, nil })
			}
			o.SyncWith(from)
			o.routes(1, RouteOptions{Paths: 2})
			time.Sleep(2 * roundTime)
			if !slices.ContainsFunc(o.View().Members, func(m *Member) bool { return m.Peer == w.peers[2].peer() }) {
				t.Error("an honest member was lost")
			}
		})
	})
}
