package replica

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/proto/reconcile"
)

// sortedSet is a store's entries.
type sortedSet []reconcile.Item

func (s sortedSet) Ascend(from, to reconcile.Key, f func(reconcile.Item) bool) error {
	for _, item := range s {
		if byKey(item, reconcile.Item{Key: from}) >= 0 && byKey(item, reconcile.Item{Key: to}) <= 0 && !f(item) {
			break
		}
	}
	return nil
}

func itemAt(order int, version byte) reconcile.Item {
	return reconcile.Item{Key: shard.KeyAt(1, posting.FirstAt(uint64(order))), Sum: posting.Sum{version}}
}

func TestSummariesCountMovedRecordsUnlessReplaced(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	for range 500 {
		var moved movedRecords
		var stored sortedSet
		all := map[int]reconcile.Item{}
		for order := range 12 {
			for version := range byte(3) {
				if rng.IntN(3) > 0 {
					continue
				}
				if all[order] = itemAt(order, version); version < 2 {
					moved.add([]reconcile.Item{all[order]})
				} else {
					stored = append(stored, all[order])
				}
			}
		}
		from, to, limit := itemAt(rng.IntN(12), 0).Key, itemAt(rng.IntN(12), 0).Key, 1+rng.IntN(12)
		scan := func(set reconcile.Set) (items []reconcile.Item) {
			_ = set.Ascend(from, to, func(item reconcile.Item) bool {
				items = append(items, item)
				return len(items) < limit
			})
			return items
		}
		if got, want := scan(summarised{stored, &moved}), scan(sortedSet(slices.SortedFunc(maps.Values(all), byKey))); !slices.Equal(got, want) {
			t.Fatalf("got %v, want %v", got, want)
		}
	}
}

func TestMovedRecordsAreForgottenWhenOldOrTooMany(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var moved movedRecords
		var items []reconcile.Item
		for order := range maxMoved + 1 {
			items = append(items, itemAt(order, 0))
		}
		moved.add(items[:1])
		if forgotten := moved.add(items[1:]); !slices.Equal(forgotten, items[:1]) || moved.has(items[0]) || !moved.has(items[1]) || moved.has(itemAt(1, 1)) {
			t.Errorf("one too many made it forget %d", len(forgotten))
		}
		time.Sleep(movedKept + time.Second)
		if forgotten := moved.add(nil); len(forgotten) != maxMoved || moved.has(items[1]) {
			t.Errorf("time made it forget %d", len(forgotten))
		}
	})
}
