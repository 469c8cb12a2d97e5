package hostile

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/dht/overlay"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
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
		began := time.Now()
		text := "ferries run again from noon and the harbour wall has held"
		receipt := must(gate.Publish(w.ctx, api.Draft{Text: text}))
		for ; receipt.State != api.Saved; receipt = must(gate.Receipt(w.ctx, receipt.ID)) {
			if time.Sleep(100 * time.Millisecond); time.Since(began) > limit {
				w.Fatalf("the post waits for %+v", receipt.Obstacles)
			}
		}
		w.Logf("it was saved after %v", time.Since(began))
	})
}

// A check that is not answered in time finds no rival. Without the flood, this ploy gains nothing.
func TestKnownBugTwoMembersOfAFloodedGateLiftTheRate(t *testing.T) {
	knownbug.InOneOf(t, 5, func(t *testing.T) (bug error) {
		simulate(t, 16, func(w *world) {
			a := w.startCheat(2)
			members := w.from(a.gatePosition())
			ctx, stop := context.WithCancel(w.ctx)
			var floods sync.WaitGroup
			defer floods.Wait()
			defer stop()
			for i, replica := range honestOf(members[:ring.Replicas]) {
				accomplice := members[overlay.RoutePeers+2+i].agent
				flooder := must(accomplice.underNewIdentity(ctx))
				for w.from(flooder.gatePosition())[0] != members[0] {
					flooder = must(accomplice.underNewIdentity(ctx))
				}
				floods.Go(func() { checkedClaims(flooder).fire(ctx, flooder, victim{Peer: replica.peer()}, 6*time.Second) })
			}
			time.Sleep(4 * time.Second)
			bug = beatsTheRate(dividing("divided replicas that check", true).try(w.ctx, a, 3*rate))
		})
		return bug
	})
}
