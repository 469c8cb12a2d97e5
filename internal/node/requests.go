package node

import (
	"context"
	"errors"
	"math"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/posting"
	"github.com/murmur-search/murmur/internal/store"
)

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

func (n *Node) createIdentity(ctx context.Context, name, secret string) (api.Identity, error) {
	signer, err := n.keyring.create(ctx, name, secret)
	if err != nil {
		return api.Identity{}, err
	}
	return api.Identity{Name: name, Key: signer.Key().String()}, nil
}

// Identities lists the identities on this peer.
func (n *Node) Identities(context.Context) ([]api.Identity, error) { return n.keyring.list(), nil }

func (n *Node) exportSecret(ctx context.Context, name string) (string, error) {
	signer, release, err := n.keyring.holdOrMake(ctx, name)
	if err != nil {
		return "", err
	}
	defer release()
	n.keyring.share(signer)
	return SecretOf(signer.Secret), nil
}

// People returns a page of the profiles that a name, or the start of one, finds.
func (n *Node) People(ctx context.Context, request api.Request) (api.Answer[api.Profile], error) {
	return unlessBusy(ctx, n, func(ctx context.Context) (api.Answer[api.Profile], error) { return n.reader.People(ctx, request) })
}

// Profile returns an answer that holds a key's profile, or none.
func (n *Node) Profile(ctx context.Context, hexKey string) (api.Answer[api.Profile], error) {
	key, err := parseKey(hexKey)
	if err != nil {
		return api.Answer[api.Profile]{}, err
	}
	return unlessBusy(ctx, n, func(ctx context.Context) (api.Answer[api.Profile], error) { return n.reader.Profile(ctx, key) })
}

// Post returns an answer that holds the post with this id, or none.
func (n *Node) Post(ctx context.Context, encodedID string) (api.Answer[api.Post], error) {
	id, err := posting.ParseID(encodedID)
	if err != nil || id.Order() > math.MaxInt64 {
		return api.Answer[api.Post]{}, api.Errorf(api.ErrInvalid, "that is not a post id")
	}
	return unlessBusy(ctx, n, func(ctx context.Context) (api.Answer[api.Post], error) { return n.reader.Post(ctx, id) })
}
