package api

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/murmur-search/murmur/internal/data/posting"
)

// sharedList is one identity's posts and its note, as the network has them.
type sharedList struct {
	mu        sync.Mutex
	posts     []Post
	withdrawn time.Time
}

// listDevice takes very uneven times to reach it.
type listDevice struct {
	*sharedList
	rand *rand.Rand
}

func (d listDevice) reach() (leave func()) {
	time.Sleep(time.Millisecond + time.Duration(d.rand.Int64N(int64(time.Millisecond)<<d.rand.IntN(12))))
	d.mu.Lock()
	return d.mu.Unlock
}

func (d listDevice) Search(context.Context, Request) (Answer[Post], error) {
	defer d.reach()()
	return Answer[Post]{Results: slices.Clone(d.posts)}, nil
}

func (d listDevice) Post(_ context.Context, id string) (Answer[Post], error) {
	defer d.reach()()
	return Answer[Post]{Results: without(d.posts, func(post Post) bool { return post.ID != id })}, nil
}

func (listDevice) Pending(context.Context) ([]PendingWrite, error) { return nil, nil }

func (d listDevice) Publish(_ context.Context, draft Draft) (Receipt, error) {
	defer d.reach()()
	id := posting.FirstAt(posting.OrderAt(time.Now()))
	id[31] = byte(d.rand.Uint32())
	d.posts = append(d.posts, Post{ID: id.String(), Labels: draft.Labels, Payload: draft.Payload})
	return Receipt{ID: id.String(), State: Saved}, nil
}

func (d listDevice) Delete(_ context.Context, id, _ string) (State, error) {
	defer d.reach()()
	d.posts = without(d.posts, func(post Post) bool { return post.ID == id })
	return Saved, nil
}

func (d listDevice) LastWithdrawal(context.Context) (Withdrawal, error) {
	defer d.reach()()
	return Withdrawal{At: d.withdrawn}, nil
}

func (d listDevice) make(ctx context.Context, change *MuteListChange) error {
	if !change.Public {
		leave := d.reach()
		d.withdrawn = time.Now()
		leave()
	}
	_, err := change.Make(ctx, d)
	return err
}

func (l *sharedList) shows(key string) bool {
	return slices.ContainsFunc(l.posts, func(post Post) bool {
		return slices.Contains(partOf(post.ID, post.Labels, post.Payload).Keys, parseKeys([]string{key})[0])
	})
}

func TestChangesOfAListThatCrossLeakNoKeyAndLoseNone(t *testing.T) {
	for seed := range uint64(2000) {
		synctest.Test(t, func(t *testing.T) { crossChanges(t, seed) })
	}
}

func randomChange(r *rand.Rand, keys []string) *MuteListChange {
	change := &MuteListChange{Public: r.IntN(8) > 0}
	mutes, unmutes := []int{0, 10, 100}[r.IntN(3)], []int{0, 10, 90}[r.IntN(3)]
	for _, key := range keys {
		if change.Public && r.IntN(100) < unmutes {
			change.Unmuted = append(change.Unmuted, key)
		} else if change.Public && r.IntN(100) < mutes {
			change.Muted = append(change.Muted, key)
		}
	}
	return change
}

func crossChanges(t *testing.T, seed uint64) {
	r, list := rand.New(rand.NewPCG(seed, 0)), &sharedList{}
	var keys []string
	for i := range 2 + r.IntN(4<<r.IntN(5)) {
		keys = append(keys, posting.Key{byte(i + 1)}.String())
	}
	first := keys[:1+r.IntN(len(keys))]
	if err := (listDevice{list, r}).make(t.Context(), &MuteListChange{Public: true, Muted: first}); err != nil {
		t.Fatal(err)
	}
	changes := make([]*MuteListChange, 2+r.IntN(3))
	errs := make([]error, len(changes))
	var crossing sync.WaitGroup
	for i := range changes {
		changes[i] = randomChange(r, keys)
		device := listDevice{list, rand.New(rand.NewPCG(seed, uint64(i+1)))}
		crossing.Go(func() { errs[i] = device.make(t.Context(), changes[i]) })
	}
	crossing.Wait()
	for _, key := range keys {
		mayShow, mustShow, mayGo, mustGo := false, slices.Contains(first, key), false, false
		for i, change := range changes {
			if errs[i] != nil && !errors.Is(errs[i], ErrConflict) && !errors.Is(errs[i], ErrInvalid) {
				t.Fatalf("seed %d: %v", seed, errs[i])
			} else if slices.Contains(change.Muted, key) {
				mayShow, mustShow = true, mustShow || errs[i] == nil
			} else if !change.Public || slices.Contains(change.Unmuted, key) {
				mayGo, mustGo = true, mustGo || errs[i] == nil
			}
		}
		if shows := list.shows(key); shows && mustGo && !mayShow || !shows && mustShow && !mayGo {
			t.Fatalf("seed %d: key %.2s is public: %v. The changes: %v", seed, key, shows, errs)
		}
	}
}
