package publish

import (
	"cmp"
	"encoding/base64"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/disk/store"
)

// ErrNotPending answers a cancel that finds nothing.
var ErrNotPending = api.Errorf(api.ErrNotFound, "no write with this id is pending; it may have been saved")

// pendingID names a write in the outbox. A profile has its key's name, since several versions may be pending.
// A post that a cancel has restored is named apart from its delete, or a repeat of that cancel would take it too.
func pendingID(key []byte, t task, record *posting.Record) string {
	switch record.Action() {
	case posting.Original:
		if t.Restored {
			return record.ID.String() + api.RestoredSuffix
		}
	case posting.Edit:
		return "e" + base64.RawURLEncoding.EncodeToString(key[len(record.ID):])
	case posting.NoAction:
		return "p" + base64.RawURLEncoding.EncodeToString(key[len(record.ID):])
	case posting.Delete, posting.Retraction, posting.Cutoff:
	}
	return record.ID.String()
}

// PendingID returns the id under which a submitted record is listed while it is pending.
func PendingID(record *posting.Record) string {
	return pendingID(taskKey(record.ID, record.Sum), task{}, record)
}

// ownTasksIn is tasksOf without the duties.
func ownTasksIn(tx store.Reader, id *posting.ID, f func(key []byte, t task, r *posting.Record) bool) {
	someTasksOf(tx, id, func(key []byte) bool { return !isDuty(key) }, f)
}

func (p *Publisher) ownTasks(id *posting.ID, f func(key []byte, t task, r *posting.Record) bool) error {
	return p.Store.View(func(tx store.Reader) error {
		ownTasksIn(tx, id, f)
		return nil
	})
}

// Pending lists this peer's own writes in the outbox, oldest first, without the identities' names.
func (p *Publisher) Pending() ([]api.PendingWrite, error) {
	waits, holds := map[string]api.Wait{}, map[string]api.Hold{}
	p.mu.Lock()
	for key, j := range p.jobs {
		waits[key], holds[key] = j.waitsFor(), j.hold()
	}
	p.mu.Unlock()
	writes := []api.PendingWrite{}
	var records []*posting.Record
	var tasks []task
	err := p.ownTasks(nil, func(key []byte, t task, record *posting.Record) bool {
		write := describe(t, record)
		write.ID, write.Waiting = pendingID(key, t, record), cmp.Or(waits[string(key)], write.Waiting)
		write.Held = cmp.Or(holds[string(key)], write.Held)
		writes, records, tasks = append(writes, write), append(records, record), append(tasks, t)
		return true
	})
	for i, record := range records {
		switch {
		case record.IsOriginal() && !writes[i].Cancellable && !tasks[i].Adopted:
			_, writes[i].Cancellable = p.secretOf(record.Author)
		case record.Kind == posting.Profile:
			p.describeEdit(&writes[i], tasks[i], record)
		}
	}
	slices.SortStableFunc(writes, func(a, b api.PendingWrite) int { return a.Since.Compare(b.Since) })
	return writes, err
}

func describe(t task, record *posting.Record) api.PendingWrite {
	write := api.PendingWrite{Key: record.Author.String(), Waiting: api.ForNetwork, Cancellable: t.isCancellable()}
	if write.Held = t.Caution.hold(); write.Held != "" {
		write.Waiting = api.ForConfirmation
	}
	dated := int64(record.ID.Order()) // the first release did not note when it accepted a write
	switch record.Action() {
	case posting.Original, posting.Edit:
		write.Kind, write.Time, write.Text, write.Payload = api.PostWrite, record.ID.Time(), record.Text, record.Payload
		if write.Labels = record.Labels; record.IsEdit() {
			write.Kind, write.Post = api.EditWrite, record.ID.String()
		}
	case posting.Delete, posting.Retraction, posting.Cutoff:
		write.Kind, write.Time = api.DeleteWrite, record.ID.Time()
		if len(t.Former) > 0 {
			if post, err := posting.Parse(t.Former[0]); err == nil {
				write.Text, write.Labels = post.Text, post.Labels
			}
		}
	default:
		write.Kind, dated = api.ProfileWrite, int64(record.Version)*1000
	}
	write.Since = time.UnixMicro(cmp.Or(t.Accepted, dated)).UTC()
	return write
}

// secretOf returns the signer of an author whose secret is on this peer.
func (p *Publisher) secretOf(author posting.Key) (posting.Signer, bool) {
	signer, ok := p.Signer(author)
	return signer, ok && signer.For == nil
}
