package publish

import (
	"cmp"
	"context"
	"errors"
	"strings"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/disk/store"
)

// Cancel takes a write out of the outbox. A post that may have been sent is deleted instead, which may stay pending.
func (p *Publisher) Cancel(ctx context.Context, id string) (api.State, error) {
	done, err := p.takeCancelTurn(ctx, id)
	if err != nil {
		return "", err
	}
	defer done()
	j, err := p.pendingJob(id)
	if err != nil {
		return "", err
	}
	state, err := j.cancel(ctx)
	if err == nil && state != api.Pending && state != api.Recalled {
		state = api.Cancelled
	}
	return state, err
}

// cancel goes by the submitted record. That is the listed one until the job adopts another, which withdraw refuses.
func (j *job) cancel(ctx context.Context) (api.State, error) {
	isLost := j.hold() == api.ByLoss
	switch j.record.Action() {
	case posting.Original:
		return j.cancelPost(ctx)
	case posting.Edit:
		if isLost && j.first.Sent { // it was saved, and stands for its whole post
			return j.cancelPost(ctx)
		}
		return "", j.cancelEdit()
	case posting.Delete, posting.Retraction, posting.Cutoff:
		if j.first.ByCancel {
			return j.await(ctx)
		}
	}
	switch {
	case isLost:
		return "", j.unlessDropped(j.forgetLost)
	case j.mayBeMade():
		return "", errMayBeMade
	case j.record.Kind == posting.Profile:
		return "", j.cancelProfile(ctx)
	}
	return j.cancelDelete()
}

var errMayBeMade = api.Errorf(api.ErrUnavailable,
	"this write may have been made before the folder was restored; try again once the network can tell")

// mayBeMade reports whether the original of a copied folder may have sent the write.
func (j *job) mayBeMade() bool { return j.caution.Load().Copied && !j.unmade.Load() }

func (p *Publisher) takeCancelTurn(ctx context.Context, id string) (done func(), err error) {
	return p.TakeTurn(ctx, "cancel "+id)
}

// pendingJob returns the job that a pending id names. A post comes before a delete of the same id.
func (p *Publisher) pendingJob(id string) (*job, error) {
	if first, err := posting.ParseID(strings.TrimSuffix(id, api.RestoredSuffix)); err == nil && p.Current(first) != first {
		id = p.Current(first).String()
	}
	var key []byte
	missing := ErrNotPending
	err := p.ownTasks(nil, func(k []byte, t task, record *posting.Record) bool {
		switch pendingID(k, t, record) {
		case id:
			key = k
			return record.Kind == posting.Tombstone
		case id + api.RestoredSuffix:
			missing = api.Errorf(api.ErrConflict, "its delete has been cancelled, and the post is pending again as %s", id+api.RestoredSuffix)
		}
		return true
	})
	if err != nil {
		return nil, err
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if j := p.jobAt(key); j != nil {
		return j, nil
	}
	return nil, missing
}

// leaveOutbox is withdraw, and waits for the job's end.
func (j *job) leaveOutbox(leave func(store.Writer, task) error) error {
	err := j.withdraw(errCancelled, leave)
	if err == nil {
		<-j.done
	}
	return err
}

func leaveNothing(store.Writer, task) error { return nil }

// CancelUnsent cancels a post if it is pending and has not been sent.
func (p *Publisher) CancelUnsent(id posting.ID) error {
	j, err := p.pendingJob(id.String())
	if err == nil && j.record.IsOriginal() {
		err = j.withdrawPost()
	}
	if errors.Is(err, api.ErrConflict) || errors.Is(err, api.ErrNotFound) {
		return nil
	}
	return err
}

func (j *job) withdrawPost() error {
	err := j.leaveOutbox(func(w store.Writer, _ task) error { return cancelledReceipt(j.record).put(w, j.record.ID) })
	if err == nil {
		j.Found(j.record) // a delete that follows can then be listed with its text
		j.watchRecalls()
	}
	return err
}

func (j *job) cancelPost(ctx context.Context) (api.State, error) {
	err := errMayBeMade
	if j.first.Adopted || !j.mayBeMade() {
		err = j.withdrawPost()
	}
	signer, ok := j.secretOf(j.record.Author)
	if !errors.Is(err, errSent) && !errors.Is(err, errMayBeMade) || !ok {
		return "", err
	}
	tombstone, err := signer.Tombstone(j.record.ID)
	if err != nil {
		return "", err
	}
	return j.delete(ctx, tombstone, Origin{byCancel: true, unbounded: true})
}

// cancelDelete puts the tasks back whose place the delete has taken.
func (j *job) cancelDelete() (api.State, error) {
	state := api.Cancelled
	err := j.leaveOutbox(func(w store.Writer, t task) (err error) {
		if t.Recalled {
			state = api.Recalled
		}
		for _, replaced := range t.Replaced {
			replaced.Task.Restored = true
			err = cmp.Or(err, replaced.Task.put(w, replaced.Key))
		}
		return err
	})
	if err != nil {
		return "", err
	}
	if receipt, _ := j.kept(j.record.ID); receipt.State == api.Deleted {
		return "", api.Errorf(api.ErrConflict, "the repeat is no longer pending, but the post had been deleted before")
	}
	return state, nil
}
