package publish

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	"github.com/murmur-search/murmur/internal/posting"
	"github.com/murmur-search/murmur/internal/quorum"
	"github.com/murmur-search/murmur/internal/store"
)

// A copy of a folder cannot know whether its original has cancelled a delete, and a delete is final.
// So one that could still be cancelled waits until it is asked for again, or is found on the network.

// SuspendDeletes is part of the update that marks a store as a copy.
func SuspendDeletes(w store.Writer) (err error) {
	deletes := map[string]task{}
	someTasksOf(w, nil, func(key []byte) bool { return !isDuty(key) }, func(key []byte, t task, record *posting.Record) bool {
		if record.Kind == posting.Tombstone && t.isCancellable() {
			deletes[string(key)] = t
		}
		return true
	})
	for key, t := range deletes {
		t.Unconfirmed = true
		err = cmp.Or(err, t.put(w, []byte(key)))
	}
	return err
}

// suspension holds the job of such a delete.
type suspension struct {
	unconfirmed atomic.Bool
	// held ends with the job, or once it is confirmed.
	held    context.Context
	release context.CancelFunc
}

// confirm lets a suspended delete go on, across restarts too.
func (j *job) confirm() error {
	if !j.unconfirmed.Load() {
		return nil
	}
	return j.unlessDropped(func() error {
		if !j.unconfirmed.Load() { // the job may have ended since
			return nil
		}
		if err := j.write(); err != nil {
			return err
		}
		j.unconfirmed.Store(false)
		j.release()
		return nil
	})
}

// awaitConfirmation returns once the job may run, or has been stopped.
func (j *job) awaitConfirmation() {
	for pause := time.Duration(0); j.unconfirmed.Load() && quorum.Sleep(j.held, pause); pause = min(2*pause+firstLook, longestWatch) {
		if found, sure := j.FindPost(j.held, j.record.Author, j.record.ID); found != nil && found.Kind == posting.Tombstone {
			_ = j.confirm() // or else after the next look
		} else if sure {
			<-j.held.Done()
		}
	}
}
