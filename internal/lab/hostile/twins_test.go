package hostile

import (
	"fmt"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/dht/jury"
	"github.com/murmur-search/murmur/internal/dht/lease"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// twins are two keys of the writer's whose claims lie in one shard. Finding them took 76 million draws.
type twins struct {
	*world
	first, second posting.Signer
	gate          lease.Set
}

func (w *world) startWithTwins() twins {
	w.corrupt([]*device{w.writer})
	w.start()
	t := twins{world: w}
	t.first, t.second = twinKeys(w.rules.ID())
	claims := shard.Author(t.first.Key(), shard.Claims)
	if claims != shard.Author(t.second.Key(), shard.Claims) {
		w.Fatal("the keys do not share a shard")
	}
	for _, d := range w.replicas(claims) {
		t.gate = append(t.gate, d.peer())
	}
	return t
}

// claim is one on the period's first slot.
func (t twins) claim(by posting.Signer, record byte) *posting.Record {
	return must(by.Claim(posting.Slot{Period: t.writer.agent.period()}, posting.Sum{record}))
}

func (t twins) request(claim *posting.Record) wire.Request[wire.Admit] {
	admit := wire.Admit{Period: claim.ID.Order(), Claim: claim.Raw}
	return wire.Request[wire.Admit]{Named: t.gate.Name(), Body: admit}
}

func (t twins) signatures(claim *posting.Record, at lease.Set) (n int) {
	for _, replica := range at {
		if must(ask(t.ctx, t.writer.agent, wire.AdmitMethod, replica, t.request(claim))).Body.Verdict == wire.Signed {
			n++
		}
	}
	return n
}

func TestTwinKeysHaveNoReplicaBanned(t *testing.T) {
	for _, record := range []byte{1, 2} {
		t.Run(fmt.Sprint("for the same record: ", record == 1), func(t *testing.T) {
			simulate(t, 12, func(w *world) {
				twins := w.startWithTwins()
				second := twins.claim(twins.second, record)
				twins.signatures(twins.claim(twins.first, 1), twins.gate[:3])
				twins.signatures(second, twins.gate[3:])
				request := must(cbor.Marshal(twins.request(second)))
				for _, replica := range twins.gate[:3] {
					appeal := wire.Summons{Replica: replica, Code: wire.AdmitMethod.Code, Request: request, Nonce: 1}
					w.misbehaving.Go(func() { _, _ = ask(w.ctx, w.writer.agent, wire.AppealMethod, twins.gate[4], appeal) })
				}
				time.Sleep(jury.TrialTime + due)
				for _, d := range w.members {
					if !d.Client().Overlay.IsMember() {
						w.Errorf("the honest replica %v has lost its place", d.peer())
					}
				}
			})
		})
	}
}

// A claim's key in the store names its slot and its record, but not its author.
func TestATwinKeyCannotFreeAnothersSlot(t *testing.T) {
	for _, twinIsFirst := range []bool{true, false} {
		t.Run(fmt.Sprint("the twin is first: ", twinIsFirst), func(t *testing.T) {
			simulate(t, 8, func(w *world) {
				twins := w.startWithTwins()
				author, twin := twins.first, twins.second
				if twins.claim(author, 1).Supersedes(twins.claim(twin, 1)) {
					author, twin = twin, author
				}
				if twinIsFirst {
					twins.signatures(twins.claim(twin, 1), twins.gate)
				}
				once := twins.signatures(twins.claim(author, 1), twins.gate[:4])
				twins.signatures(twins.claim(twin, 1), twins.gate[4:])
				time.Sleep(due)
				if twice := twins.signatures(twins.claim(author, 2), twins.gate[:4]); once+twice != 4 {
					w.Errorf("of four replicas, %d signed a slot for one record and %d for another", once, twice)
				}
			})
		})
	}
}
