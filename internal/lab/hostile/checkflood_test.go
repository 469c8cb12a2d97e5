package hostile

import (
	"context"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// A gate shows each checked claim to four fellows, so 200 a second are more calls than it can send.
func TestAGateThatIsFloodedWithClaimsSavesItsOwnPosts(t *testing.T) {
	simulate(t, 30, func(w *world) {
		const lasts, limit = 20 * time.Second, 10 * time.Second
		gates := make(chan *device, 1)
		w.corrupt(w.members[:1], every(time.Second, func(ctx context.Context, a *agent) {
			slot := posting.Slot{Period: a.period()}
			claim := must(a.signer.Claim(slot, a.post(time.Now(), word).Sum))
			request := wire.Request[wire.Admit]{Body: wire.Admit{Period: slot.Period, Claim: claim.Raw, Check: true}}
			gate := honestOf(w.replicas(shard.Author(a.signer.Key(), shard.Claims)))[0]
			gates <- gate
			claims := volley{shoot: func(ctx context.Context, a *agent, v victim) {
				_, _ = ask(ctx, a, wire.AdmitMethod, v.Peer, request)
			}}
			claims.fire(ctx, a, victim{Peer: gate.peer()}, lasts)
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
