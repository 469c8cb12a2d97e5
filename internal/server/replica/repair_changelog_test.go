package replica

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

func keysAt(tag uint64, at ring.Position) map[uint64]shard.Key {
	return map[uint64]shard.Key{tag: shard.KeyAt(at, posting.FirstAt(tag))}
}

func pollLog(t *testing.T, l *changelog, cursor wire.Cursor, arc ring.Arc) (polled wire.Polled) {
	if err := l.since(t.Context(), cursor, arc, wire.MaxChanges, &polled); err != nil {
		t.Error(err)
	}
	if len(polled.Changes) > wire.MaxChanges || len(polled.Changed) > wire.MaxStretches {
		t.Errorf("a reply of %d changes and %d spans", len(polled.Changes), len(polled.Changed))
	}
	return polled
}

func TestANeighbourHearsOfEveryChangeOnItsArc(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		rng, l := rand.New(rand.NewPCG(1, 1)), newChangelog(1, new(atomic.Uint64).Load)
		arc, cursor := ring.Arc{From: 3 << 62, To: 1 << 62}, wire.Cursor{}
		tag, byTag, bySpan := uint64(0), 0, 0
		for range 40 {
			unheard := map[uint64]ring.Position{}
			for range rng.IntN(1 << rng.IntN(16)) {
				tag++
				at := ring.Position(rng.Uint64())
				l.finish(l.begin(keysAt(tag, at), rng.IntN(10) == 0), true)
				if arc.Contains(at) {
					unheard[tag] = at
				}
				time.Sleep(time.Duration(rng.Int64N(int64(10 * time.Millisecond))))
			}
			var changed spans
			for more := true; more; {
				polled := pollLog(t, l, cursor, arc)
				cursor, more, changed = polled.Cursor, polled.More, changed.plus(polled.Changed...)
				for i, tag := range polled.Changes {
					at, due := unheard[tag]
					if key, ok := l.key(tag); !due || !ok || key != keysAt(tag, at)[tag] {
						t.Fatalf("change %d is repeated, off the arc or not to be fetched", tag)
					}
					if !contains(polled.Places.At(arc, i), at) {
						t.Fatalf("change %d is not at its place", tag)
					}
					delete(unheard, tag)
					byTag++
				}
			}
			for tag, at := range unheard {
				if bySpan++; !changed.overlaps(span{Lo: at, Hi: at}) {
					t.Fatalf("change %d went unheard", tag)
				}
			}
			if len(l.changes) > maxChangesKept || len(l.synced) > len(l.changes) {
				t.Fatalf("the log holds %d changes and %d keys", len(l.changes), len(l.synced))
			}
		}
		if byTag == 0 || bySpan == 0 {
			t.Errorf("%d changes were heard by tag and %d by span", byTag, bySpan)
		}
	})
}

func TestACursorFromElsewhereMeansCompareEverything(t *testing.T) {
	l, arc := newChangelog(1, new(atomic.Uint64).Load), ring.Arc{From: 10, To: 20}
	own := pollLog(t, l, wire.Cursor{}, arc).Cursor
	for _, cursor := range []wire.Cursor{{}, {Run: own.Run + 2}, {Run: own.Run, Seq: 1 << 63}} {
		if polled := pollLog(t, l, cursor, arc); !slices.Equal(polled.Changed, spansOf(arc)) || polled.Cursor != own {
			t.Errorf("%+v gave %+v", cursor, polled)
		}
	}
}

func TestAPollListsWhatTheStoreShowsWithoutWaitingForTheDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var commits atomic.Uint64
		l := newChangelog(1, commits.Load)
		cursor := pollLog(t, l, wire.Cursor{}, ring.Arc{}).Cursor
		kept, failed := l.begin(keysAt(1, 5), false), l.begin(keysAt(2, 5), false)
		l.finish(failed, false)
		for _, from := range []wire.Cursor{cursor, {}} {
			if polled := pollLog(t, l, from, ring.Arc{}); len(polled.Changes) > 0 || polled.Cursor != cursor {
				t.Errorf("during the sync: %+v", polled)
			}
		}

		// The store now shows the entry, so it may have been acknowledged, but it cannot be fetched yet.
		commits.Add(1)
		l.begin(keysAt(3, 5), false)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if l.since(ctx, cursor, ring.Arc{}, wire.MaxChanges, new(wire.Polled)) == nil {
			t.Error("a poll was answered without an entry that the store shows")
		}
		time.AfterFunc(time.Second, func() { l.finish(kept, true) })
		if polled := pollLog(t, l, cursor, ring.Arc{}); !slices.Equal(polled.Changes, []uint64{1, 2}) {
			t.Errorf("got %+v", polled)
		}
		unknown := l.arrearsIn(&wire.Polled{Changes: []uint64{1, 2}}, ring.Arc{}, 0).tags()
		if !slices.Equal(unknown, []uint64{2}) {
			t.Errorf("we would fetch %v, want only the entry whose sync failed", unknown)
		}
	})
}
