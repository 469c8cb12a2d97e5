package account

import (
	"context"
	"errors"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/disk/store"
)

// Explained gives the store's errors the kinds that callers test for.
func Explained(err error) error {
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

func (a *Account) createIdentity(ctx context.Context, name, secret string) (api.Identity, error) {
	signer, err := a.keyring.create(ctx, name, secret)
	if err != nil {
		return api.Identity{}, err
	}
	return api.Identity{Name: name, Key: signer.Key().String()}, nil
}

// Identities lists the identities on this peer.
func (a *Account) Identities(context.Context) ([]api.Identity, error) { return a.keyring.list(), nil }

func (a *Account) exportSecret(ctx context.Context, name string) (string, error) {
	signer, release, err := a.keyring.holdOrMake(ctx, name)
	if err != nil {
		return "", err
	}
	defer release()
	return SecretOf(signer.Secret), nil
}

// KeyOf returns an identity's key. A default one that has not been made has the zero key.
func (a *Account) KeyOf(name string) (posting.Key, error) { return a.keyring.keyOf(name) }
