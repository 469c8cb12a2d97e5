package publish

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/disk/store"
)

// Tombstone makes the record that deletes one of the author's posts.
func (p *Publisher) Tombstone(ctx context.Context, author posting.Signer, id posting.ID) (*posting.Record, error) {
	if !id.By(author.Key()) {
		return nil, api.Errorf(api.ErrForbidden, "the post is another identity's")
	}
	tombstone, err := author.Tombstone(id)
	if err != nil || id.IsCutoff() ||
		errors.Is(p.Verifier.Verify(tombstone), posting.ErrFuture) && p.isSurelyNoPost(ctx, tombstone) {
		return nil, errNoSuchPost
	}
	return tombstone, nil
}

// isSurelyNoPost is for a tombstone that no replica would rule on yet. Its date proves nothing, as clocks can go back.
func (p *Publisher) isSurelyNoPost(ctx context.Context, tombstone *posting.Record) bool {
	if _, err := p.Receipt(tombstone.ID); !errors.Is(err, api.ErrNotFound) {
		return false
	}
	found, sure := p.Find(ctx, shard.Author(tombstone.Author, shard.Posts), tombstone.ID)
	return found == nil && sure
}

func (p *Publisher) delete(ctx context.Context, tombstone *posting.Record, origin Origin) (api.State, error) {
	j, err := p.startDelete(tombstone, origin, nil)
	if err != nil {
		return "", err
	}
	state, err := j.await(ctx)
	// On a slow link no repeat ends in time. This peer has seen the delete through, and the post has not shown since.
	if post, seen := p.found.Peek(tombstone.ID); seen && post == nil && state == api.Pending {
		state = api.Saved
	}
	return state, err
}

// startDelete returns the job of a tombstone. A receipt spares it no work, since the network may have lost it.
func (p *Publisher) startDelete(
	tombstone *posting.Record, origin Origin, alongside func(store.Writer) error,
) (*job, error) {
	id := tombstone.ID
	t := task{Record: tombstone.Raw, ByCancel: origin.byCancel, Sent: origin.Adopted}
	t.Asked = origin == Origin{}
	withTask := alongside
	p.halt(id)
	if versions := p.versionsInOutbox(id); len(versions) > 0 {
		t.replace(versions)
		// The tombstone takes their place in one step, so that a crash leaves one or the other.
		withTask = func(w store.Writer) (err error) {
			if alongside != nil {
				err = alongside(w)
			}
			for _, version := range versions {
				err = cmp.Or(err, w.Delete(store.Outbox, version.Key))
			}
			return err
		}
	} else if kept, _ := p.kept(id); kept.State == api.Saved {
		t.Former, t.Admitted = [][]byte{kept.Record}, true
	} else if post, _ := p.found.Peek(id); post != nil {
		t.Former = [][]byte{post}
	} else {
		t.Homes = kept.homes()
	}
	j, err := p.submit(t, tombstone, origin, withTask)
	if err == nil {
		err = j.confirm()
	}
	if err == nil && t.Unfinished {
		err = j.keep()
	}
	p.resume(id)
	return j, err
}

// versionsInOutbox returns the tasks of a post and of its edits. First is the newest that has gone out, or the newest.
func (p *Publisher) versionsInOutbox(id posting.ID) []keyedTask {
	var versions []keyedTask
	var lead *posting.Record
	// A failed store also fails the tombstone.
	_ = p.ownTasks(&id, func(key []byte, t task, record *posting.Record) bool {
		if record.Kind != posting.Post {
			return true
		}
		at := len(versions)
		if lead == nil || t.Sent && !versions[0].Task.Sent || t.Sent == versions[0].Task.Sent && record.Supersedes(lead) {
			lead, at = record, 0
		}
		versions = slices.Insert(versions, at, keyedTask{Key: key, Task: t})
		return true
	})
	return versions
}

// replace has a tombstone's task take over from those of its post's versions.
func (t *task) replace(versions []keyedTask) {
	post := versions[0].Task
	t.Replaced, t.Slot, t.Unfinished = versions, post.Slot, true
	// To earn its tombstone a free admission, a held post would have to be put on its author's shard.
	t.Admitted, t.Admission = post.Admitted && post.Caution.hold() == "", post.Admission
	for _, version := range versions {
		for _, raw := range append([][]byte{version.Task.Record}, version.Task.Former...) {
			if !t.displaces(raw) {
				t.Former = append(t.Former, raw)
			}
		}
	}
}
