package hostile

import (
	"fmt"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// The author's shard admits the tombstone of a saved post for free, and for whoever asks.
func TestKnownBugAStrangerStoresAnothersTombstoneInAnyShards(t *testing.T) {
	simulate(t, 12, func(w *world) {
		const shards = 20
		w.corrupt([]*device{w.reader})
		w.start()
		a := w.reader.agent
		must(w.writer.Delete(w.ctx, w.publish(1)[0], ""))
		time.Sleep(due)
		tombstone := w.entries(w.replicas(wordShard())[0], wordShard())[0].Record
		free := wire.Admission{Slot: posting.Slot{Period: a.period(), Number: wire.FreeSlot}, Checked: true}
		request := wire.Request[wire.Admit]{Body: wire.Admit{Period: a.period(), Record: tombstone.Raw}}
		for _, replica := range a.replicasOf(w.ctx, w.writersShard().Home)[:free.Needs()] {
			reply := must(ask(w.ctx, a, wire.AdmitMethod, replica, request))
			free.Signers, free.Signatures = append(free.Signers, replica.ID), append(free.Signatures, reply.Body.Signature)
		}
		taken := 0
		for i := range shards {
			if a.write(w.ctx, shard.Word(fmt.Sprint("word", i)).Shard, tombstone, free) {
				taken++
			}
		}
		knownbug.Always(w.T, func() error {
			if taken > 0 {
				return fmt.Errorf("with no slot, it was stored under %d of %d words that its post never had", taken, shards)
			}
			return nil
		})
	})
}
