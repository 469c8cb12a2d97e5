package run

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/lab/fleet"
	"github.com/murmur-search/murmur/internal/lab/history"
	"github.com/murmur-search/murmur/internal/lab/workload"
)

// edit is an edit that was sent, and the searches that show what became of it.
type edit struct {
	origin  *fleet.Peer
	reply   history.Edit
	queries []string
	pending atomic.Bool
}

// editLater makes each of a post's edits when it is due, the first from the post's own device as likely as not.
func (r *runner) editLater(p post, request workload.Request) {
	for i, planned := range request.Edits {
		due, pick := request.Due+planned.After, request.Pick+request.Pick%2+uint64(2*i)
		r.requests.Go(func() {
			if !r.until(due) {
				return
			}
			if c, ok := r.member(pick); ok && c.editFully(due, p, planned.Text) {
				r.lookForEdit(workload.EditQueries(p.text, planned.Text, p.time), pick+1)
			}
		})
	}
}

// editFully reports whether the edit was saved. A repeat would be another edit, so it watches the pending writes.
func (c client) editFully(due time.Duration, p post, text string) bool {
	e := &edit{origin: c.peer, reply: c.edit(due, p, text), queries: workload.EditQueries(p.text, text, p.time)}
	e.pending.Store(e.reply.State == history.Pending)
	c.edits.add(e)
	if e.reply.State != history.Pending {
		return e.reply.State == history.Saved
	}
	c.retry(e.reply.Generation, func() bool {
		look := c.pollEdit(e)
		if look.State == history.Saved {
			c.rec.Add(look)
			e.pending.Store(false)
		}
		return !e.pending.Load()
	})
	return !e.pending.Load()
}

func (c client) edit(due time.Duration, p post, text string) history.Edit {
	c.written.Add(1)
	entry := history.Edit{ID: p.id, Text: text}
	entry.Op = c.call(due, func(ctx context.Context, s *fleet.Session) error {
		name, err := c.identity(ctx, s, p.author)
		if err != nil {
			return err
		}
		c.rec.Add(history.Edit{Op: c.announcement(due, s), ID: p.id, Text: text})
		state, err := s.Client.Edit(ctx, p.id, api.Edit{Text: text, As: name})
		switch entry.State = string(state); {
		case isRefusal(err):
			entry.State, err = history.Refused, nil
		case errors.Is(err, api.ErrNotFound):
			entry.State, err = history.NoSuchPost, nil
		}
		return err
	})
	c.Progress.writes.Add(1)
	c.rec.Add(entry)
	return entry
}

// pollEdit calls an edit saved once its peer lists no write of its post. The lab cancels none.
func (c client) pollEdit(e *edit) history.Edit {
	entry := history.Edit{ID: e.reply.ID, Text: e.reply.Text}
	entry.Op = c.call(c.now(), func(ctx context.Context, s *fleet.Session) error {
		writes, err := s.Client.Pending(ctx)
		if err != nil || s.Generation != e.reply.Generation {
			return err
		}
		entry.State = history.Saved
		for _, w := range writes {
			if w.Post == entry.ID || w.ID == entry.ID {
				entry.State, entry.Held = history.Pending, string(w.Held)
			}
		}
		return nil
	})
	entry.Due = e.reply.Due
	return entry
}

// lookForEdit searches from other peers as soon as an edit is due, while the faults last.
func (r *runner) lookForEdit(queries []string, pick uint64) {
	if r.now()+dueAfter >= r.Settings.For || !r.sleep(dueAfter) {
		return
	}
	for i, query := range queries {
		if c, ok := r.member(pick + uint64(i)); ok {
			c.occasion = history.AfterChange
			r.requests.Go(func() { c.search(r.now(), api.Request{Query: query}, "") })
		}
	}
}

// auditEdits asks after the edits that are still pending.
func (r *runner) auditEdits() {
	for _, e := range r.edits.all() {
		if s := e.origin.Session(); e.pending.Load() && s != nil && s.Generation == e.reply.Generation {
			r.rec.Add(client{runner: r, peer: e.origin, auditing: true}.pollEdit(e))
		}
	}
}
