package account

import (
	"context"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/client/follows"
	"github.com/murmur-search/murmur/internal/client/search"
	"github.com/murmur-search/murmur/internal/data/keyset"
	"github.com/murmur-search/murmur/internal/data/posting"
)

// setName identifies one of an author's sets.
type setName struct {
	owner posting.Key
	label string
}

// maxKeys is the most that a change lets the set have.
func (n setName) maxKeys() int {
	if n.label == api.FollowsLabel {
		return api.MaxFollows
	}
	return api.MaxListedMutes
}

// ownSet is what this peer knows of a set that it changes.
type ownSet struct {
	setName
	// read has the network's records by ID, as of the current change's last read. It is nil before the first.
	read map[string]keyset.Record
	// copied says how complete that read was.
	copied follows.Copy
	// written are this peer's writes that a read may still lack.
	written map[posting.ID]*ownWrite
}

// showsWithin is how long after it is saved a search may lack a write.
const showsWithin = 10 * time.Second

type ownWrite struct {
	// post is nil if the record is deleted.
	post *posting.Record
	// settled is when the write was first found to have left the outbox.
	settled time.Time
}

func (a *Account) searchSet(ctx context.Context, request api.Request) (api.Answer[api.Post], error) {
	return a.reader.Posts(ctx, request, search.Me{Hides: a.Hides(request)})
}

// readSet also returns a copy of its keys, which says how complete all of its pages were.
func (a *Account) readSet(ctx context.Context, name setName, enough int) (keyset.Set, follows.Copy, error) {
	c := follows.Copy{AsOf: time.Now()}
	dating := func(ctx context.Context, request api.Request) (api.Answer[api.Post], error) {
		page, err := a.reader.DatedPosts(ctx, request, search.Me{Hides: a.Hides(request)})
		if page.AsOf.IsZero() { // it vouches for nothing, and is read again
			return page.Answer, err
		}
		if page.AsOf.Before(c.AsOf) {
			c.AsOf = page.AsOf
		}
		if i := slices.IndexFunc(page.Shards, func(s api.ShardAnswer) bool { return s.Gap != "" }); i >= 0 {
			c.Losses = []api.ShardAnswer{page.Shards[i]}
		}
		return page.Answer, err
	}
	set, err := api.ReadSet(ctx, dating, name.owner.String(), name.label, enough)
	c.Keys = keysIn(set)
	return set, c, err
}

// readList has room for a list whose keys are all in two records, as while it changes.
func (a *Account) readList(ctx context.Context, name setName) (follows.Copy, error) {
	_, c, err := a.readSet(ctx, name, 2*name.maxKeys()+1)
	return c, err
}

// copyOf returns a view as a copy, which is as complete as the last read.
func (s *ownSet) copyOf(view keyset.Set) follows.Copy {
	c := s.copied
	c.Keys = keysIn(view)
	return c
}

// view returns the set with this peer's pending writes applied, and whether it has any. If the network is lost in the
// middle of a change, the last read stands in, so that the outbox can take the rest.
func (a *Account) view(ctx context.Context, s *ownSet) (_ keyset.Set, pending bool, err error) {
	outbox, err := a.publisher.Pending() // first, since a post leaves the outbox for the network
	if err != nil {
		return nil, false, err
	}
	outbox = slices.DeleteFunc(outbox, func(w api.PendingWrite) bool { return w.Key != s.owner.String() })
	err = a.refresh(ctx, s, outbox)
	records := map[string]keyset.Record{}
	maps.Copy(records, s.read)
	for id, w := range s.written {
		if delete(records, id.String()); w.post != nil {
			records[id.String()] = a.setRecord(w.post)
		}
	}
	for _, w := range outbox {
		pending = pending || w.Kind == api.PostWrite && posting.RemovesFrom(w.Text, w.Labels) == s.label
		id := strings.TrimSuffix(w.ID, api.RestoredSuffix)
		parsed, _ := posting.ParseID(id) // a profile's is no post's, and is in no set
		shown, isRead := s.read[id]
		if _, isWritten := s.written[parsed]; !isRead && !isWritten && posting.SetOf(w.Text, w.Labels) != s.label {
			continue
		}
		if pending = true; w.Kind == api.PostWrite {
			records[id] = keyset.Record{ID: id, Labels: w.Labels, Payload: w.Payload, Pending: true}
		} else {
			shown.ID, shown.Deleting = id, true
			records[id] = shown
		}
	}
	if err != nil && (s.read == nil || !pending) {
		return nil, false, err
	}
	byID := func(a, b keyset.Record) int { return strings.Compare(a.ID, b.ID) }
	return slices.SortedFunc(maps.Values(records), byID), pending, nil
}

// refresh reads the set, and forgets the writes that the read must reflect.
func (a *Account) refresh(ctx context.Context, s *ownSet, outbox []api.PendingWrite) error {
	began := time.Now()
	set, copied, err := a.readSet(ctx, s.setName, math.MaxInt)
	if err != nil {
		return err
	}
	s.read, s.copied = map[string]keyset.Record{}, copied
	for _, r := range set {
		if !a.isPurged(s.owner, r.ID) {
			s.read[r.ID] = r
		}
	}
	for _, id := range slices.SortedFunc(maps.Keys(s.written), posting.ID.Compare) {
		w, name := s.written[id], id.String()
		if slices.ContainsFunc(outbox, func(pending api.PendingWrite) bool { return strings.HasPrefix(pending.ID, name) }) {
			continue
		}
		if w.settled.IsZero() {
			w.settled = began
		}
		if _, shows := s.read[name]; began.Sub(w.settled) > showsWithin {
			delete(s.written, id)
		} else if shows != (w.post != nil) {
			w.post = a.whatBecameOf(ctx, s.owner, id, w.post)
		}
	}
	return nil
}

// whatBecameOf tells a read that lags from a write that has been cancelled, or undone by another device.
func (a *Account) whatBecameOf(
	ctx context.Context, author posting.Key, id posting.ID, was *posting.Record,
) *posting.Record {
	found, sure := a.findPost(ctx, author, id)
	receipt, _ := a.publisher.Receipt(id) // another device's post has none
	isDue := a.clock.Now().Sub(id.Time()) > showsWithin
	switch {
	case a.isPurged(author, id.String()):
		return nil
	case found != nil && found.Kind == posting.Post:
		return found
	case found != nil, receipt.State == api.Deleted, sure && isDue:
		return nil
	}
	return was
}

// isPurged reports whether this peer has heard of a purge that deletes a record.
func (a *Account) isPurged(author posting.Key, encodedID string) bool {
	id, _ := posting.ParseID(encodedID) // a read has given it
	return a.publisher.IsPurged(author, id)
}

func (a *Account) setRecord(post *posting.Record) keyset.Record {
	return keyset.Record{
		ID: post.ID.String(), Signed: post.Signed(a.rules.ID()), Time: post.ID.Time(),
		Labels: post.Labels, Payload: post.Payload,
	}
}
