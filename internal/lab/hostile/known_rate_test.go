package hostile

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/knownbug"
	"github.com/murmur-search/murmur/internal/overlay"
	"github.com/murmur-search/murmur/internal/posting"
	"github.com/murmur-search/murmur/internal/ring"
	"github.com/murmur-search/murmur/internal/shard"
	"github.com/murmur-search/murmur/internal/wire"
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

// The gate is honest. The replicas of the word are far from it, and the first two contacts that each asks about its members lie.
func TestKnownBugTwoContactsOfAReplicaLiftTheRate(t *testing.T) {
	simulate(t, 150, func(w *world) {
		w.rules.Sparse, w.rules.Far, w.rules.Rate = true, true, rate
		gate := w.from(shard.Author(w.writer.author(), shard.Claims).Home)
		signers := gate[len(gate)/2:][:ring.Quorum]
		var asked sync.Map
		w.corrupt(w.members, []trick{on(overlay.VouchMethod, func(c call[overlay.Vouch, overlay.VouchReply]) (overlay.VouchReply, error) {
			reply, err := c.honest()
			if count, _ := asked.LoadOrStore(c.from.ID, new(atomic.Int32)); reply.Covers && count.(*atomic.Int32).Add(1) <= 2 {
				reply.Signers = nil
				for _, d := range signers {
					reply.Signers = append(reply.Signers, d.peer().ID)
				}
			}
			return reply, err
		})})
		w.corrupt([]*device{w.writer})
		w.start()
		a, taken := w.writer.agent, 0
		for i := range 3 * rate {
			post, admission := a.post(time.Now(), fmt.Sprint(word, " ", i)), wire.Admission{Slot: posting.Slot{Period: a.period()}, Checked: true}
			for _, d := range signers {
				d.agent.countersign(&admission, post)
			}
			if slices.ContainsFunc(w.replicas(wordShard()), func(d *device) bool {
				reply, err := ask(w.ctx, a, wire.WriteMethod, d.peer(), a.writeOf(wordShard(), post, admission))
				return err == nil && reply.Body.Outcome == wire.Stored
			}) {
				taken++
			}
		}
		knownbug.Always(w.T, func() error { return beatsTheRate(taken) })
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

func TestKnownBugTwoReplicasForgeAPrecedentInPlaceOfAnAdmission(t *testing.T) {
	simulate(t, 12, func(w *world) {
		replicas := w.replicas(wordShard())
		w.corrupt(replicas[:2], dropWrites(), falseSummaries())
		w.start()
		a := replicas[0].agent
		s := w.falsePrecedent(replicas[4], a.post(time.Now(), word))
		_, _ = ask(w.ctx, a, wire.SummonMethod, s.Replica, s) // what counts is whether it stores the post
		time.Sleep(due)
		knownbug.Always(w.T, func() error {
			if found, _ := w.search(w.reader, word); len(found) > 0 {
				return errors.New("a search finds a post that no gate has seen")
			}
			return nil
		})
	})
}
