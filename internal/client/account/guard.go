package account

import (
	"context"
	"errors"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/client/publish"
)

// Every request that writes to the disk comes in here.

var (
	errStalled = api.Errorf(api.ErrUnavailable, "the peer's disk does not answer")
	// errUndecided is of no kind, since each of those says that nothing has been done.
	errUndecided = errors.New("the peer's disk has stopped answering in the middle of this write, which may yet be made")
)

// unlessStalled makes a request, or refuses it before it can wait for a frozen disk or for another request that does.
// If the disk freezes under the request, that goes on, and only its caller is let go.
// The store must not refuse for it: a process that was paused in a commit looks frozen too, and its replica would resign.
func unlessStalled[T any](a *Account, request func() (T, error)) (reply T, err error) {
	if a.store.Stalled() {
		return reply, errStalled
	}
	type outcome struct {
		reply T
		err   error
	}
	ended := make(chan outcome, 1)
	go func() {
		reply, err := request()
		ended <- outcome{reply, Explained(err)}
	}()
	for wasStalled := false; ; { // it takes a second look to tell a stall from the end of a pause
		select {
		case o := <-ended:
			return o.reply, o.err
		case <-time.After(time.Second):
		}
		stalled := a.store.Stalled()
		if stalled && wasStalled {
			return reply, errUndecided
		}
		wasStalled = stalled
	}
}

// Publish returns once the post is saved, or after 2 s with a pending receipt.
func (a *Account) Publish(ctx context.Context, draft api.Draft) (api.Receipt, error) {
	ctx = publish.Asked(ctx)
	return unlessStalled(a, func() (api.Receipt, error) { return a.publishDraft(ctx, draft) })
}

// Delete removes a post from every shard. It works on any of the author's devices, and is safe to repeat.
func (a *Account) Delete(ctx context.Context, encodedID, as string) (api.State, error) {
	ctx = publish.Asked(ctx)
	return unlessStalled(a, func() (api.State, error) { return a.deletePost(ctx, encodedID, as) })
}

// Cancel gives up a pending write.
func (a *Account) Cancel(ctx context.Context, id string) (api.State, error) {
	ctx = publish.Asked(ctx)
	return unlessStalled(a, func() (api.State, error) { return a.cancel(ctx, id) })
}

// Confirm lets a held write go on.
func (a *Account) Confirm(ctx context.Context, id string) (api.State, error) {
	ctx = publish.Asked(ctx)
	return unlessStalled(a, func() (api.State, error) { return a.confirm(ctx, id) })
}

// ChangeProfile sets some fields of an identity's profile.
func (a *Account) ChangeProfile(ctx context.Context, change api.ProfileChange) (api.ProfileReceipt, error) {
	ctx = publish.Asked(ctx)
	return unlessStalled(a, func() (api.ProfileReceipt, error) { return a.changeProfile(ctx, change) })
}

// RemoveProfile replaces an identity's profile with one that has no name, and is shown nowhere.
func (a *Account) RemoveProfile(ctx context.Context, as string) (api.ProfileReceipt, error) {
	ctx = publish.Asked(ctx)
	return unlessStalled(a, func() (api.ProfileReceipt, error) { return a.removeProfile(ctx, as) })
}

// Submit makes a write that Prepare gave and the app has signed. It is safe to repeat.
func (a *Account) Submit(ctx context.Context, signed api.Prepared) (api.Outcome, error) {
	ctx = publish.Asked(ctx)
	return unlessStalled(a, func() (api.Outcome, error) { return a.submit(ctx, signed) })
}

// DeletePosts deletes all of an identity's posts, or those of one import. It returns once that is done, or after 2 s.
func (a *Account) DeletePosts(ctx context.Context, request api.Purge) (api.PurgeReceipt, error) {
	return unlessStalled(a, func() (api.PurgeReceipt, error) { return a.deletePosts(ctx, request) })
}

// CreateIdentity makes a new key, or imports one if secret is not empty.
func (a *Account) CreateIdentity(ctx context.Context, name, secret string) (api.Identity, error) {
	return unlessStalled(a, func() (api.Identity, error) { return a.createIdentity(ctx, name, secret) })
}

// Secret returns what another device needs to act as an identity.
func (a *Account) Secret(ctx context.Context, name string) (string, error) {
	return unlessStalled(a, func() (string, error) { return a.exportSecret(ctx, name) })
}

// RemoveIdentity takes an identity's secret off this peer, with the receipts, imports and purges of its posts.
// It refuses while a write of the identity is pending, which could never be finished.
func (a *Account) RemoveIdentity(ctx context.Context, name string) error {
	_, err := unlessStalled(a, func() (any, error) { return nil, a.removeIdentity(ctx, name) })
	return err
}

// SetMutedAs hides or shows a key's posts and profile in an identity's searches.
func (a *Account) SetMutedAs(_ context.Context, as, hexKey string, muted bool) error {
	_, err := unlessStalled(a, func() (any, error) { return nil, a.setMuted(as, hexKey, muted) })
	return err
}

// FollowMutes begins or ends hiding from an identity the keys on a publisher's list.
func (a *Account) FollowMutes(ctx context.Context, as, publisher string, follow bool) (api.MuteList, error) {
	return unlessStalled(a, func() (api.MuteList, error) { return a.followMutes(ctx, as, publisher, follow) })
}
