package follows

import (
	"context"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/hot"
)

var ana, bob = posting.Key{1}, posting.Key{2}

// network gives each read the list as it was when that began, after some time.
type network struct {
	*Lists
	keys  []posting.Key
	takes time.Duration
	err   error
}

func inNetwork(t *testing.T, test func(*testing.T, *network)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		n, chores := &network{takes: time.Second}, &async.Group{}
		defer chores.Close()
		n.Lists = New(t.Context(), chores, func(context.Context, posting.Key) (Copy, error) {
			c, err := Copy{Keys: n.keys, AsOf: time.Now()}, n.err
			time.Sleep(n.takes)
			return c, err
		}, func() time.Duration { return 0 })
		test(t, n)
	})
}

// beginSlowRead then changes the list to bob alone.
func (n *network) beginSlowRead() {
	n.takes = 3 * time.Minute
	n.Renew(context.Background(), ana, time.Minute)
	synctest.Wait()
	n.keys, n.takes = []posting.Key{bob}, time.Second
}

func TestASlowReadIsNotTakenForTheListOfLater(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *network) {
		n.beginSlowRead()
		time.Sleep(time.Minute)
		if got, err := n.Get(t.Context(), ana); !slices.Equal(got.Keys, n.keys) {
			t.Errorf("it has %v: %v", got, err)
		}
	})
}

func TestASlowReadDoesNotReplaceANewerCopy(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *network) {
		n.beginSlowRead()
		n.Forget(ana)
		n.Renew(context.Background(), ana, time.Minute)
		time.Sleep(time.Hour)
		if got := n.Newest(ana); !slices.Equal(got.Keys, n.keys) {
			t.Errorf("it has %v", got)
		}
	})
}

func TestOldCopiesOfACircleCountButAreNotWhole(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *network) {
		n.keys = []posting.Key{bob}
		for _, want := range []bool{true, false} {
			if got := n.Followers(t.Context(), []posting.Key{ana}, n.keys); got.Counts[bob] != 1 || got.Whole != want {
				t.Errorf("it counts %d, whole: %t", got.Counts[bob], got.Whole)
			}
			time.Sleep(hot.MaxAge)
			n.err = errors.New("no quorum")
		}
	})
}
