package account

import (
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/client/publish"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/disk/store"
)

func (a *Account) removeProfile(ctx context.Context, as string) (api.ProfileReceipt, error) {
	author, release, err := a.keyring.hold(ctx, as)
	if err != nil {
		return api.ProfileReceipt{}, err
	}
	defer release()
	return a.changeProfile(ctx, api.ProfileChange{Remove: true, As: author.Key().String()})
}

func (a *Account) removeIdentity(ctx context.Context, name string) error {
	name, meant, hasKey := strings.Cut(name, ":")
	if name == "" {
		return api.Errorf(api.ErrInvalid, "name the identity to remove")
	}
	return a.keyring.remove(ctx, name, func(author posting.Key, last bool) error {
		if hasKey && meant != author.String() {
			return api.Errorf(api.ErrConflict, "the name %q stands for another key, so nothing was removed", name)
		}
		defer a.purges.takeTurn()()
		if last && (a.publisher.Writing(author) || a.purges.any(author, func(p *purge) bool { return p.Stage == running })) {
			return errStillWriting(name)
		}
		if err := a.storeHandedMutes(); err != nil {
			return err
		}
		err := a.store.Update(func(w store.Writer) error {
			if err := w.Delete(store.Identities, []byte(name)); err != nil || !last {
				return err
			}
			return errors.Join(forgetPostsOf(w, author), forgetPurgesOf(w, author), publish.ForgetUnchecked(w, author))
		})
		if err == nil && last {
			_ = a.forgetMutes(author) // the identity is gone even if its mutes cannot be erased
		}
		for _, p := range a.purges.list() {
			if err == nil && last && p.Author == author {
				a.purges.set(p.id(), nil)
			}
		}
		return err
	})
}

func errStillWriting(name string) error {
	return api.Errorf(api.ErrConflict, "the identity %q has writes that are not yet saved; wait for them, or cancel them", name)
}

func forgetPostsOf(w store.Writer, author posting.Key) error {
	if err := publish.UpdateRequests(w, author); err != nil {
		return err
	}
	notes := keysUnder(w, store.Meta, importsPrefix(author))
	for _, prefix := range publish.PrefixesOf(author) {
		notes = append(notes, keysUnder(w, store.Meta, prefix)...)
	}
	for table, keys := range map[store.Table][][]byte{
		store.Meta:     notes,
		store.Receipts: slices.DeleteFunc(keysUnder(w, store.Receipts, nil), func(id []byte) bool { return !posting.ID(id).By(author) }),
	} {
		for _, key := range keys {
			if err := w.Delete(table, key); err != nil {
				return err
			}
		}
	}
	return publish.ForgetChecks(w, author)
}
