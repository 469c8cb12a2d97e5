package keyset

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/data/posting"
)

var lostAt = time.Unix(1_800_000_000, 0)

func over(gap time.Time, change *Change) *Change {
	change.Over(gap, lostAt)
	return change
}

func expectKeys(t *testing.T, n *network, want []posting.Key) {
	t.Helper()
	if got := sorted(n.posts).Keys(); !maps.Equal(got, asSet(want)) {
		t.Errorf("the set has %d keys, which are not the %d that it should", len(got), len(want))
	}
}

func TestAKeyThatOutlivedItsLostWithdrawalIsPostedAgainOnce(t *testing.T) {
	d, keys := &device{network: newNetwork()}, keysFrom(0, PackSize+1)
	d.finish(t, Update(label, keys, nil))
	for _, want := range []int{3, 0} {
		if posts := d.finish(t, over(lostAt, Update(label, keys, nil))); posts != want {
			t.Errorf("the publishing takes %d posts, want %d", posts, want)
		}
	}
	d.posts["returned"] = newRecord(label, 7, nil, WithdrawalLabel)
	expectKeys(t, d.network, keys)
}

func TestAWithdrawalAfterAGapVoidsWhatIsPendingFromIt(t *testing.T) {
	n := newNetwork()
	slow := &device{network: n, change: over(lostAt, Update(label, keysFrom(0, 1), nil))}
	hasKey := func(w write) bool { return len(w.post.Keys()) > 0 }
	for !slices.ContainsFunc(slow.outbox, hasKey) {
		if slow.planned.Waits {
			n.land(slow.outbox[0])
			slow.outbox, slow.planned = nil, Step{}
		}
		_, _ = slow.advance()
	}
	(&device{network: n}).finish(t, Withdraw(label))
	for _, w := range slow.outbox {
		n.land(w)
	}
	expectKeys(t, n, nil)
}

func TestAnInventedGapLeavesASetItsEpochs(t *testing.T) {
	d := &device{network: newNetwork()}
	d.finish(t, over(lostAt.AddDate(500, 0, 0), Update(label, keysFrom(0, 1), nil)))
	late := sorted(d.posts)
	d.finish(t, Withdraw(label))
	for _, r := range late {
		d.posts[r.ID] = r
	}
	expectKeys(t, d.network, nil)
}

func TestFollowsTakeNoLeap(t *testing.T) {
	d := &device{network: newNetwork()}
	if posts := d.finish(t, over(lostAt, Update(posting.FollowsLabel, keysFrom(0, 1), nil))); posts != 1 {
		t.Errorf("a follow takes %d posts", posts)
	}
}
