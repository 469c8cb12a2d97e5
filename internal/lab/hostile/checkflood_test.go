package hostile

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/lab/simnet"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// checkedClaims repeats one claim. A gate shows each to four fellows, so 200 a second are more calls than it can send.
func checkedClaims(a *agent) volley {
	slot := posting.Slot{Period: a.period()}
	claim := must(a.signer.Claim(slot, a.post(time.Now(), word).Sum))
	request := wire.Request[wire.Admit]{Body: wire.Admit{Period: slot.Period, Claim: claim.Raw, Check: true}}
	return volley{shoot: func(ctx context.Context, a *agent, v victim) {
		_, _ = ask(ctx, a, wire.AdmitMethod, v.Peer, request)
	}}
}

func TestAGateThatIsFloodedWithClaimsSavesItsOwnPosts(t *testing.T) {
	simulate(t, 30, func(w *world) {
		const lasts, limit = 20 * time.Second, 10 * time.Second
		gates := make(chan *device, 1)
		w.corrupt(w.members[:1], every(time.Second, func(ctx context.Context, a *agent) {
			gate := honestOf(w.replicas(shard.Author(a.signer.Key(), shard.Claims)))[0]
			gates <- gate
			checkedClaims(a).fire(ctx, a, victim{Peer: gate.peer()}, lasts)
			<-ctx.Done()
		}))
		w.members[0].upload = 100_000_000
		w.start()
		gate := <-gates
		time.Sleep(5 * time.Second)
		w.publishUntil(gate, limit, func(r api.Receipt) bool { return r.State == api.Saved })
	})
}

// claimFlood is 200 checked claims a second at each honest replica of the writer's gate.
type claimFlood struct{ senders, timesEach int }

var claimFloods = []claimFlood{{1, 1}, {1, 3}, {1, 1200}, {30, 1}, {30, 1200}}

// prepare comes before the world's start.
func (f claimFlood) prepare(w *world) (begin func(lasts time.Duration) (stop func())) {
	var senders []*device
	for range ring.Quorum * f.senders {
		senders = append(senders, w.add(false))
	}
	w.corrupt(senders)
	return func(lasts time.Duration) func() {
		gate := w.from(w.writersGate().Home)[:ring.Replicas]
		ctx, cancel := context.WithCancel(w.ctx)
		var floods sync.WaitGroup
		for i, replica := range honestOf(gate) {
			own := senders[i*f.senders:][:f.senders]
			requests := f.requests(w, own[0].agent, gate[0], int(lasts/floodPause))
			var sent atomic.Int64
			flood := volley{shoot: func(ctx context.Context, _ *agent, v victim) {
				n := int(sent.Add(1))
				_, _ = ask(ctx, own[n%len(own)].agent, wire.AdmitMethod, v.Peer, requests[n%len(requests)])
			}}
			floods.Go(func() { flood.fire(ctx, own[0].agent, victim{Peer: replica.peer()}, lasts) })
		}
		return func() {
			cancel()
			floods.Wait()
		}
	}
}

func (f claimFlood) requests(w *world, a *agent, first *device, n int) (requests []wire.Request[wire.Admit]) {
	for len(requests) < n {
		flooder := must(a.underNewIdentity(w.ctx))
		for number := uint32(0); number < rate && w.from(flooder.gatePosition())[0] == first; number++ {
			slot := posting.Slot{Period: flooder.period(), Number: number}
			admit := wire.Admit{Period: slot.Period, Claim: must(flooder.signer.Claim(slot, posting.Sum{1})).Raw, Check: true}
			requests = append(requests, slices.Repeat([]wire.Request[wire.Admit]{{Body: admit}}, f.timesEach)...)
		}
	}
	return requests
}

// insisting repeats a ploy, since a busy gate keeps room for the claims that it has seen before.
func insisting(p ploy, times int) ploy {
	return ploy{p.name, func(ctx context.Context, a *agent, posts []*posting.Record) []wire.Admission {
		admissions := make([]wire.Admission, len(posts))
		for range times {
			for i, admission := range p.admit(ctx, a, posts) {
				if len(admission.Signers) == admission.Needs() {
					admissions[i] = admission
				}
			}
		}
		return admissions
	}}
}

// A check that is not answered in time finds no rival. Without the flood, this ploy gains nothing.
func TestTwoMembersOfAFloodedGateDoNotLiftTheRate(t *testing.T) {
	for _, f := range claimFloods {
		t.Run(fmt.Sprintf("%+v", f), func(t *testing.T) {
			simulate(t, 16, func(w *world) {
				begin := f.prepare(w)
				a := w.startCheat(2)
				defer begin(8 * time.Second)()
				time.Sleep(4 * time.Second)
				w.check(beatsTheRate(insisting(dividing("divided replicas that check", true), 3).try(w.ctx, a, 3*rate)))
			})
		})
	}
}

// Its writers need checks, for which the flood leaves little room. The post may still wait at its shards, since in so
// small a network those have the same replicas.
func TestAFloodedGateWithTwoSilentReplicasAdmitsAPost(t *testing.T) {
	for _, f := range claimFloods[:3] {
		t.Run(fmt.Sprintf("%+v", f), func(t *testing.T) {
			simulate(t, 16, func(w *world) {
				w.rules.Rate = rate
				w.corrupt(w.replicas(w.writersGate())[:2], keepSilent())
				begin := f.prepare(w)
				w.start()
				defer begin(15 * time.Second)()
				time.Sleep(4 * time.Second)
				w.publishUntil(w.writer, 10*time.Second, func(r api.Receipt) bool {
					return r.State == api.Saved || len(r.Obstacles) > 0 && r.Obstacles[0].At != api.AtGate
				})
			})
		})
	}
}

// At this upload a second's worth is less than one check's calls.
const leastUpload = 8000

func TestAGateWithTwoDeadReplicasAndASlowOneAdmitsAPost(t *testing.T) {
	simulate(t, 5, func(w *world) {
		gate := w.replicas(w.writersGate())
		gate[2].upload = leastUpload
		w.start()
		time.Sleep(time.Minute)
		for _, d := range gate[:2] {
			d.host.SetLink(simnet.Link{Loss: 1})
		}
		w.publishUntil(w.writer, 2*time.Minute, func(r api.Receipt) bool { return r.State == api.Saved })
	})
}

func TestAFloodedGateWithASlowReplicaHoldsTheRate(t *testing.T) {
	for _, f := range claimFloods {
		t.Run(fmt.Sprintf("%+v", f), func(t *testing.T) {
			simulate(t, 16, func(w *world) {
				begin := f.prepare(w)
				w.replicas(w.writersGate())[2].upload = leastUpload
				a := w.startCheat(2)
				defer begin(8 * time.Second)()
				time.Sleep(4 * time.Second)
				w.check(beatsTheRate(insisting(dividing("divided replicas that check", true), 3).try(w.ctx, a, 3*rate)))
			})
		})
	}
}

func (w *world) publishUntil(d *device, limit time.Duration, done func(api.Receipt) bool) {
	began := time.Now()
	receipt := must(d.Publish(w.ctx, api.Draft{Text: "ferries run again from noon and the harbour wall has held"}))
	for ; !done(receipt); receipt = must(d.Receipt(w.ctx, receipt.ID)) {
		if time.Sleep(100 * time.Millisecond); time.Since(began) > limit {
			w.Fatalf("the post waits for %+v", receipt.Obstacles)
		}
	}
	w.Logf("it took %v", time.Since(began))
}
