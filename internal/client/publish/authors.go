package publish

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/disk/store"
)

// jobsOf returns the author's own writes that are under way.
func (p *Publisher) jobsOf(author posting.Key) (jobs []*job) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, j := range p.jobs {
		if j.record.Author == author && !j.isDuty() {
			jobs = append(jobs, j)
		}
	}
	return jobs
}

// Writing reports whether a write of the author's own is under way or in the outbox.
func (p *Publisher) Writing(author posting.Key) bool {
	writing := len(p.jobsOf(author)) > 0
	err := p.ownTasks(nil, func(_ []byte, _ task, record *posting.Record) bool {
		writing = writing || record.Author == author
		return !writing
	})
	return writing || err != nil
}

// Stamp returns a time after that of every post made here so far, and before that of any later one.
func (p *Publisher) Stamp() time.Time { return p.stamp(p.Verifier.Now()) }

// Interrupt stops what is under way of the author's posts that have become barred. Each then waits in the outbox.
func (p *Publisher) Interrupt(author posting.Key) {
	var barred []*job
	for _, j := range p.jobsOf(author) {
		if j.record.Kind == posting.Post && p.Barred(j.record) != nil {
			barred = append(barred, j)
		}
	}
	stopAll(barred)
}

// SavedPosts returns the author's posts that this peer has saved, and does not know to be deleted.
func (p *Publisher) SavedPosts(author posting.Key) ([]posting.ID, error) {
	return store.Read(p.Store, func(tx store.Reader) (ids []posting.ID) {
		for key, value := range store.Under(tx, store.Receipts, nil) {
			var k kept
			if id := posting.ID(key); id.By(author) && cbor.Unmarshal(value, &k) == nil && k.State == api.Saved {
				ids = append(ids, id)
			}
		}
		return ids
	})
}

// UnsettledPosts returns the author's posts that are in the outbox, or whose deletes are and know their terms.
func (p *Publisher) UnsettledPosts(author posting.Key) (ids []posting.ID, err error) {
	err = p.ownTasks(nil, func(_ []byte, t task, record *posting.Record) bool {
		if record.Author == author && (record.Kind == posting.Post || record.Kind == posting.Tombstone && t.knowsTerms()) {
			ids = append(ids, record.ID)
		}
		return true
	})
	return ids, err
}

// CancelUnsentOf cancels some of the author's unsent posts.
func (p *Publisher) CancelUnsentOf(author posting.Key, which func(*posting.Record) bool) error {
	var posts []*posting.Record
	err := p.ownTasks(nil, func(_ []byte, _ task, record *posting.Record) bool {
		if record.Author == author && record.Kind == posting.Post {
			posts = append(posts, record)
		}
		return true
	})
	for _, post := range posts {
		if which(post) {
			err = errors.Join(err, p.CancelUnsent(post.ID))
		}
	}
	return err
}

// DeleteInBulk is Delete for a caller that bounds its own writes. It returns Pending
// only once the delete waits for the rate or for its post, which may take for ever.
// alongside, if set, is written as the delete enters the outbox.
func (p *Publisher) DeleteInBulk(
	ctx context.Context, tombstone *posting.Record, alongside func(store.Writer) error,
) (api.State, error) {
	j, err := p.startDelete(tombstone, Origin{unbounded: true}, alongside)
	for err == nil {
		var state api.State
		if state, err = j.await(ctx); state == api.Saved || j.waitsFor() != api.ForNetwork || j.ctx.Err() != nil {
			return state, err
		}
	}
	return "", err
}

func (j *job) waitsFor() api.Wait {
	switch {
	case j.isHeld() || j.isAhead(j.record):
		return api.ForConfirmation
	case j.spent.Load() == j.period():
		return api.ForRate
	case j.awaitsPost.Load():
		return api.ForPost
	}
	return api.ForNetwork
}

// GiveUpRecalls withdraws the author's deletes that have not met their posts, once a purge has done their work.
func (p *Publisher) GiveUpRecalls(author posting.Key) error {
	for _, j := range p.jobsOf(author) {
		if j.record.Kind != posting.Tombstone || p.Undelivered(j.record.ID) != nil {
			continue
		}
		if err := j.leaveOutbox(leaveNothing); err != nil && !errors.Is(err, api.ErrConflict) && !errors.Is(err, api.ErrNotFound) {
			return err
		}
	}
	return nil
}

// IsSetRecord reports whether a post that is about to be deleted is known to be a record of one of its author's sets.
func (p *Publisher) IsSetRecord(id posting.ID) bool {
	receipt, _ := p.kept(id)
	found, _ := p.found.Peek(id)
	versions := [][]byte{receipt.Record, found}
	_ = p.ownTasks(&id, func(_ []byte, t task, _ *posting.Record) bool { // a failed store also fails the delete
		versions = append(append(versions, t.Record), t.Former...)
		return true
	})
	return slices.ContainsFunc(versions, func(raw []byte) bool {
		post, err := posting.Parse(raw)
		return err == nil && post.Kind == posting.Post && post.IsSetRecord()
	})
}
