package publish

import (
	"context"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/text"
	"github.com/murmur-search/murmur/internal/disk/store"
)

// An edit is published as a post is, and also goes to the terms of the versions that it displaces.

var (
	errDeleted     = api.Errorf(api.ErrNotFound, "the post has been deleted")
	errPostPending = api.Errorf(api.ErrConflict, "the post is still pending; wait, or cancel it and post again")
	errPostUnknown = api.Errorf(api.ErrUnavailable, "too few replicas answer to find the post; try again")
)

// Revising is an edit, and the version of its post that it was made from.
type Revising struct{ Edit, Base *posting.Record }

// ComposeEdit makes the version of a post that has a text. It does even if the newest has that already, since only a
// later date beats an edit that is pending on another device.
func (p *Publisher) ComposeEdit(
	ctx context.Context, author posting.Signer, id posting.ID, to string,
) (Revising, error) {
	if err := text.CheckLabelled(to, nil); err != nil { // a text that is left out must not erase a reply's
		return Revising{}, api.Errorf(api.ErrInvalid, "%w", err)
	}
	base, err := p.NewestVersion(ctx, author.Key(), id)
	switch {
	case err != nil:
		return Revising{}, err
	case base.IsSetRecord():
		return Revising{}, api.Errorf(api.ErrInvalid, "this post is part of a list, and cannot be edited")
	}
	edit, err := author.Edit(base, p.Stamp(), to)
	if err == nil && author.For != nil && p.guessesAfter(base) { // it cannot be marked later
		edit, err = author.AsGuess(edit)
	}
	if err != nil {
		return Revising{}, api.Errorf(api.ErrInvalid, "%w", err)
	}
	return Revising{edit, base}, nil
}

// asEdit signs an exported edit again. Under another key or date its ID keeps only the lineage.
func (p *Publisher) asEdit(author posting.Signer, post *posting.Record, of api.Edited) (*posting.Record, error) {
	id, err := posting.ParseID(of.ID)
	switch {
	case err != nil:
		return nil, err
	case of.Time.After(p.Verifier.Now().Add(FutureSlack)):
		return nil, posting.ErrFuture
	case !id.By(post.Author) || id.Order() != post.ID.Order():
		id = post.ID.WithLineage(id.Lineage())
	}
	first := *post
	first.ID = id
	return author.Edit(&first, of.Time, post.Text)
}

// NewestVersion returns that of a post which can be edited.
func (p *Publisher) NewestVersion(ctx context.Context, author posting.Key, id posting.ID) (*posting.Record, error) {
	if id = p.Current(id); !id.By(author) {
		return nil, api.Errorf(api.ErrForbidden, "the post is another identity's")
	}
	pending, isAdopted, err := p.newestPending(id)
	switch {
	case err != nil:
		return nil, err
	case pending != nil && pending.IsOriginal() && !isAdopted:
		return nil, errPostPending
	case store.Peek(p.Store, func(tx store.Reader) bool { k, _ := keptIn(tx, id); return k.State == api.Deleted }):
		return nil, errDeleted
	}
	found, sure := p.findOwn(ctx, author, id)
	if pending, _, err = p.newestPending(id); err != nil { // it may have got its true date meanwhile
		return nil, err
	}
	post := posting.Merge(posting.Merge(pending, p.SavedPost(id)), found)
	switch {
	case post == nil && sure:
		return nil, errNoSuchPost
	case post == nil:
		return nil, errPostUnknown
	case post.Kind != posting.Post:
		return nil, errDeleted
	}
	return markedOf(post, found), nil
}

// newestPending also reports whether a pending version was found on the network, so that the post is public already.
func (p *Publisher) newestPending(id posting.ID) (pending *posting.Record, isAdopted bool, err error) {
	err = p.ownTasks(&id, func(_ []byte, t task, record *posting.Record) bool {
		pending, isAdopted = posting.Merge(pending, record), isAdopted || t.Adopted
		return true
	})
	return pending, isAdopted, err
}

// Revise publishes an edit.
func (p *Publisher) Revise(ctx context.Context, r Revising) (api.State, error) {
	if p.hasSaved(r.Edit) { // as for a post's repeat, which anybody can send
		p.lookAgain(r.Edit.ID)
		return api.Saved, nil
	}
	t := task{Record: r.Edit.Raw, Guessed: p.guessesAfter(r.Base), Taken: p.thisMoment()}
	if r.Edit.Supersedes(r.Base) {
		t.Former = [][]byte{r.Base.Raw}
		// A repeat takes the place of the first request. If that is too late, it follows it as any edit does.
		if last := p.jobOf(r.Base); last != nil && len(last.first.Former) > 0 && r.Edit.Text == r.Base.Text {
			if anew, err := last.dateNow(); err == nil {
				return p.awaitSignedAnew(ctx, anew)
			}
		}
	}
	j, err := p.submit(t, r.Edit, Origin{}, nil)
	if err != nil {
		return "", err
	}
	return j.awaitRevision(ctx)
}

// awaitRevision is await for an edit, which a delete may have ended.
func (j *job) awaitRevision(ctx context.Context) (api.State, error) {
	state, err := j.await(ctx)
	if state == api.Saved && j.subject.Kind != posting.Post {
		return "", errDeleted
	}
	return state, err
}

// awaitSignedAnew is awaitRevision for an edit that has been put in the outbox. Another request may have taken it out.
func (p *Publisher) awaitSignedAnew(ctx context.Context, edit *posting.Record) (api.State, error) {
	if j := p.jobOf(edit); j != nil {
		return j.awaitRevision(ctx)
	}
	pending, _, err := p.newestPending(edit.ID) // first, since a job leaves its receipt as it leaves the outbox
	switch saved := p.SavedPost(edit.ID); {
	case err != nil:
		return "", err
	case saved != nil && !edit.Supersedes(saved):
		return api.Saved, nil
	case pending != nil && pending.Text == edit.Text:
		return api.Pending, nil
	}
	return "", errCancelled
}

// cancelEdit leaves the post as it was. An edit that may have gone out can only be followed by another.
func (j *job) cancelEdit() error {
	if j.mayBeMade() {
		return errMayBeMade
	}
	return j.leaveOutbox(leaveNothing)
}

// dropEdit ends an edit whose post a purge has deleted. If the disk fails, the next attempt comes here again.
func (j *job) dropEdit() {
	_ = j.unlessDropped(func() error {
		err := j.Store.Update(func(w store.Writer) error { return w.Delete(store.Outbox, j.key) })
		if err == nil {
			j.drop(errDeleted)
		}
		return err
	})
}

// supersedes reports whether a receipt is for a later version than a record.
func (k kept) supersedes(record *posting.Record) bool {
	if k.State != api.Saved || !posting.IsEdit(k.Record) {
		return false
	}
	edit, err := posting.Parse(k.Record)
	return err == nil && edit.Supersedes(record)
}
