package hostile

import (
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// A word falls silent with 48 lanes, after 16. Each vote has a holder read as many lanes as its
// upload allows. Some time later a crowd comes at once.
func TestAHomeDrainsVotesAndServesReadersBesideSilentLanes(t *testing.T) {
	simulate(t, 2*relayNetwork, func(w *world) {
		w.rules.SmallShards = false
		crowd, holders := w.addCrowd(60), w.holdersOf(wordShard())
		sleepInto(32 * time.Second)
		saved := w.plantLanes(time.Now(), []spell{{48, 1000, 3 * time.Millisecond}})
		w.plantLanes(time.Now().Add(-30*time.Second), []spell{{16, 100, 6 * time.Millisecond}})
		old := shard.Handover{Range: shard.RangeAt(posting.OrderAt(time.Now().Add(-1000*time.Hour)), shard.EpochDepth)}
		entries := []shard.Entry{{Shard: wordShard(), Handover: old}}
		for i := range uint64(4000) {
			post := must(w.signerOf(w.writer).Post(posting.FirstAt(old.Range.Start+i).Time(), word))
			entries = append(entries, shard.Entry{Shard: wordShard(), Record: post})
		}
		w.plant(holders, entries...)
		w.start()

		filter := shard.Filter{Mode: shard.Query, Text: word}
		page := wire.Read{Shard: wordShard(), Filter: filter, High: shard.Top(), Limit: api.DefaultLimit}
		vote := page
		vote.Role, vote.Brief = wire.AsRelay, true
		const pause = 10 * time.Millisecond
		paced(int((cooledIn-due)/pause), pause, func(i int) {
			by, of := crowd[i%len(crowd)].Client().Endpoint, holders[i%len(holders)].peer()
			// Only the asking matters.
			_, _ = wire.ReadMethod.Call(w.ctx, by, of, wire.Request[wire.Read]{Body: page})
			_, _ = wire.VoteMethod.Call(w.ctx, by, of, wire.Request[wire.Read]{Body: vote})
		})
		w.expectFirstPages(crowd, 5*time.Millisecond, saved)
	})
}
