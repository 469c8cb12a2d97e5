package node

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"strings"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/posting"
	"github.com/murmur-search/murmur/internal/shard"
	"github.com/murmur-search/murmur/internal/store"
)

// profileReadTime bounds the read of the current profile that precedes an update.
const profileReadTime = time.Second

// explained gives the store's errors the kinds that callers test for.
func explained(err error) error {
	switch {
	case errors.Is(err, store.ErrFull):
		return api.Errorf(api.ErrDiskFull, "the peer's disk is full; free some space or raise its limit")
	case errors.Is(err, store.ErrClosed):
		return api.Errorf(api.ErrUnavailable, "the peer has stopped")
	}
	return err
}

func parseKey(hexKey string) (posting.Key, error) {
	key, err := posting.ParseKey(hexKey)
	if err != nil {
		return key, api.Errorf(api.ErrInvalid, "%w", err)
	}
	return key, nil
}

func parseID(encoded string) (posting.ID, error) {
	id, err := posting.ParseID(encoded)
	if err != nil {
		return id, api.Errorf(api.ErrNotFound, "%w", err)
	}
	return id, nil
}

// CreateIdentity makes a new key, or imports one if secret is not empty.
func (n *Node) CreateIdentity(ctx context.Context, name, secret string) (api.Identity, error) {
	signer, err := n.keyring.create(ctx, name, secret)
	if err != nil {
		return api.Identity{}, explained(err)
	}
	return api.Identity{Name: name, Key: signer.Key().String()}, nil
}

// Identities lists the identities on this peer.
func (n *Node) Identities(context.Context) ([]api.Identity, error) { return n.keyring.list(), nil }

// Secret returns what another device needs to act as an identity.
func (n *Node) Secret(ctx context.Context, name string) (string, error) {
	signer, err := n.keyring.named(ctx, name)
	if err != nil {
		return "", explained(err)
	}
	if _, err := n.keyring.put(cmp.Or(name, api.DefaultIdentity), signer.Secret, true); err != nil {
		// A member must be able to rescue an identity from a full disk.
		n.keyring.remember(cmp.Or(name, api.DefaultIdentity), signer.Secret, true)
	}
	return SecretOf(signer.Secret), nil
}

// Publish returns once the post is saved, or after 2 s with a pending receipt.
func (n *Node) Publish(ctx context.Context, draft api.Draft) (api.Receipt, error) {
	author, err := n.keyring.named(ctx, draft.As)
	if err != nil {
		return api.Receipt{}, explained(err)
	}
	receipt, err := n.publisher.Post(ctx, author, draft.Text, draft.Time)
	return receipt, explained(err)
}

// Receipt returns the current receipt of a post made on this peer.
func (n *Node) Receipt(_ context.Context, encodedID string) (api.Receipt, error) {
	id, err := parseID(encodedID)
	if err != nil {
		return api.Receipt{}, err
	}
	receipt, err := n.publisher.Receipt(id)
	return receipt, explained(err)
}

// Delete removes a post from every shard. It works on any of the author's devices, and is safe to repeat.
func (n *Node) Delete(ctx context.Context, encodedID, as string) (api.State, error) {
	id, err := parseID(encodedID)
	if err != nil {
		return "", err
	}
	author, err := n.keyring.named(ctx, as)
	if err != nil {
		return "", explained(err)
	}
	state, err := n.publisher.Delete(ctx, author, id)
	return state, explained(err)
}

// SetProfile replaces an identity's profile.
func (n *Node) SetProfile(ctx context.Context, draft api.ProfileDraft) (api.ProfileReceipt, error) {
	started := time.Now()
	draft.Username = strings.TrimPrefix(strings.TrimSpace(draft.Username), "@")
	if _, err := posting.CheckProfile(draft.Username, draft.DisplayName, draft.Bio); err != nil {
		return api.ProfileReceipt{}, api.Errorf(api.ErrInvalid, "%w", err)
	}
	author, err := n.keyring.named(ctx, draft.As)
	if err != nil {
		return api.ProfileReceipt{}, explained(err)
	}
	reading, cancel := context.WithTimeout(ctx, profileReadTime)
	current, _ := n.reader.Find(reading, shard.Author(author.Key(), shard.People), posting.ID(author.Key()))
	cancel()
	former := []*posting.Record{current, n.reader.Seen(author.Key())}
	profile, err := author.Profile(n.nextVersion(former), draft.Username, draft.DisplayName, draft.Bio)
	if err != nil {
		return api.ProfileReceipt{}, api.Errorf(api.ErrInvalid, "%w", err)
	}
	state, err := n.publisher.Profile(ctx, profile, former, started)
	if err != nil {
		return api.ProfileReceipt{}, explained(err)
	}
	return api.ProfileReceipt{Key: author.Key().String(), Version: profile.Version, State: state}, nil
}

// nextVersion follows the clock, so that versions still grow when the current one cannot be read.
func (n *Node) nextVersion(former []*posting.Record) uint64 {
	last := n.lastVersion.Load()
	version := max(uint64(max(n.clock.Now().UnixMilli(), 1)), last+1)
	if !n.lastVersion.CompareAndSwap(last, version) {
		return n.nextVersion(former)
	}
	for _, p := range former {
		if p != nil {
			version = max(version, p.Version+1)
		}
	}
	return version
}

// Search returns a page of the posts that match a query, newest first.
func (n *Node) Search(ctx context.Context, request api.Request) (api.Answer[api.Post], error) {
	return n.reader.Posts(ctx, request)
}

// Follow yields the newest matches, oldest first, and then each new one until ctx ends.
func (n *Node) Follow(ctx context.Context, query string) iter.Seq2[api.Post, error] {
	return n.reader.Follow(ctx, query)
}

// People returns a page of the profiles whose usernames start with the query, exact matches first.
func (n *Node) People(ctx context.Context, request api.Request) (api.Answer[api.Profile], error) {
	answer, err := n.reader.People(ctx, request)
	return answer, explained(err)
}

// Profile returns an answer that holds a key's profile, or none.
func (n *Node) Profile(ctx context.Context, hexKey string) (api.Answer[api.Profile], error) {
	key, err := parseKey(hexKey)
	if err != nil {
		return api.Answer[api.Profile]{}, err
	}
	answer, err := n.reader.Profile(ctx, key)
	return answer, explained(err)
}
