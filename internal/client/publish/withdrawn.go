package publish

import (
	"cmp"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/disk/store"
)

var errWithdrawn = api.Errorf(api.ErrConflict, "the list has been withdrawn since this write was made")

// ErrSetPurged ends a set record that has met a purge of its date. The same draft then makes one that passes it.
var ErrSetPurged = api.Errorf(api.ErrConflict, "the list has been withdrawn by a purge since this write was made")

// maySend comes before each try at a shard. It drops a pending set record whose set has been withdrawn meanwhile, on
// whichever device: readers would ignore the record, but anyone could read its keys. One whose request still waits is
// left to its change, which reads the set again.
func (j *job) maySend(record *posting.Record) bool {
	if !record.IsSetRecord() || j.first.isDuty() || j.mending || !j.inOutbox.Load() || j.age() < patience {
		return true
	}
	withdrawn, err := j.Withdrawn(j.ctx, record)
	if err != nil || !withdrawn {
		return err == nil
	}
	j.dropWithdrawn(errWithdrawn)
	return false
}

func (j *job) dropWithdrawn(why error) {
	_ = j.unlessDropped(func() error { // if the disk fails, the next try comes here again
		err := j.Store.Update(func(w store.Writer) error {
			return cmp.Or(w.Delete(store.Outbox, j.key), cancelledReceipt(j.record).put(w, j.record.ID))
		})
		if err == nil {
			j.drop(why)
		}
		return err
	})
}

// Defer puts a post that the rate has refused in the outbox, where it waits for its allowance.
func (p *Publisher) Defer(post *posting.Record) error {
	t, key := task{Record: post.Raw, Accepted: p.Verifier.Now().UnixMicro()}, taskKey(post.ID, post.Sum)
	p.mu.Lock()
	isFull := len(p.jobs) >= maxJobs
	t.Caution.Heard = p.heard(post.Author)
	p.mu.Unlock()
	if isFull {
		return ErrOutboxFull
	}
	defer p.wake(true)
	return p.Store.Update(func(w store.Writer) error { return t.put(w, key) })
}
