package hostile

import (
	"crypto/ed25519"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// The author's device has shown the replica its tombstone, to have it admitted, and has then gone to sleep.
func TestAReplicaCannotExcuseItsFellowsFromADelete(t *testing.T) {
	simulate(t, 12, func(w *world) {
		home := shard.Author(w.writer.author(), shard.Posts)
		liar := w.replicas(home)[0]
		w.corrupt([]*device{liar, w.writer})
		w.start()
		saved := w.publish(2)
		time.Sleep(due)
		a, post := liar.agent, w.entries(liar, home)[1].Record
		tombstone := must(w.writer.agent.signer.Tombstone(post.ID))
		cleared := wire.Cleared{Winner: tombstone.Sum, Losers: []posting.Sum{post.Sum}, ID: post.ID}
		cleared.Signature = ed25519.Sign(liar.Key, cleared.Message(w.rules.ID()))
		write := wire.Request[wire.Write]{Body: wire.Write{Shard: home, Record: tombstone.Raw}}
		for _, fellow := range w.from(home.Position())[:7] {
			must(ask(w.ctx, a, wire.WriteMethod, fellow.peer(), write))
			must(ask(w.ctx, a, wire.ClearedMethod, fellow.peer(), cleared))
		}
		time.Sleep(3 * due)
		w.expect(saved[1:])
	})
}
