package publish

import (
	"cmp"
	"context"
	"encoding/base64"
	"errors"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/posting"
	"github.com/murmur-search/murmur/internal/store"
)

// ErrNotPending answers a cancel that finds nothing.
var ErrNotPending = api.Errorf(api.ErrNotFound, "no write with this id is pending; it may have been saved")

// pendingID names a write in the outbox. A profile has its key's name, since several versions may be pending.
func pendingID(key []byte, record *posting.Record) string {
	if record.Kind == posting.Profile {
		return "p" + base64.RawURLEncoding.EncodeToString(key[len(record.ID):])
	}
	return record.ID.String()
}

// ownTasks is tasksOf without the duties.
func (p *Publisher) ownTasks(id *posting.ID, f func(key []byte, t task, r *posting.Record) bool) error {
	return p.Store.View(func(tx store.Reader) error {
		tasksOf(tx, id, func(key []byte, t task, record *posting.Record) bool { return t.Pause > 0 || f(key, t, record) })
		return nil
	})
}

// Pending lists this peer's own writes in the outbox, oldest first, without the identities' names.
func (p *Publisher) Pending() ([]api.PendingWrite, error) {
	waits := map[string]api.Wait{}
	p.mu.Lock()
	for key, j := range p.jobs {
		waits[key] = j.waitsFor()
	}
	p.mu.Unlock()
	writes := []api.PendingWrite{}
	err := p.ownTasks(nil, func(key []byte, t task, record *posting.Record) bool {
		write := describe(t, record)
		write.ID, write.Waiting = pendingID(key, record), cmp.Or(waits[string(key)], write.Waiting)
		writes = append(writes, write)
		return true
	})
	for i, write := range writes {
		if !write.Cancellable && write.Kind == api.PostWrite {
			author, _ := posting.ParseKey(write.Key) // describe wrote it
			_, writes[i].Cancellable = p.secretOf(author)
		}
	}
	slices.SortStableFunc(writes, func(a, b api.PendingWrite) int { return a.Since.Compare(b.Since) })
	return writes, err
}

func describe(t task, record *posting.Record) api.PendingWrite {
	write := api.PendingWrite{Key: record.Author.String(), Waiting: api.ForNetwork, Cancellable: !t.Sent}
	dated := int64(record.ID.Order()) // the first release did not note when it accepted a write
	switch record.Kind {
	case posting.Post:
		write.Kind, write.Time, write.Text, write.Payload = api.PostWrite, record.ID.Time(), record.Text, record.Payload
	case posting.Tombstone:
		write.Kind, write.Time = api.DeleteWrite, record.ID.Time()
		if len(t.Former) > 0 {
			if post, err := posting.Parse(t.Former[0]); err == nil {
				write.Text = post.Text
			}
		}
	default:
		write.Kind, dated = api.ProfileWrite, int64(record.Version)*1000
		write.Profile = &api.ProfileDraft{Username: record.Username, DisplayName: record.DisplayName, Bio: record.Text, Payload: record.Payload}
	}
	write.Since = time.UnixMicro(cmp.Or(t.Accepted, dated)).UTC()
	return write
}

// secretOf returns the signer of an author whose secret is on this peer.
func (p *Publisher) secretOf(author posting.Key) (posting.Signer, bool) {
	signer, ok := p.Signer(author)
	return signer, ok && signer.For == nil
}

// PendingProfiles returns the versions of an author's profile that are in the outbox.
func (p *Publisher) PendingProfiles(author posting.Key) (profiles []*posting.Record, err error) {
	err = p.ownTasks((*posting.ID)(&author), func(_ []byte, _ task, record *posting.Record) bool {
		profiles = append(profiles, record)
		return true
	})
	return profiles, err
}

// Cancel takes a write out of the outbox. A post that may have been sent is deleted instead, which may stay pending.
func (p *Publisher) Cancel(ctx context.Context, id string) (api.State, error) {
	var key []byte
	err := p.ownTasks(nil, func(k []byte, _ task, record *posting.Record) bool {
		if pendingID(k, record) == id {
			key = k
		}
		return key == nil
	})
	if err != nil {
		return "", err
	}
	p.mu.Lock()
	j := p.jobAt(key)
	p.mu.Unlock()
	if j == nil {
		return "", ErrNotPending
	}
	err = j.withdraw(func(w store.Writer, t task) error {
		switch {
		case j.record.Kind == posting.Post:
			return kept{State: api.Cancelled}.put(w, j.record.ID)
		case t.Unfinished:
			post := task{Record: t.Former[0], Slot: t.Slot, Admitted: t.Admitted, Sent: t.Admitted, Admission: t.Admission, Accepted: t.Accepted}
			return post.put(w, taskKey(j.record.ID, posting.SumOf(post.Record)))
		}
		return nil
	})
	if err == nil {
		if j.record.Kind == posting.Post {
			p.Found(j.record) // a delete may follow, to bar it from backups, and must not wait for it
		}
		<-j.done
		return api.Cancelled, nil
	}
	signer, ok := p.secretOf(j.record.Author)
	if !errors.Is(err, errSent) || j.record.Kind != posting.Post || !ok {
		return "", err
	}
	tombstone, err := signer.Tombstone(j.record.ID)
	if err != nil {
		return "", err
	}
	state, err := p.Delete(ctx, tombstone)
	if state == api.Saved {
		state = api.Cancelled
	}
	return state, err
}
