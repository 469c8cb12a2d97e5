package hostile

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/disk/store"
	"github.com/murmur-search/murmur/internal/lab/simnet"
	"github.com/murmur-search/murmur/internal/proto/reconcile"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// plant puts entries on disks before the start.
func (w *world) plant(on []*device, entries ...shard.Entry) {
	for _, d := range on {
		w.check(d.store.Update(func(tx store.Writer) error {
			for _, e := range entries {
				key, value := e.Encode()
				if err := tx.Put(store.Postings, key[:], value); err != nil {
					return err
				}
			}
			return nil
		}))
	}
}

// plantNewer gives the word's holders as many recent posts as a shard has left when it has just split.
func (w *world) plantNewer() {
	signer := posting.Signer{Network: w.rules.ID(), Secret: w.writer.Key}
	entries := make([]shard.Entry, shard.SmallCapacity/2)
	for i := range entries {
		entries[i] = shard.Entry{Shard: wordShard(), Record: must(signer.Post(time.Now().Add(-time.Duration(i+1)*time.Second), word))}
	}
	w.plant(w.from(wordShard().Position())[:7], entries...)
}

func TestAHandoverThatOneHonestReplicaMadeHidesNothing(t *testing.T) {
	const age = 1000 * time.Hour
	for name, rivals := range map[string]func(order uint64) (common, rare shard.Handover){
		"more lanes": func(order uint64) (common, rare shard.Handover) {
			return shard.Lanes(order, 4), shard.Lanes(order, 16)
		},
		"a wider range": func(order uint64) (common, rare shard.Handover) {
			return shard.Handover{Range: shard.RangeAt(order, 27)}, shard.Handover{Range: shard.RangeAt(order, 26)}
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 12, func(w *world) {
				dated, holders := time.Now().Add(-age), w.from(wordShard().Position())[:7]
				common, rare := rivals(posting.OrderAt(dated))
				if w.plant(holders, shard.Entry{Shard: wordShard(), Handover: common}); rare.Width == 0 {
					w.plantNewer()
				}
				w.corrupt(holders[:2], echoHandovers())
				// It is the slowest replica, so a reader has a quorum without it.
				w.plant(holders[2:3], shard.Entry{Shard: wordShard(), Handover: rare})
				holders[2].host.SetLink(simnet.Link{Delay: 3 * honestDelay})
				w.start()
				query := word + " until:" + dated.Add(time.Second).Format(time.RFC3339)
				w.search(w.reader, query)
				time.Sleep(2 * time.Second)
				receipt, err := w.writer.Publish(w.ctx, api.Draft{Text: word, Time: dated})
				if err != nil || receipt.State != api.Saved {
					w.Fatalf("the post is %q: %v", receipt.State, err)
				}
				time.Sleep(due)
				if found, partial := w.search(w.reader, query); partial || !slices.Equal(found, []string{receipt.ID}) {
					w.Errorf("found %d posts (partial: %t)", len(found), partial)
				}
			})
		})
	}
}

// Restarted replicas make no majority, so these need the inventor's report too.
func TestEverNewInventionsKeepNoReplicaFromItsLease(t *testing.T) {
	simulate(t, 12, func(w *world) {
		replicas := w.replicas(wordShard())
		w.corrupt(replicas[:1], peddle(func(a *agent, _ ring.Arc) []wire.Stocked {
			return []wire.Stocked{stocked(shard.Entry{Shard: wordShard(), Handover: shard.Handover{Range: shard.RangeAt(a.random()>>16, 64)}})}
		}))
		w.start()
		saved := w.publish(3)
		for _, d := range replicas[1:3] {
			w.restart(d)
		}
		time.Sleep(2 * due)
		for _, d := range replicas[1:3] {
			if _, ok := d.Serving(wordShard().Position()); !ok {
				w.Fatal("a restarted replica has no lease")
			}
		}
		w.expect(saved)
		w.expectStored(saved)
	})
}

func TestAHandoverThatOneReplicaIsLeftWithStopsNoWrite(t *testing.T) {
	simulate(t, 12, func(w *world) {
		replicas := w.replicas(wordShard())
		w.corrupt(replicas[:2], keepSilent())
		w.plant(replicas[2:3], shard.Entry{Shard: wordShard(), Handover: shard.Handover{Range: shard.RangeAt(0, 1)}})
		w.start()
		receipt, err := w.writer.Publish(w.ctx, api.Draft{Text: word})
		w.check(err)
		time.Sleep(2 * due)
		if receipt, err = w.writer.Receipt(w.ctx, receipt.ID); err != nil || receipt.State != api.Saved {
			w.Fatalf("the post is %q: %v", receipt.State, err)
		}
		time.Sleep(due)
		w.expect([]string{receipt.ID})
	})
}

// dawdle always has something more for its fellows to compare, and takes its time over that without ever failing.
func dawdle() []trick {
	return []trick{
		on(wire.PollMethod, func(c pollCall) (wire.Polled, error) {
			polled, err := c.honest()
			polled.Changed = []wire.Span{{Hi: math.MaxUint64}}
			return polled, err
		}),
		on(wire.CompareMethod, func(c compareCall) (reconcile.Reply, error) {
			time.Sleep(2 * time.Second)
			return c.honest()
		}),
	}
}

func TestEndlessCopiesKeepNoRestartedReplicaWaitingForEver(t *testing.T) {
	simulate(t, 8, func(w *world) {
		replicas := w.replicas(wordShard())
		w.corrupt(replicas[:2], dawdle())
		w.start()
		for _, d := range replicas[2:] {
			w.restart(d)
		}
		time.Sleep(2 * time.Minute)
		for _, d := range replicas[2:] {
			if _, ok := d.Serving(wordShard().Position()); !ok {
				w.Fatal("a restarted replica has no lease")
			}
		}
		w.publish(1)
	})
}
