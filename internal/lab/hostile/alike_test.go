package hostile

import (
	"reflect"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// Each of these is an honest run that shows a peer the same bytes as an attack on the rate. A fix must pass both.

// Two replicas acknowledge and drop, so the others have only the third's word.
func TestTheOnlyCopyOfASavedPostIsWhatALiarCouldMake(t *testing.T) {
	simulate(t, 16, func(w *world) {
		replicas := w.replicas(wordShard())
		w.corrupt(replicas[:2], withholdPages(concealments()[0]), dropWrites(), falseSummaries())
		w.start()
		w.net.Cut(addresses(w.writer), addresses(replicas[3:]...))
		saved := w.publish(1)
		kept := w.entries(replicas[2], wordShard())[0]
		unadmitted := must(w.writersKey().Post(kept.Record.ID.Time(), word))
		made := shard.Entry{Shard: wordShard(), Record: unadmitted, Terms: shard.TermsOf(unadmitted)}
		if !reflect.DeepEqual(stocked(kept), stocked(made)) {
			w.Error("a replica has more of a saved post to show than its author's key alone can make")
		}
		w.check(w.writer.Close())
		time.Sleep(due)
		w.expectStored(saved)
	})
}

func TestAnAdmissionBesideTwoSilentReplicasIsWhatThreeLiarsCouldMake(t *testing.T) {
	simulate(t, 16, func(w *world) {
		gate := w.replicas(w.writersGate())
		w.corrupt(gate[ring.Quorum:], keepSilent())
		w.corrupt(append(gate[:ring.Quorum:ring.Quorum], w.writer))
		writes := make(chan wire.Write, 1)
		w.corrupt(w.replicas(wordShard()), []trick{on(wire.WriteMethod, func(c writeCall) (wire.Reply[wire.Written], error) {
			if write := c.request.Body; posting.KindOf(write.Record) == posting.Post {
				select {
				case writes <- write:
				default:
				}
			}
			return c.honest()
		})})
		w.start()
		w.publish(1)
		write := <-writes
		forged := wire.Admission{Slot: write.Pass.Slot, Checked: true}
		for _, tag := range write.Pass.Signers {
			for _, d := range gate[:ring.Quorum] {
				if peerid.TagOf(d.peer().ID) == tag {
					d.agent.countersign(&forged, must(posting.Parse(write.Record)))
				}
			}
		}
		if !reflect.DeepEqual(forged.Pass(), write.Pass) {
			w.Error("an honest pass has more than three of the gate's keys can make")
		}
	})
}
