package api

import (
	"context"
	"time"

	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/text"
)

// An identity's follows are its public set with FollowsLabel. Package keyset has its rules.
const (
	FollowsLabel = posting.FollowsLabel
	// MaxFollows is as many as one search can be among.
	MaxFollows = text.MaxAuthors
)

// Following is how identities choose whom from:following stands for. The list is public: anybody on the network can
// read it, and all of the identity's devices share it.
type Following interface {
	// SetFollowed follows or unfollows a key. It is safe to repeat, and may meet a RateLimitError.
	SetFollowed(ctx context.Context, as, key string, followed bool) (FollowReceipt, error)
	// Follows lists the keys that a local identity, or any key, follows.
	Follows(ctx context.Context, as string) (Follows, error)
	// BeginFollowChange is for a key whose secret the peer lacks. MakeMuteListChange gives the writes to sign.
	BeginFollowChange(ctx context.Context, as, key string, followed bool) (*MuteListChange, error)
}

// Follows are the keys that somebody follows, in order.
type Follows struct {
	Keys []string `json:"keys"`
	// GapUntil and Gap are as in a ShardAnswer: the network may have lost follows or unfollows from before then.
	GapUntil time.Time `json:"gap_until,omitzero"`
	Gap      GapKind   `json:"gap,omitempty"`
}

// FollowReceipt is the outcome of following or unfollowing Key. It is Pending while any write of the list is.
type FollowReceipt struct {
	Key      string `json:"key"`
	Followed bool   `json:"followed"`
	State    State  `json:"state"`
}

// SetFollowedBy is SetFollowed, made of the other methods. A later call for the same identity stops it.
func SetFollowedBy(ctx context.Context, peer interface {
	Following
	MakeMuteListChange(context.Context, *MuteListChange) (MuteListReceipt, error)
}, as, key string, followed bool,
) (FollowReceipt, error) {
	change, err := peer.BeginFollowChange(ctx, as, key, followed)
	if err != nil {
		return FollowReceipt{}, err
	}
	receipt, err := peer.MakeMuteListChange(ctx, change)
	if err != nil {
		return FollowReceipt{}, err
	}
	parsed, err := posting.ParseKey(key)
	return FollowReceipt{Key: parsed.String(), Followed: followed, State: receipt.State}, err
}

func (s *signing) SetFollowed(ctx context.Context, as, key string, followed bool) (FollowReceipt, error) {
	if err := s.following.Acquire(ctx, 1); err != nil {
		return FollowReceipt{}, err
	}
	defer s.following.Release(1)
	return SetFollowedBy(ctx, s, as, key, followed)
}

func (s *signing) Follows(ctx context.Context, as string) (Follows, error) {
	if own, err := s.own(as); err == nil {
		as = own
	} else if _, notKey := posting.ParseKey(as); notKey != nil {
		return Follows{}, err
	}
	return s.Peer.Follows(ctx, as)
}

func (s *signing) BeginFollowChange(ctx context.Context, as, key string, followed bool) (*MuteListChange, error) {
	as, err := s.own(as)
	if err != nil {
		return nil, err
	}
	return s.Peer.BeginFollowChange(ctx, as, key, followed)
}
