package api

import (
	"bytes"
	"context"
	"crypto"
	"crypto/ed25519"
	"crypto/rand"
	"encoding/hex"
	"errors"
	"fmt"
	"iter"
	"time"

	"golang.org/x/sync/semaphore"
)

// Write is one write by a key whose secret the peer lacks. Exactly one of Post, Edit, Delete, Profile and Purge is set.
type Write struct {
	Key  string  `json:"key"`
	Post *Draft  `json:"post,omitempty"`
	Edit *EditOf `json:"edit,omitempty"`
	// Delete is a post's id.
	Delete  string         `json:"delete,omitempty"`
	Profile *ProfileChange `json:"profile,omitempty"`
	// Purge deletes the saved posts, and holds those that are pending on any device.
	Purge *Purge `json:"purge,omitempty"`
}

// Prepared is a Write as bytes to sign. The app adds a plain Ed25519 signature of each message, in order, and submits it.
type Prepared struct {
	// Messages are the record, an edit's retraction or a post's request id, and the first time on a peer also its
	// permit to go on with pending writes.
	Messages   [][]byte `json:"messages"`
	Signatures [][]byte `json:"signatures,omitempty"`
	RequestID  string   `json:"request_id,omitempty"`
	// Base is the version whose other fields a profile keeps. Submit fails with ErrConflict if that is no longer the newest.
	Base *uint64 `json:"base,omitempty"`
	// Purge is the key's last that covers a dated post. It shows that an offer with a lower epoch has lost.
	Purge *SignedVersion `json:"purge,omitempty"`
	// MuteListChange, if the app sets it, is the ID of one. Submit fails with ErrConflict if that has been stopped.
	MuteListChange string `json:"mute_list_change,omitempty"`
}

// Outcome is what came of a submitted write. Post and Profile are set for a write of their kind.
type Outcome struct {
	State   State           `json:"state"`
	Post    *Receipt        `json:"post,omitempty"`
	Profile *ProfileReceipt `json:"profile,omitempty"`
	// Until is that of a purge.
	Until time.Time `json:"until,omitzero"`
}

// WithSigner returns a view of a peer in which the default identity, and the only one, is an Ed25519 key that the
// caller holds. The signer is used only during a call: a write that is pending goes on without it.
func WithSigner(peer Peer, signer crypto.Signer) (Peer, error) {
	key, ok := signer.Public().(ed25519.PublicKey)
	if !ok {
		return nil, Errorf(ErrInvalid, "the key is not an Ed25519 key")
	}
	return &signing{Peer: peer, signer: signer, key: hex.EncodeToString(key), following: semaphore.NewWeighted(1)}, nil
}

type signing struct {
	Peer
	signer crypto.Signer
	key    string
	// muteListChange is the ID of that of all its writes, if any.
	muteListChange string
	// following makes the changes of its follows take turns, so that none stops another.
	following *semaphore.Weighted
}

var errOwnKey = Errorf(ErrInvalid, "with a key of your own there is no other identity, and no secret on the peer")

func (s *signing) Identities(context.Context) ([]Identity, error) {
	return []Identity{{Name: DefaultIdentity, Key: s.key}}, nil
}

func (s *signing) Secret(context.Context, string) (string, error) { return "", errOwnKey }

func (s *signing) Search(ctx context.Context, request Request) (Answer[Post], error) {
	request.As = s.key
	return s.Peer.Search(ctx, request)
}

func (s *signing) Suggestions(ctx context.Context, request Request) ([]string, error) {
	request.As = s.key
	return s.Peer.Suggestions(ctx, request)
}

func (s *signing) Watch(ctx context.Context, request Request) iter.Seq2[Event, error] {
	request.As = s.key
	return s.Peer.Watch(ctx, request)
}

func (s *signing) Follow(ctx context.Context, query string) iter.Seq2[Post, error] {
	return PostsOf(s.Watch(ctx, Request{Query: query}))
}

func (s *signing) Publish(ctx context.Context, draft Draft) (Receipt, error) {
	outcome, err := s.write(ctx, Write{Post: &draft})
	if outcome.Post == nil {
		return Receipt{}, err
	}
	return *outcome.Post, err
}

func (s *signing) Delete(ctx context.Context, id, as string) (State, error) {
	if _, err := s.own(as); err != nil {
		return "", err
	}
	outcome, err := s.write(ctx, Write{Delete: id})
	return outcome.State, err
}

func (s *signing) SetProfile(ctx context.Context, draft ProfileDraft) (ProfileReceipt, error) {
	return s.ChangeProfile(ctx, draft.Change())
}

func (s *signing) ChangeProfile(ctx context.Context, change ProfileChange) (ProfileReceipt, error) {
	outcome, err := s.write(ctx, Write{Profile: &change})
	if outcome.Profile == nil {
		return ProfileReceipt{}, err
	}
	return *outcome.Profile, err
}

func (s *signing) write(ctx context.Context, write Write) (Outcome, error) {
	write.Key = s.key
	for overtaken := (*uint64)(nil); ; {
		prepared, err := s.Prepare(ctx, write)
		if err != nil {
			return Outcome{}, err
		}
		outcome, err := s.signAndSubmit(ctx, prepared)
		// A profile that another has overtaken is made again on top of that.
		sameBase := overtaken != nil && prepared.Base != nil && *overtaken == *prepared.Base
		if !errors.Is(err, ErrOvertaken) || sameBase {
			return outcome, err
		}
		overtaken = prepared.Base
	}
}

func (s *signing) signAndSubmit(ctx context.Context, prepared Prepared) (Outcome, error) {
	for _, message := range prepared.Messages {
		// The key may have other uses, which a peer must not be able to borrow.
		if !bytes.HasPrefix(message, []byte("murmur")) {
			return Outcome{}, Errorf(ErrForbidden, "the peer asked for a signature of something that is not Murmur's")
		}
		signature, err := s.signer.Sign(rand.Reader, message, crypto.Hash(0))
		if err != nil {
			return Outcome{}, fmt.Errorf("signing: %w", err)
		}
		prepared.Signatures = append(prepared.Signatures, signature)
	}
	prepared.MuteListChange = s.muteListChange
	return s.Submit(ctx, prepared)
}
