package node

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/posting"
	"github.com/murmur-search/murmur/internal/store"
)

// RemoveProfile replaces an identity's profile with one that has no name, and is shown nowhere.
func (n *Node) RemoveProfile(ctx context.Context, as string) (api.ProfileReceipt, error) {
	if _, err := n.keyring.existing(as); err != nil {
		return api.ProfileReceipt{}, err
	}
	return n.ChangeProfile(ctx, api.ProfileChange{Remove: true, As: as})
}

// RemoveIdentity takes an identity's secret off this peer, with the receipts and imports of its posts.
// It refuses while a write of the identity is pending, which could never be finished.
func (n *Node) RemoveIdentity(_ context.Context, name string) error {
	name = cmp.Or(name, api.DefaultIdentity)
	signer, err := n.keyring.existing(name)
	if err != nil {
		return err
	}
	author := signer.Key()
	// No write can begin from here on, so the look at those under way misses none.
	last := n.keyring.hide(name)
	if last && (n.publisher.Writing(author) || slices.ContainsFunc(n.purges.list(), func(p *purge) bool { return p.Author == author })) {
		err = api.Errorf(api.ErrConflict, "the identity %q has writes that are not yet saved; wait for them, or cancel them", name)
	} else {
		err = n.cfg.Store.Update(func(w store.Writer) error {
			if err := w.Delete(store.Identities, []byte(name)); err != nil || !last {
				return err
			}
			return forgetPostsOf(w, author)
		})
	}
	if err != nil {
		n.keyring.remember(name, signer.Secret, false)
	} else if last {
		n.keyring.forget(author)
	}
	return explained(err)
}

func forgetPostsOf(w store.Writer, author posting.Key) error {
	for table, keys := range map[store.Table][][]byte{
		store.Meta:     keysUnder(w, store.Meta, importsPrefix(author)),
		store.Receipts: slices.DeleteFunc(keysUnder(w, store.Receipts, nil), func(id []byte) bool { return !posting.ID(id).By(author) }),
	} {
		for _, key := range keys {
			if err := w.Delete(table, key); err != nil {
				return err
			}
		}
	}
	return nil
}

// existing is named, but makes no default identity.
func (k *keyring) existing(name string) (posting.Signer, error) {
	name = cmp.Or(name, api.DefaultIdentity)
	k.mu.Lock()
	defer k.mu.Unlock()
	signer, ok := k.signer[k.names[name]]
	if !ok {
		return signer, api.Errorf(api.ErrNotFound, "this peer has no identity named %q", name)
	}
	return signer, nil
}

// hide takes a name out of use, and reports whether it was the last for its key.
func (k *keyring) hide(name string) (last bool) {
	k.mu.Lock()
	defer k.mu.Unlock()
	key := k.names[name]
	delete(k.names, name)
	return !slices.Contains(slices.Collect(maps.Values(k.names)), key)
}

func (k *keyring) forget(key posting.Key) {
	k.mu.Lock()
	defer k.mu.Unlock()
	delete(k.signer, key)
	delete(k.shared, key)
}
