package hostile

import (
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/dht/overlay"
	"github.com/murmur-search/murmur/internal/lab/simnet"
)

// Seven voters have just signed new records, and false votes against those reach three replicas first.
func TestFalseVotesThatOvertakeNewRecordsStopNoRange(t *testing.T) {
	inLargeNetwork(t, func(w *world, _ []*device) {
		near := w.from(wordShard().Position())
		liars := []*device{near[5], near[12], near[13]}
		w.start()
		var tell overlay.Tell
		for _, victim := range slices.Concat(near[ring.Quorum:5], near[6:11]) {
			fact := overlay.Fact{Record: overlay.SignRecord(w.rules.ID(), victim.Key, victim.peer(), 2), Evicted: true}
			for _, liar := range liars {
				fact.Votes = append(fact.Votes, overlay.SignVote(w.rules.ID(), liar.Key, fact.Record))
			}
			tell.Facts = append(tell.Facts, fact)
		}
		for _, d := range near[:ring.Quorum] {
			must(overlay.TellMethod.Call(w.ctx, liars[0].Client().Endpoint, d.peer(), tell))
		}
		setState(liars, simnet.Asleep)
		time.Sleep(due)
		w.saveWithin(5 * time.Second)
	})
}
