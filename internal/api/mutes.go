package api

import (
	"context"
	"encoding/hex"
	"errors"
	"maps"
	"slices"
	"strings"

	"github.com/murmur-search/murmur/internal/posting"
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
	// PublishMutes makes the keys that an identity has muted by now its public list, or else withdraws that.
	// A long list may meet a RateLimitError, and a repeat goes on from there.
	PublishMutes(ctx context.Context, as string, public bool) (MuteListReceipt, error)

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
	// pending says that it is still in this peer's outbox.
	pending bool
}

func isPart(text string, labels []string) bool {
	return text == "" && slices.Contains(labels, MuteListLabel)
}

func partOf(id string, payload []byte) MuteListPart {
	part := MuteListPart{ID: id}
	for key := range slices.Chunk(payload, len(posting.Key{})) {
		if len(key) == len(posting.Key{}) {
			part.Keys = append(part.Keys, posting.Key(key))
		}
	}
	return part
}

// ReadMuteList returns the newest parts of a publisher's list. It fails with ErrUnavailable if some may be missing.
func ReadMuteList(ctx context.Context, search Searcher, publisher string) (parts []MuteListPart, err error) {
	unread := Errorf(ErrUnavailable, "too few replicas answer to read the list of mutes; try again")
	posts, err := AllMatches(ctx, search, MuteListLabel+" from:"+publisher, maxParts, unread)
	for _, post := range posts {
		if isPart(post.Text, post.Labels) {
			parts = append(parts, partOf(post.ID, post.Payload))
		}
	}
	return parts, err
}

// PublishMutesBy is PublishMutes for the identity as, which has this key. It adds parts before it deletes any,
// so that followers never lack a key that stays.
func PublishMutesBy(ctx context.Context, peer Peer, as, key string, public bool) (MuteListReceipt, error) {
	wanted, err := keysToList(ctx, peer, as, public)
	if err != nil {
		return MuteListReceipt{}, err
	}
	parts, err := ownParts(ctx, peer, key)
	if err != nil {
		return MuteListReceipt{}, err
	}
	receipt := MuteListReceipt{Key: key, Listed: len(wanted), State: Saved}
	kept, stale, lacking := revise(parts, wanted)
	pending := slices.ContainsFunc(kept, func(part MuteListPart) bool { return part.pending })
	for payload := range slices.Chunk(lacking, posting.MaxPayload) {
		made, err := peer.Publish(ctx, Draft{Labels: []string{MuteListLabel}, Payload: payload, As: as})
		if err != nil {
			return MuteListReceipt{}, err
		}
		pending = pending || made.State == Pending
	}
	for _, part := range stale {
		state, err := peer.Delete(ctx, part.ID, as)
		if err != nil && !errors.Is(err, ErrNotFound) {
			return MuteListReceipt{}, err
		}
		pending = pending || state == Pending
	}
	if pending {
		receipt.State = Pending
	}
	return receipt, nil
}

func keysToList(ctx context.Context, peer Peer, as string, public bool) (map[posting.Key]bool, error) {
	if !public {
		return map[posting.Key]bool{}, nil
	}
	mutes, err := peer.Mutes(ctx, as)
	switch {
	case err != nil:
		return nil, err
	case len(mutes.Keys) == 0: // or a second device would empty the first one's list
		return nil, Errorf(ErrInvalid, "the identity has muted nobody on this peer. To end its list, withdraw that")
	case len(mutes.Keys) > MaxListedMutes:
		return nil, Errorf(ErrInvalid, "a list holds at most %d keys, and %d are muted", MaxListedMutes, len(mutes.Keys))
	}
	wanted := map[posting.Key]bool{}
	for _, hexKey := range mutes.Keys {
		key, _ := hex.DecodeString(hexKey) // the peer wrote it
		wanted[posting.Key(key)] = true
	}
	return wanted, nil
}

// ownParts returns a list as it will be once this peer's pending writes are saved.
func ownParts(ctx context.Context, peer Peer, key string) ([]MuteListPart, error) {
	writes, err := peer.Pending(ctx) // first, since a post leaves the outbox for the network
	if err != nil {
		return nil, err
	}
	parts, err := ReadMuteList(ctx, peer.Search, key)
	for _, write := range writes {
		id := strings.TrimSuffix(write.ID, RestoredSuffix)
		parts = slices.DeleteFunc(parts, func(part MuteListPart) bool { return part.ID == id })
		if write.Key == key && write.Kind == PostWrite && isPart(write.Text, write.Labels) {
			part := partOf(id, write.Payload)
			part.pending = true
			parts = append(parts, part)
		}
	}
	return parts, err
}

// revise returns the parts that stay, those that must go, and the bytes of the keys that new ones must hold.
// A part with room takes in new keys by being replaced, so that a list never has many more parts than it needs.
func revise(parts []MuteListPart, wanted map[posting.Key]bool) (kept, stale []MuteListPart, lacking []byte) {
	unlisted := maps.Clone(wanted)
	slices.SortStableFunc(parts, func(a, b MuteListPart) int { return len(b.Keys) - len(a.Keys) })
	for _, part := range parts {
		needed := len(part.Keys) == keysPerPart || len(part.Keys) > 0 && len(part.Keys) == len(unlisted)
		if !needed || slices.ContainsFunc(part.Keys, func(key posting.Key) bool { return !unlisted[key] }) {
			stale = append(stale, part)
			continue
		}
		kept = append(kept, part)
		for _, key := range part.Keys {
			delete(unlisted, key)
		}
	}
	for key := range unlisted {
		lacking = append(lacking, key[:]...)
	}
	return kept, stale, lacking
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
	if _, err := s.own(as); err != nil {
		return MuteListReceipt{}, err
	}
	return PublishMutesBy(ctx, s, "", s.key, public)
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
