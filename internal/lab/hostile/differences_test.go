package hostile

import (
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/dht/lease"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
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
func TestKnownBugOneUnfetchedPostEndsAReplicasLeasesOnQuietRanges(t *testing.T) {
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
		knownbug.Always(w.T, func() error {
			if !slices.ContainsFunc(quiet, serves) {
				return errors.New("it serves none of its four other ranges")
			}
			return nil
		})
	})
}
