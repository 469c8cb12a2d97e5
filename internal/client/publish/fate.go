package publish

import (
	"sync/atomic"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/disk/store"
)

// fate makes sure that a write is refused at once or never.
//
//	undecided ──admitted, or its caller is told "pending"──▶ kept ──▶ saved
//	    │                                                      │
//	    └──refused──▶ dropped ◀──cancelled before it was sent──┘
//
// An undecided write is only in memory, so no copy of the folder holds one that is then refused.
// A kept one is in the outbox. Nothing of a dropped one has left the device but its claims.
type fate struct {
	// deciding is a lock on what follows. It is not a mutex, as its holder waits for the disk.
	deciding chan struct{}
	// latest is the task as the job last saved it, or would have.
	latest task
	// alongside, if set, is written with the task the first time.
	alongside func(store.Writer) error
	// inOutbox may be read without the lock.
	inOutbox atomic.Bool
	// dropped is the reason, if it was.
	dropped  error
	finished bool
	// untold says that the request of a post has yet to be answered, so that nobody knows its ID.
	untold bool
}

var (
	errCancelled = api.Errorf(api.ErrConflict, "the write was cancelled")
	errSent      = api.Errorf(api.ErrConflict, "too late to cancel: the write may already have reached other peers")
	errAdopted   = api.Errorf(api.ErrConflict, "too late to cancel: another device has published this version of the post")
)

// unlessDropped runs f under the lock, or returns why the write was dropped.
func (j *job) unlessDropped(f func() error) error {
	j.deciding <- struct{}{}
	defer func() { <-j.deciding }()
	if j.dropped != nil {
		return j.dropped
	}
	return f()
}

// savedTask returns the task as it is listed, or why it was dropped.
func (j *job) savedTask() (t task, err error) {
	err = j.unlessDropped(func() error { t = j.latest; return nil })
	return t, err
}

// save records the job's progress. Only its own goroutine calls it, and must before it sends the record.
func (j *job) save() error { return j.saveWith(nil) }

// saveWith has also, if set, written in the same update.
func (j *job) saveWith(also func(store.Writer) error) error {
	return j.unlessDropped(func() error {
		if j.latest = j.task; !j.inOutbox.Load() && !j.Sent {
			return nil
		}
		return j.write(also)
	})
}

// keep puts the write in the outbox if it is not there yet. If it returns nil, the write will never be refused.
func (j *job) keep() error {
	if j.inOutbox.Load() {
		return nil
	}
	return j.unlessDropped(func() error {
		if j.finished { // without ever needing the outbox
			return nil
		}
		return j.write(nil)
	})
}

// refuse drops the write, unless it has been kept.
func (j *job) refuse(reason error) {
	_ = j.unlessDropped(func() error { // an earlier reason stands
		if !j.inOutbox.Load() {
			j.drop(reason)
		}
		return nil
	})
}

// withdraw drops a kept write that has not been sent, and has leave write what takes its place.
func (j *job) withdraw(reason error, leave func(store.Writer, task) error) error {
	return j.unlessDropped(func() error {
		if j.latest.Adopted {
			return errAdopted
		} else if j.latest.Sent {
			return errSent
		}
		err := j.Store.Update(func(w store.Writer) error {
			if w.Get(store.Outbox, j.key) == nil {
				return ErrNotPending
			}
			if err := w.Delete(store.Outbox, j.key); err != nil {
				return err
			}
			return leave(w, j.latest)
		})
		if err == nil {
			j.drop(reason)
		}
		return err
	})
}

func (j *job) drop(reason error) {
	j.dropped = reason
	j.slots.uncount(j.record)
	j.stop()
}

// write drops an undecided write that the disk will not take.
func (j *job) write(also func(store.Writer) error) error {
	j.latest.Caution = *j.caution.Load()
	err := j.update(func(w store.Writer) error {
		for _, part := range []func(store.Writer) error{j.alongside, also} {
			if part == nil {
				continue
			}
			if err := part(w); err != nil {
				return err
			}
		}
		if err := noteFormerNames(w, &j.latest); err != nil {
			return err
		}
		return j.latest.put(w, j.key)
	})
	if err == nil {
		j.alongside = nil
		j.inOutbox.Store(true)
	} else if !j.inOutbox.Load() {
		j.drop(err)
	}
	return err
}

// update lets a member's delete, or the removal of a profile, through on a full disk. Any other write of a member
// meets the store's limit only as it enters the outbox, so the outbox's size bounds how far they can pass it.
func (j *job) update(f func(store.Writer) error) error {
	if !j.latest.isDuty() && (j.record.Kind == posting.Tombstone || j.record.IsRemoval() || j.endsInRemoval()) {
		return store.UpdateFromReserve(j.Store, f)
	}
	return j.Store.Update(func(w store.Writer) error {
		if !j.latest.isDuty() && j.inOutbox.Load() {
			w.MarkBegun()
		}
		return f(w)
	})
}

// endsInRemoval reports whether a removal has overtaken a pending profile, which can then only carry that out.
func (j *job) endsInRemoval() bool {
	if j.record.Kind != posting.Profile || !j.inOutbox.Load() {
		return false
	}
	seen := j.Seen(j.record.Author)
	return seen != nil && seen.IsRemoval() && seen.Supersedes(j.record)
}
