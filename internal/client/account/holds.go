package account

import (
	"cmp"
	"context"
	"errors"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/data/posting"
)

// A request holds its identity from before it signs until its write is in the outbox, so that no removal comes between.

func errNoIdentity(name string) error {
	return api.Errorf(api.ErrNotFound, "this peer has no identity named %q", name)
}

// resolve needs the lock. A key's hex stands for its name.
func (k *keyring) resolve(name string) (key posting.Key, known bool) {
	key, named := k.names[name]
	if !named {
		key, _ = posting.ParseKey(name) // or else the zero key, which has no signer
	}
	_, known = k.signer[key]
	return key, known
}

// lockAt locks the keyring once no removal of an identity is under way, and returns its key.
func (k *keyring) lockAt(ctx context.Context, name string) (posting.Key, error) {
	for ctx.Err() == nil {
		k.mu.Lock()
		key, known := k.resolve(name)
		decided := k.removing[key]
		if known && decided == nil {
			return key, nil
		}
		k.mu.Unlock()
		if !known {
			return key, errNoIdentity(name)
		}
		async.Await(ctx, decided)
	}
	return posting.Key{}, ctx.Err()
}

// hold returns an identity, which cannot be removed until release is called.
func (k *keyring) hold(ctx context.Context, name string) (signer posting.Signer, release func(), err error) {
	key, err := k.lockAt(ctx, cmp.Or(name, api.DefaultIdentity))
	if err != nil {
		return signer, nil, err
	}
	defer k.mu.Unlock()
	k.held[key]++
	return k.signer[key], func() {
		k.mu.Lock()
		defer k.mu.Unlock()
		if k.held[key]--; k.held[key] == 0 {
			delete(k.held, key)
		}
	}, nil
}

// holdOrMake is hold, but makes the default identity on first use.
func (k *keyring) holdOrMake(ctx context.Context, name string) (signer posting.Signer, release func(), err error) {
	signer, release, err = k.hold(ctx, name)
	if !errors.Is(err, api.ErrNotFound) || cmp.Or(name, api.DefaultIdentity) != api.DefaultIdentity {
		return signer, release, err
	}
	select { // one request does the work, and the others then find the name taken
	case k.makingDefault <- struct{}{}:
		defer func() { <-k.makingDefault }()
	case <-ctx.Done():
		return signer, nil, ctx.Err()
	}
	if _, err = k.create(ctx, api.DefaultIdentity, ""); err != nil && !errors.Is(err, api.ErrExists) {
		return signer, nil, err
	}
	return k.hold(ctx, name)
}

// keyOf returns an identity's key. A default one that has not been made has the zero key, which has no posts either.
func (k *keyring) keyOf(name string) (posting.Key, error) {
	name = cmp.Or(name, api.DefaultIdentity)
	k.mu.Lock()
	defer k.mu.Unlock()
	key, known := k.resolve(name)
	if !known && name != api.DefaultIdentity {
		return posting.Key{}, errNoIdentity(name)
	}
	return key, nil
}

// remove takes a name out of use if erase succeeds. last says that its key has no other name. No request can use the key meanwhile.
func (k *keyring) remove(ctx context.Context, name string, erase func(key posting.Key, last bool) error) error {
	key, err := k.lockAt(ctx, name)
	if err != nil {
		return err
	}
	_, named := k.names[name]
	last := true
	for other, its := range k.names {
		last = last && (its != key || other == name)
	}
	if !named {
		err = errNoIdentity(name)
	} else if last && k.held[key] > 0 {
		err = errStillWriting(name)
	}
	decided := make(chan struct{})
	k.removing[key] = decided
	k.mu.Unlock()

	if err == nil {
		err = erase(key, last)
	}

	k.mu.Lock()
	defer k.mu.Unlock()
	if err == nil {
		if delete(k.names, name); last {
			delete(k.signer, key)
		}
	}
	delete(k.removing, key)
	close(decided)
	return err
}
