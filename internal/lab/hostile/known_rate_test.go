package hostile

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// beatsTheRate describes a client that has got more posts in than the rate allows.
func beatsTheRate(taken int) error {
	if taken > rate {
		return fmt.Errorf("%d posts got in, at a rate of %d", taken, rate)
	}
	return nil
}

// signedByAccomplices asks no honest member of the gate.
func signedByAccomplices() ploy {
	return inTurn("accomplices sign", func(_ context.Context, a *agent, _ int, post *posting.Record) wire.Admission {
		return a.forgeAdmission(post, wire.Admission{Slot: posting.Slot{Period: a.period()}, Checked: true})
	})
}

func TestKnownBugThreeMembersOfAGateLiftTheRate(t *testing.T) {
	simulate(t, 16, func(w *world) {
		a := w.startCheat(ring.Quorum)
		knownbug.Always(w.T, func() error { return beatsTheRate(signedByAccomplices().try(w.ctx, a, 3*rate)) })
	})
}

// One signed post outweighs any pages that lack it, so a liar needs no fellow to copy its posts.
func TestKnownBugOneReplicaShowsPostsThatWereNeverAdmitted(t *testing.T) {
	simulate(t, 12, func(w *world) {
		w.rules.Rate = rate
		liar := w.replicas(wordShard())[:1]
		for i := range 3 * rate {
			post := must(w.writersKey().Post(time.Now().Add(-time.Minute), fmt.Sprint(word, " ", i)))
			w.plant(liar, shard.Entry{Shard: wordShard(), Record: post})
		}
		supplyNothing := func(fetchCall) (wire.Fetched, error) { return wire.Fetched{}, nil }
		w.corrupt(liar, []trick{on(wire.FetchMethod, supplyNothing), on(wire.PullMethod, supplyNothing)})
		w.start()
		time.Sleep(due)
		knownbug.Always(w.T, func() error {
			most := 0
			for range 10 { // a read may end before it has heard the liar
				found, _ := w.search(w.reader, word)
				most = max(most, len(found))
			}
			return beatsTheRate(most)
		})
	})
}

func TestKnownBugOneReplicaSpreadsPostsThatWereNeverAdmitted(t *testing.T) {
	simulate(t, 12, func(w *world) {
		w.rules.Rate = rate
		var wares []wire.Stocked
		for i := range 3 * rate {
			post := must(posting.Signer{Network: w.rules.ID(), Secret: w.writer.Key}.Post(time.Now(), fmt.Sprint(word, " ", i)))
			wares = append(wares, stocked(shard.Entry{Shard: wordShard(), Record: post}))
		}
		w.corrupt(w.replicas(wordShard())[:1], peddle(func(*agent, ring.Arc) []wire.Stocked { return wares }))
		w.start()
		time.Sleep(due)
		found, _ := w.search(w.reader, word)
		knownbug.Always(w.T, func() error { return beatsTheRate(len(found)) })
	})
}

// No rule for new posts reaches these, since a release may have saved the same bytes.
func TestKnownBugOneReplicaSpreadsBackdatedPostsThatWereNeverAdmitted(t *testing.T) {
	simulate(t, 12, func(w *world) {
		w.rules.Rate = rate
		var wares []wire.Stocked
		for i := range 3 * rate {
			post := must(w.writersKey().Post(time.Now().Add(-61*time.Minute), fmt.Sprint(word, " ", i)))
			wares = append(wares, stocked(shard.Entry{Shard: wordShard(), Record: post}))
		}
		w.corrupt(w.replicas(wordShard())[:1], peddle(func(*agent, ring.Arc) []wire.Stocked { return wares }))
		w.start()
		time.Sleep(due)
		found, _ := w.search(w.reader, word)
		knownbug.Always(w.T, func() error { return beatsTheRate(len(found)) })
	})
}
