package node

import (
	"context"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/posting"
	"github.com/murmur-search/murmur/internal/quorum"
)

const reindexEvery = 30 * time.Second

// reindexProfiles saves again each profile of this peer's identities that is found by its username
// alone, so that its other names find it too. It goes on in the background until none is left.
func (n *Node) reindexProfiles() {
	left := slices.DeleteFunc(n.keyring.list(), func(identity api.Identity) bool {
		key, _ := posting.ParseKey(identity.Key) // the keyring wrote it
		seen := n.reader.Seen(key)
		pending, _ := n.publisher.PendingProfiles(key) // a store that has failed can save nothing
		return !slices.ContainsFunc(append(pending, seen), func(p *posting.Record) bool { return p != nil && p.UsernameOnly })
	})
	var ctx context.Context
	ctx, n.endReindexing = context.WithCancel(context.Background())
	n.reindexing.Go(func() {
		for len(left) > 0 && quorum.Sleep(ctx, reindexEvery) {
			left = slices.DeleteFunc(left, func(identity api.Identity) bool { return n.reindex(ctx, identity) })
		}
	})
}

// reindex waits for the network's word on the current version, or it might undo another device's change.
func (n *Node) reindex(ctx context.Context, identity api.Identity) (done bool) {
	key, _ := posting.ParseKey(identity.Key) // the keyring wrote it
	known, sure, err := n.knownProfiles(ctx, key, time.Now())
	if err != nil || !sure {
		return false
	}
	newest := &posting.Record{}
	for _, version := range known {
		if version.Supersedes(newest) {
			newest = version
		}
	}
	if newest.UsernameOnly {
		if _, err = n.reader.See([]*posting.Record{newest}); err == nil {
			_, err = n.ChangeProfile(ctx, api.ProfileChange{As: identity.Name})
		}
	}
	return err == nil || !slices.Contains(n.keyring.list(), identity)
}
