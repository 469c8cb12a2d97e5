package node

import (
	"context"

	"github.com/murmur-search/murmur/internal/api"
)

// Every request that writes to the disk comes in here.

var errStalled = api.Errorf(api.ErrUnavailable, "the peer's disk does not answer")

// unlessStalled makes a request, or refuses it before it can wait for a frozen disk or for another request that does.
// The store must not refuse for it: a process that was paused in a commit looks frozen too, and its replica would resign.
func unlessStalled[T any](n *Node, request func() (T, error)) (reply T, err error) {
	if n.cfg.Store.Stalled() {
		return reply, errStalled
	}
	reply, err = request()
	return reply, explained(err)
}

// Publish returns once the post is saved, or after 2 s with a pending receipt.
func (n *Node) Publish(ctx context.Context, draft api.Draft) (api.Receipt, error) {
	return unlessStalled(n, func() (api.Receipt, error) { return n.publishDraft(ctx, draft) })
}

// Delete removes a post from every shard. It works on any of the author's devices, and is safe to repeat.
func (n *Node) Delete(ctx context.Context, encodedID, as string) (api.State, error) {
	return unlessStalled(n, func() (api.State, error) { return n.deletePost(ctx, encodedID, as) })
}

// Cancel gives up a pending write.
func (n *Node) Cancel(ctx context.Context, id string) (api.State, error) {
	return unlessStalled(n, func() (api.State, error) { return n.cancel(ctx, id) })
}

// ChangeProfile sets some fields of an identity's profile.
func (n *Node) ChangeProfile(ctx context.Context, change api.ProfileChange) (api.ProfileReceipt, error) {
	return unlessStalled(n, func() (api.ProfileReceipt, error) { return n.changeProfile(ctx, change) })
}

// RemoveProfile replaces an identity's profile with one that has no name, and is shown nowhere.
func (n *Node) RemoveProfile(ctx context.Context, as string) (api.ProfileReceipt, error) {
	return unlessStalled(n, func() (api.ProfileReceipt, error) { return n.removeProfile(ctx, as) })
}

// Submit makes a write that Prepare gave and the app has signed. It is safe to repeat.
func (n *Node) Submit(ctx context.Context, signed api.Prepared) (api.Outcome, error) {
	return unlessStalled(n, func() (api.Outcome, error) { return n.submit(ctx, signed) })
}

// DeletePosts deletes all of an identity's posts, or those of one import. It returns once that is done, or after 2 s.
func (n *Node) DeletePosts(ctx context.Context, request api.Purge) (api.PurgeReceipt, error) {
	return unlessStalled(n, func() (api.PurgeReceipt, error) { return n.deletePosts(ctx, request) })
}

// CreateIdentity makes a new key, or imports one if secret is not empty.
func (n *Node) CreateIdentity(ctx context.Context, name, secret string) (api.Identity, error) {
	return unlessStalled(n, func() (api.Identity, error) { return n.createIdentity(ctx, name, secret) })
}

// Secret returns what another device needs to act as an identity.
func (n *Node) Secret(ctx context.Context, name string) (string, error) {
	return unlessStalled(n, func() (string, error) { return n.exportSecret(ctx, name) })
}

// RemoveIdentity takes an identity's secret off this peer, with the receipts, imports and purges of its posts.
// It refuses while a write of the identity is pending, which could never be finished.
func (n *Node) RemoveIdentity(ctx context.Context, name string) error {
	_, err := unlessStalled(n, func() (any, error) { return nil, n.removeIdentity(ctx, name) })
	return err
}

// SetMuted hides or shows a key's posts and profile in this peer's searches.
func (n *Node) SetMuted(_ context.Context, hexKey string, muted bool) error {
	_, err := unlessStalled(n, func() (any, error) { return nil, n.setMuted(hexKey, muted) })
	return err
}
