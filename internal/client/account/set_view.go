package account

import (
	"context"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/client/search"
	"github.com/murmur-search/murmur/internal/data/keyset"
	"github.com/murmur-search/murmur/internal/data/posting"
)

// ownSet is what this peer knows of a set that it changes.
type ownSet struct {
	owner posting.Key
	label string
	// read has the network's records by ID, as of the current change's last read. It is nil before the first.
	read map[string]keyset.Record
	// written are this peer's writes that no read has agreed with yet, since a search may lag by 10 s. A delete is nil.
	written map[posting.ID]*posting.Record
}

func (a *Account) searchSet(ctx context.Context, request api.Request) (api.Answer[api.Post], error) {
	return a.reader.Posts(ctx, request, search.Me{Hides: a.Hides(request)})
}

// isWithdrawn reports whether the network has a withdrawal that voids a set record.
func (a *Account) isWithdrawn(ctx context.Context, post *posting.Record) (bool, error) {
	labels := posting.SetOf(post.Text, post.Labels) + " " + keyset.WithdrawalLabel
	withdrawals, err := api.ReadSet(ctx, a.searchSet, post.Author.String(), labels, math.MaxInt)
	return keyset.Record{Labels: post.Labels}.Epoch() < withdrawals.Epoch(), err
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
	for id, post := range s.written {
		if delete(records, id.String()); post != nil {
			records[id.String()] = a.setRecord(post)
		}
	}
	for _, w := range outbox {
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

// refresh reads the set. Where that disagrees with a write of this peer, the author's shard is asked for the ID.
func (a *Account) refresh(ctx context.Context, s *ownSet, outbox []api.PendingWrite) error {
	set, err := api.ReadSet(ctx, a.searchSet, s.owner.String(), s.label, math.MaxInt)
	if err != nil {
		return err
	}
	s.read = map[string]keyset.Record{}
	for _, r := range set {
		s.read[r.ID] = r
	}
	for _, id := range slices.SortedFunc(maps.Keys(s.written), posting.ID.Compare) {
		_, shows := s.read[id.String()]
		if slices.ContainsFunc(outbox, func(w api.PendingWrite) bool { return strings.HasPrefix(w.ID, id.String()) }) {
			continue
		}
		if shows != (s.written[id] != nil) {
			found, sure := a.findPost(ctx, s.owner, id)
			if !sure {
				return api.ErrSetUnread
			}
			if s.written[id] = nil; found != nil && found.Kind == posting.Post {
				s.written[id] = found
			}
		}
		if shows == (s.written[id] != nil) {
			delete(s.written, id)
		}
	}
	return nil
}

func (a *Account) setRecord(post *posting.Record) keyset.Record {
	return keyset.Record{
		ID: post.ID.String(), Signed: post.Signed(a.rules.ID()), Time: post.ID.Time(),
		Labels: post.Labels, Payload: post.Payload,
	}
}
