package api

import (
	"context"
	"slices"
	"strings"

	"github.com/murmur-search/murmur/internal/data/posting"
)

// A published list of mutes is all of its publisher's posts that have MuteListLabel and no text.
// Each has some keys as its payload.
const (
	MuteListLabel  = "has:mutes"
	MaxListedMutes = 4096

	keysPerPart = posting.MaxPayload / len(posting.Key{})
	// maxParts leaves room for a list and its successor.
	maxParts = 2 * MaxListedMutes / keysPerPart
)

// Muting is how identities choose whom their searches leave out. Each as is a local identity, or any key.
type Muting interface {
	// SetMutedAs hides or shows a key's posts and profile. Showing a key overrules the lists that have it.
	SetMutedAs(ctx context.Context, as, key string, muted bool) error
	Mutes(ctx context.Context, as string) (Mutes, error)
	// FollowMutes begins or ends hiding the keys on a publisher's list. To begin it reads the list, and fails with
	// ErrNotFound if there is none.
	FollowMutes(ctx context.Context, as, publisher string, follow bool) (MuteList, error)
	// PublishMutes puts the keys that an identity has muted by now on its public list, and takes off those that it has
	// unmuted on this peer. Or else it withdraws the list. It is BeginMuteListChange and MakeMuteListChange in one.
	PublishMutes(ctx context.Context, as string, public bool) (MuteListReceipt, error)
	// BeginMuteListChange fixes the keys of such a change, and stops the identity's earlier one. It publishes nothing.
	BeginMuteListChange(ctx context.Context, as string, public bool) (*MuteListChange, error)
	// MakeMuteListChange may meet a RateLimitError, and a repeat goes on from there. It fails with ErrConflict once
	// a later change has begun, or the peer has restarted.
	MakeMuteListChange(ctx context.Context, change *MuteListChange) (MuteListReceipt, error)

	// SetMuted and Muted are for the default identity's own mutes.
	SetMuted(ctx context.Context, key string, muted bool) error
	Muted(ctx context.Context) ([]string, error)
}

// Mutes are the keys that an identity has muted itself, and the lists that it follows.
type Mutes struct {
	Keys    []string   `json:"keys"`
	Follows []MuteList `json:"follows"`
}

// MuteList is the Keys that the list which Key has published hides from a follower.
type MuteList struct {
	Key  string   `json:"key"`
	Keys []string `json:"keys"`
}

// MuteListReceipt says how many keys the list of Key now has. It is Pending while any of its writes is.
type MuteListReceipt struct {
	Key    string `json:"key"`
	Listed int    `json:"listed"`
	State  State  `json:"state"`
}

// MuteListPart is one post of a list.
type MuteListPart struct {
	ID   string
	Keys []posting.Key
	// batch names the part that put its keys on the list, which is another if it is a copy.
	batch  string
	isCopy bool
	// pending says that it is still in this peer's outbox, and unseen that it was found only there.
	pending, unseen bool
	// leaving says that its delete is in that outbox, and void that a withdrawal or purge has come after it.
	leaving, void bool
}

func (p MuteListPart) isPending() bool                   { return p.pending }
func (p MuteListPart) isLeaving() bool                   { return p.leaving }
func (p MuteListPart) is(other MuteListPart) bool        { return p.ID == other.ID }
func (p MuteListPart) isAmong(parts []MuteListPart) bool { return slices.ContainsFunc(parts, p.is) }

func (p MuteListPart) draft() Draft {
	draft := Draft{Labels: []string{MuteListLabel}}
	if p.isCopy {
		draft.Labels = append(draft.Labels, p.batch)
	}
	for _, key := range p.Keys {
		draft.Payload = append(draft.Payload, key[:]...)
	}
	return draft
}

// IsMuteListPart reports whether a post belongs to its author's list.
func IsMuteListPart(text string, labels []string) bool {
	return text == "" && slices.Contains(labels, MuteListLabel)
}

// IsMuteListCopy reports whether a part with these labels only keeps keys that another has put on the list.
func IsMuteListCopy(labels []string) bool { return slices.ContainsFunc(labels, namesBatch) }

// MuteListBatchOf names the batch of the part that a write posts or deletes.
func MuteListBatchOf(write PendingWrite) string { return pendingPart(write).batch }

func pendingPart(write PendingWrite) MuteListPart {
	return partOf(strings.TrimSuffix(write.ID, RestoredSuffix), write.Labels, write.Payload)
}

func namesBatch(label string) bool { return strings.HasPrefix(label, batchPrefix) }

func partOf(id string, labels []string, payload []byte) MuteListPart {
	parsed, _ := posting.ParseID(id) // the peer wrote it
	part := MuteListPart{ID: id, batch: batchOf(parsed)}
	if i := slices.IndexFunc(labels, namesBatch); i >= 0 {
		part.batch, part.isCopy = labels[i], true
	}
	for key := range slices.Chunk(payload, len(posting.Key{})) {
		if len(key) == len(posting.Key{}) {
			part.Keys = append(part.Keys, posting.Key(key))
		}
	}
	return part
}

// ReadMuteList returns the newest parts of a publisher's list. It fails with ErrUnavailable if some may be missing.
func ReadMuteList(ctx context.Context, search Searcher, publisher string) ([]MuteListPart, error) {
	return readParts(ctx, search, publisher, maxParts)
}

// ErrWithdrawalUnnoted ends a withdrawal whose note was not saved.
var ErrWithdrawalUnnoted = Errorf(ErrUnavailable,
	"the list's posts are being deleted, but the identity's other devices could not be told; withdraw it again")

var errListUnread = Errorf(ErrUnavailable, "too few replicas answer to read the list of mutes; try again")

func readParts(ctx context.Context, search Searcher, publisher string, enough int) (parts []MuteListPart, err error) {
	posts, err := AllMatches(ctx, search, MuteListLabel+" from:"+publisher, enough, errListUnread)
	for _, post := range posts {
		if IsMuteListPart(post.Text, post.Labels) {
			parts = append(parts, partOf(post.ID, post.Labels, post.Payload))
		}
	}
	return parts, err
}

func (s *signing) own(as string) (string, error) {
	if as != "" && as != DefaultIdentity {
		return "", errOwnKey
	}
	return s.key, nil
}

func (s *signing) SetMutedAs(ctx context.Context, as, key string, muted bool) error {
	as, err := s.own(as)
	if err != nil {
		return err
	}
	return s.Peer.SetMutedAs(ctx, as, key, muted)
}

func (s *signing) Mutes(ctx context.Context, as string) (Mutes, error) {
	as, err := s.own(as)
	if err != nil {
		return Mutes{}, err
	}
	return s.Peer.Mutes(ctx, as)
}

func (s *signing) FollowMutes(ctx context.Context, as, publisher string, follow bool) (MuteList, error) {
	as, err := s.own(as)
	if err != nil {
		return MuteList{}, err
	}
	return s.Peer.FollowMutes(ctx, as, publisher, follow)
}

func (s *signing) PublishMutes(ctx context.Context, as string, public bool) (MuteListReceipt, error) {
	return PublishMutesBy(ctx, s, as, public)
}

func (s *signing) BeginMuteListChange(ctx context.Context, as string, public bool) (*MuteListChange, error) {
	as, err := s.own(as)
	if err != nil {
		return nil, err
	}
	return s.Peer.BeginMuteListChange(ctx, as, public)
}

func (s *signing) MakeMuteListChange(ctx context.Context, change *MuteListChange) (MuteListReceipt, error) {
	if change.Key != s.key {
		return MuteListReceipt{}, errOwnKey
	}
	within := *s
	within.muteListChange = *change
	var unnoted error
	if change.Note != "" {
		_, unnoted = within.Delete(ctx, change.Note, "")
	}
	receipt, err := change.Make(ctx, &within)
	if err == nil && unnoted != nil {
		return MuteListReceipt{}, ErrWithdrawalUnnoted
	}
	if err == nil && len(change.Unmuted) > 0 {
		// The peer finds nothing left to write, and notes the unmutes as published. If not, the next change has them too.
		_, _ = s.Peer.MakeMuteListChange(ctx, change)
	}
	return receipt, err
}

func (s *signing) LastWithdrawal(context.Context) (Withdrawal, error) {
	return Withdrawal{At: s.muteListChange.Withdrawn}, nil
}

func (s *signing) SetMuted(ctx context.Context, key string, muted bool) error {
	return s.SetMutedAs(ctx, "", key, muted)
}

func (s *signing) Muted(ctx context.Context) ([]string, error) {
	mutes, err := s.Mutes(ctx, "")
	return mutes.Keys, err
}

func (s *signing) People(ctx context.Context, request Request) (Answer[Profile], error) {
	request.As = s.key
	return s.Peer.People(ctx, request)
}

func (s *signing) Trending(ctx context.Context, request Request) (Answer[Trend], error) {
	request.As = s.key
	return s.Peer.Trending(ctx, request)
}
