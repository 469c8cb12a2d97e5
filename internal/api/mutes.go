package api

import (
	"context"

	"github.com/murmur-search/murmur/internal/data/posting"
)

// A published list of mutes is its publisher's set with MuteListLabel. Package keyset has its rules.
const (
	MuteListLabel  = posting.MutesLabel
	MaxListedMutes = 4096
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
	// a later change has begun, the list has been withdrawn, or the peer has restarted.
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

// MuteListChange is one publishing or withdrawal of the list of Key. A peer lets only an identity's latest write.
type MuteListChange struct {
	ID     string `json:"id"`
	Key    string `json:"key"`
	Public bool   `json:"public"`
	// Muted go on the list, and Unmuted come off. Its other keys stay, unless it is withdrawn.
	Muted   []string `json:"muted,omitempty"`
	Unmuted []string `json:"unmuted,omitempty"`
}

// MuteListReceipt says how many keys the list of Key has after a change. It is Pending while any of its writes is.
type MuteListReceipt struct {
	Key    string `json:"key"`
	Listed int    `json:"listed"`
	State  State  `json:"state"`
	// Writes come next, if the peer lacks the key's secret. The app makes them, with the change's ID in each Prepared,
	// and then asks for the change again.
	Writes []Write `json:"writes,omitempty"`
}

// PublishMutesBy is PublishMutes, made of the other methods.
func PublishMutesBy(ctx context.Context, peer Muting, as string, public bool) (MuteListReceipt, error) {
	change, err := peer.BeginMuteListChange(ctx, as, public)
	if err != nil {
		return MuteListReceipt{}, err
	}
	return peer.MakeMuteListChange(ctx, change)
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
	within.muteListChange = change.ID
	next := func() (MuteListReceipt, error) { return s.Peer.MakeMuteListChange(ctx, change) }
	return CarryOut(next, func(write Write) error {
		_, err := within.write(ctx, write)
		return err
	})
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
