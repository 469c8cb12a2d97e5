package hostile

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/dht/overlay"
	"github.com/murmur-search/murmur/internal/lab/plan"
	"github.com/murmur-search/murmur/internal/lab/simnet"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// firstReaders is about how many search for the commonest word as a large run's audit begins.
const firstReaders = 15

// startSilentWord starts a network with the storm's links, in which the word's 64 lanes take no more posts.
func (w *world) startSilentWord() (saved []string) {
	w.rules.SmallShards, w.rules.Wide = false, true
	for _, d := range w.all {
		d.host.SetLink(simnet.Link{Delay: d.Delay, Loss: 0.01, UpBitsPerSecond: plan.UpSpeed})
	}
	sleepInto(time.Minute)
	saved = w.plantLanes(time.Now().Add(-due), []spell{{64, 600, 5 * time.Millisecond}})
	w.start()
	return saved
}

// lackOfFirstPages has each reader search once, and says how many answers lack a post. None may do so without a flag.
func (w *world) lackOfFirstPages(readers []*device, saved []string) error {
	var lacking atomic.Int64
	paced(len(readers), 15*time.Millisecond, func(i int) {
		if found, partial := w.pages(readers[i], word, 1); !slices.Equal(found, saved[:api.DefaultLimit]) {
			if lacking.Add(1); !partial {
				w.Errorf("an answer of %d posts is wrong, and not flagged", len(found))
			}
		}
	})
	if lacking.Load() == 0 {
		return nil
	}
	return fmt.Errorf("%d of %d answers lack a saved post", lacking.Load(), len(readers))
}

// Contacts believe in a crowd for longer the more of them there are, and it takes this many for that to outlast the
// relays' pages. Far holders stand in for the first contacts that slow a vote in a large network.
func TestReadersWaitForRelaysThatHaveGoneCold(t *testing.T) {
	simulate(t, 7*relayNetwork, func(w *world) {
		crowd, first := w.addCrowd(35), w.addCrowd(firstReaders)
		for _, d := range w.holdersOf(wordShard()) {
			d.Delay = 4 * honestDelay
		}
		saved := w.startSilentWord()
		paced(len(crowd), 50*time.Millisecond, func(i int) { w.pages(crowd[i], word, 1) })
		time.Sleep(31 * time.Second)
		w.check(w.lackOfFirstPages(first, saved))
	})
}

// copyWithoutEnd has each taker ask a holder of the home for spare copies, as standbys do for minutes after a nap.
func (w *world) copyWithoutEnd(takers []*device) {
	at, holders := wordShard().Position(), w.holdersOf(wordShard())
	low, high := shard.KeyAt(at, posting.ID{}), shard.KeyAt(at, shard.Top())
	for i, taker := range takers {
		w.misbehaving.Go(func() {
			by, of := taker.Client().Endpoint, holders[i%len(holders)].peer()
			for async.Sleep(w.ctx, 20*time.Millisecond) {
				_, _ = wire.FetchMethod.Call(w.ctx, by, of, wire.Fetch{From: low[:], To: high[:]}) // a refusal is no error
			}
		})
	}
}

// plantAtHome gives the word's home some posts from before its lanes.
func (w *world) plantAtHome(n int) {
	for i := range n {
		at := time.Now().Add(-time.Hour - time.Duration(i)*time.Second)
		post := must(w.signerOf(w.writer).Post(at, fmt.Sprintf("%s %0150d", word, i)))
		w.plant(w.holdersOf(wordShard()), shard.Entry{Shard: wordShard(), Record: post})
	}
}

// The home of the commonest word is the fullest shard, so its holders are the last to finish with repair.
func TestHoldersThatGiveSpareCopiesStillVoteOnSilentLanesInTime(t *testing.T) {
	simulate(t, 4*relayNetwork, func(w *world) {
		takers, first := w.addCrowd(3*overlay.RoutePeers), w.addCrowd(4*firstReaders)
		w.rules.SmallShards, w.rules.Wide = false, true // before any post is signed
		w.plantAtHome(300)
		saved := w.startSilentWord()
		w.copyWithoutEnd(takers)
		time.Sleep(due)
		w.check(w.lackOfFirstPages(first, saved))
	})
}

// No relay serves a query that only one reader has, so each of the others reads every lane.
func TestFirstPagesLackNothingBesideManyQueriesOfSilentLanes(t *testing.T) {
	simulate(t, 4*relayNetwork, func(w *world) {
		others, first := w.addCrowd(90), w.addCrowd(firstReaders)
		saved := w.startSilentWord()
		var searches sync.WaitGroup
		defer searches.Wait()
		searches.Go(func() {
			paced(len(others), 2*time.Millisecond, func(i int) {
				at := must(posting.ParseID(saved[i])).Time().UTC()
				since, until := at.Format(time.RFC3339Nano), at.Add(time.Millisecond).Format(time.RFC3339Nano)
				w.pages(others[i], word+" since:"+since+" until:"+until, 1)
			})
		})
		w.check(w.lackOfFirstPages(first, saved))
	})
}

// No relay serves a query with dates, so each asks the home for the way. The holders' votes are in debt by then.
func TestAHomeThatVotesOnSilentLanesStillAnswersQueriesWithDates(t *testing.T) {
	simulate(t, 4*relayNetwork, func(w *world) {
		others, first := w.addCrowd(150), w.addCrowd(4*firstReaders)
		w.rules.SmallShards, w.rules.Wide = false, true // before any post is signed
		old := w.plantInOldChild()
		saved := w.startSilentWord()

		var lacking atomic.Int64
		var searches sync.WaitGroup
		searches.Go(func() {
			paced(len(others), 10*time.Millisecond, func(i int) {
				found, partial := w.pages(others[i], queryOfMoment(old.ID), 1)
				if !slices.Contains(found, old.ID.String()) {
					if lacking.Add(1); !partial {
						w.Error("an answer lacks the post, and is not flagged")
					}
				}
			})
		})
		err := w.lackOfFirstPages(first, saved)
		searches.Wait()
		w.check(err)
		if lacking.Load() > 0 {
			w.Errorf("%d of %d answers lack a saved post", lacking.Load(), len(others))
		}
	})
}

// queryOfMoment asks for the word in the millisecond from a post's date.
func queryOfMoment(id posting.ID) string {
	at := id.Time().UTC()
	return word + " since:" + at.Format(time.RFC3339Nano) + " until:" + at.Add(time.Millisecond).Format(time.RFC3339Nano)
}

// plantInOldChild returns a post of yesterday, whose dates the home has handed over.
func (w *world) plantInOldChild() *posting.Record {
	old := must(w.signerOf(w.writer).Post(time.Now().Add(-24*time.Hour), word))
	handover := shard.Handover{Range: shard.RangeAt(old.ID.Order(), shard.EpochDepth)}
	child := wordShard().Child(handover, old.ID.Order())
	w.plant(w.holdersOf(wordShard()), shard.Entry{Shard: wordShard(), Handover: handover})
	w.plant(w.holdersOf(child), shard.Entry{Shard: child, Record: old})
	return old
}
