package account

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/async"
	"github.com/murmur-search/murmur/internal/posting"
	"github.com/murmur-search/murmur/internal/publish"
)

const reindexEvery = 30 * time.Second

// ReindexProfiles saves again each profile of this peer's identities that is found by its username
// alone, so that its other names find it too. It goes on in the background until none is left,
// and so do the posts that lack terms.
func (a *Account) ReindexProfiles() {
	left := slices.DeleteFunc(a.keyring.list(), func(identity api.Identity) bool {
		key, _ := posting.ParseKey(identity.Key) // the keyring wrote it
		seen := a.reader.Seen(key)
		sent, unsent, _ := a.publisher.PendingProfiles(key) // a store that has failed can save nothing
		return !slices.ContainsFunc(append(slices.Concat(sent, unsent), seen), func(p *posting.Record) bool { return p != nil && p.UsernameOnly })
	})
	a.chores.Go(func() { a.publisher.Respell(a.ctx) })
	a.chores.Go(func() {
		for len(left) > 0 && async.Sleep(a.ctx, reindexEvery) {
			left = slices.DeleteFunc(left, func(identity api.Identity) bool { return a.reindex(a.ctx, identity) })
		}
	})
}

var errNotYet, errIndexed = errors.New("the profile may yet change"), errors.New("the profile is found by all its names")

// reindex waits for the network's word on the current version. It gives the copy the very next one,
// so that any change by the member wins over it, also one that is pending on another device.
func (a *Account) reindex(ctx context.Context, identity api.Identity) (done bool) {
	author, release, err := a.keyring.hold(ctx, identity.Key)
	if err != nil {
		return true
	}
	defer release()
	origin := publish.Origin{New: true}
	_, err = a.updateProfile(ctx, author.Key(), origin, func(known versions) (update publish.Update, err error) {
		old := known.newest()
		switch {
		case !known.sure || len(known.unsent) > 0:
			return update, errNotYet
		case !old.UsernameOnly:
			return update, errIndexed
		}
		update.Profile, err = author.Profile(old.Version+1, old.Username, old.DisplayName, old.Text)
		return update, err
	})
	return err == nil || errors.Is(err, errIndexed)
}
