package hostile

import (
	"bytes"
	"context"
	"encoding/binary"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/dht/lease"
	"github.com/murmur-search/murmur/internal/disk/store"
	"github.com/murmur-search/murmur/internal/lab/simnet"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/proto/reconcile"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// missWrites leaves a replica to get every post from its fellows.
func missWrites() []trick {
	ignore := func(call[any, any]) (any, error) { return nil, transport.ErrSilent }
	return []trick{
		on(transport.Method[any, any]{Code: wire.WriteMethod.Code}, ignore),
		on(transport.Method[any, any]{Code: wire.OfferMethod.Code}, ignore),
	}
}

// A replica finds by comparing that it lacks the latest posts. Its fellows have them all, and could not
// count it towards their leases if they had to compare in turn, since it is too busy for that.
func TestAReplicaThatHasCopiedRecentPostsNeedNotBeCompared(t *testing.T) {
	simulate(t, 9, func(w *world) {
		var hidden, revealed atomic.Bool
		replicas := w.replicas(wordShard())
		late, here := replicas[0], wire.Span{Lo: wordShard().Position(), Hi: wordShard().Position()}
		others := slices.DeleteFunc(slices.Clone(w.members), func(d *device) bool { return d == late })
		w.corrupt(others, []trick{on(wire.PollMethod, func(c pollCall) (wire.Polled, error) {
			polled, err := c.honest()
			if c.from.ID == late.peer().ID && hidden.Load() {
				if polled.Changes = nil; revealed.Load() {
					polled.Changed = []wire.Span{here}
				}
			}
			return polled, err
		})})
		w.corrupt(replicas[:1], missWrites(), []trick{on(wire.CompareMethod, func(c compareCall) (reconcile.Reply, error) {
			if revealed.Load() {
				w.Error("a fellow compares with the replica that has only caught up")
			}
			return c.honest()
		})})
		w.start()
		w.publish(10)
		time.Sleep(due)
		hidden.Store(true)
		w.publish(30)
		time.Sleep(due)
		before := len(w.entries(late, wordShard()))
		revealed.Store(true)
		time.Sleep(2 * due)
		if after := len(w.entries(late, wordShard())); before != 10 || after != 40 {
			w.Errorf("the replica held %d posts before it compared, and %d after", before, after)
		}
	})
}

// A replica's fellows are too busy to send it one post. Its other ranges have not changed.
func TestOneUnfetchedPostLeavesAReplicaItsLeasesOnQuietRanges(t *testing.T) {
	simulate(t, 16, func(w *world) {
		ranked := w.from(wordShard().Position())
		behind, busy := ranked[2], func(c fetchCall) (wire.Fetched, error) {
			if c.from.ID == ranked[2].peer().ID {
				return wire.Fetched{}, transport.ErrBusy
			}
			return c.honest()
		}
		w.corrupt(w.members, []trick{on(wire.PullMethod, busy), on(wire.FetchMethod, busy)})
		w.corrupt([]*device{behind}, missWrites())
		w.start()
		serves := func(d *device) bool {
			_, serving := behind.Serving(w.rules.Position(d.peer()))
			return serving
		}
		quiet := slices.Concat(ranked[len(ranked)-2:], ranked[1:ring.Quorum])
		if slices.ContainsFunc(quiet, func(d *device) bool { return !serves(d) }) {
			w.Fatal("the replica does not serve before the post")
		}
		w.publish(1)
		time.Sleep(2 * lease.Term)
		if serves(ranked[0]) {
			w.Error("it serves the range whose post it lacks")
		}
		quiet = slices.DeleteFunc(quiet, w.hasEntriesInOwnRange) // the author's shards lie somewhere too
		if len(quiet) == 0 || slices.ContainsFunc(quiet, func(d *device) bool { return !serves(d) }) {
			w.Errorf("it does not serve all of its %d quiet ranges", len(quiet))
		}
	})
}

func (w *world) hasEntriesInOwnRange(d *device) (has bool) {
	w.check(d.store.View(func(tx store.Reader) error {
		last := shard.KeyAt(^ring.Position(0), posting.LastAt(1<<64-1))
		tx.Ascend(store.Postings, make([]byte, len(last)), last[:], func(key, _ []byte) bool {
			has = w.from(positionOf(key))[0] == d
			return !has
		})
		return nil
	}))
	return has
}

// Every poll names a span, and each comparison outlasts the next poll. The one before has been copied all the same.
func TestAReplicaGetsLeasesWhileItIsAlwaysComparing(t *testing.T) {
	simulate(t, 9, func(w *world) {
		var busy atomic.Bool
		at := wordShard().Position()
		replica := w.replicas(wordShard())[0]
		others := slices.DeleteFunc(slices.Clone(w.members), func(d *device) bool { return d == replica })
		w.corrupt(others, []trick{
			on(wire.PollMethod, func(c pollCall) (wire.Polled, error) {
				polled, err := c.honest()
				if busy.Load() && c.from.ID == replica.peer().ID {
					own := at - ring.Position(slices.IndexFunc(others, func(d *device) bool { return d.agent == c.agent }))
					polled.Changed = append(polled.Changed, wire.Span{Lo: own, Hi: own})
				}
				return polled, err
			}),
			on(wire.CompareMethod, func(c compareCall) (reconcile.Reply, error) {
				if busy.Load() {
					time.Sleep(3200 * time.Millisecond)
				}
				return c.honest()
			}),
		})
		w.start()
		busy.Store(true)
		time.Sleep(2 * lease.Term)
		served := 0
		for range 60 {
			time.Sleep(time.Second)
			if _, serving := replica.Serving(at); serving {
				served++
			}
		}
		if served < 30 {
			w.Errorf("it had a lease for %d s of 60", served)
		}
	})
}

// The fellows go on from where they had left its log, and so still learn of a post that it alone has taken since.
func TestASleeperThatReturnsIsNotComparedByItsFellows(t *testing.T) {
	simulate(t, 16, func(w *world) {
		var woken, deaf atomic.Bool
		replicas, at := w.replicas(wordShard()), wordShard().Position()
		sleeper, fellows := replicas[0], replicas[1:]
		isFellow := func(id peerid.ID) bool {
			return slices.ContainsFunc(fellows, func(d *device) bool { return d.peer().ID == id })
		}
		w.corrupt(replicas[:1], []trick{
			on(wire.PollMethod, func(c pollCall) (wire.Polled, error) {
				if deaf.Load() {
					return wire.Polled{}, transport.ErrSilent
				}
				return c.honest()
			}),
			on(wire.CompareMethod, func(c compareCall) (reconcile.Reply, error) {
				from, to := append(c.request.From, make([]byte, 8)...), append(c.request.To, bytes.Repeat([]byte{0xff}, 8)...)
				here := binary.BigEndian.Uint64(from) <= uint64(at) && uint64(at) <= binary.BigEndian.Uint64(to)
				if woken.Load() && isFellow(c.from.ID) && here {
					w.Error("a fellow compares with the sleeper")
				}
				return c.honest()
			}),
		})
		missed := func(c call[any, any]) (any, error) {
			if deaf.Load() {
				return nil, transport.ErrSilent
			}
			return c.honest()
		}
		w.corrupt(fellows, []trick{
			on(transport.Method[any, any]{Code: wire.WriteMethod.Code}, missed),
			on(transport.Method[any, any]{Code: wire.OfferMethod.Code}, missed),
		})
		w.start()
		w.publish(10)
		time.Sleep(due)

		deaf.Store(true)
		ctx, cancel := context.WithTimeout(w.ctx, time.Second)
		defer cancel()
		_, _ = w.writer.Publish(ctx, api.Draft{Text: word}) // only the sleeper takes it
		w.writer.host.SetState(simnet.Asleep)
		sleeper.host.SetState(simnet.Asleep)
		time.Sleep(time.Minute)
		own, fellow := len(w.entries(sleeper, wordShard())), len(w.entries(fellows[0], wordShard()))
		if own != 11 || fellow != 10 {
			w.Fatalf("the sleeper holds %d posts, and a fellow %d", own, fellow)
		}
		deaf.Store(false)
		woken.Store(true)
		sleeper.host.SetState(simnet.Awake)
		time.Sleep(time.Minute)
		for _, d := range replicas {
			if _, serving := d.Serving(at); !serving || len(w.entries(d, wordShard())) != 11 {
				w.Errorf("a replica holds %d posts, and serves: %t", len(w.entries(d, wordShard())), serving)
			}
		}
	})
}
