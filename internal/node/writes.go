package node

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/posting"
	"github.com/murmur-search/murmur/internal/publish"
	"github.com/murmur-search/murmur/internal/shard"
)

// profileReadTime bounds the read of the current profile that precedes an update.
const profileReadTime = time.Second

// Publish returns once the post is saved, or after 2 s with a pending receipt.
func (n *Node) Publish(ctx context.Context, draft api.Draft) (api.Receipt, error) {
	author, release, err := n.keyring.holdOrMake(ctx, draft.As)
	if err != nil {
		return api.Receipt{}, explained(err)
	}
	defer release()
	post, err := n.publisher.Compose(author, draft)
	if err == nil && draft.UnlessDeleted {
		var deleted bool
		if deleted, err = n.deletedAt(ctx, post); deleted {
			return api.Receipt{ID: post.ID.String(), Time: post.ID.Time(), State: api.Deleted, Shards: []api.ShardReceipt{}}, nil
		}
	}
	if err == nil {
		err = n.noteImport(draft.Import, post)
	}
	if err != nil {
		return api.Receipt{}, explained(err)
	}
	receipt, err := n.publisher.Post(ctx, post, publish.Origin{New: draft.Time.IsZero(), RequestID: draft.RequestID})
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
	author, release, err := n.keyring.holdOrMake(ctx, as)
	if err != nil {
		return "", explained(err)
	}
	defer release()
	tombstone, err := n.publisher.Tombstone(author, id)
	if err != nil {
		return "", err
	}
	state, err := n.publisher.Delete(ctx, tombstone)
	return state, explained(err)
}

// noteShown lets members delete any post of theirs that they can find.
func (n *Node) noteShown(post *posting.Record) {
	if _, own := n.keyring.byKey(post.Author); own {
		n.publisher.Found(post)
	}
}

// Pending lists the writes that are not yet saved, oldest first.
func (n *Node) Pending(context.Context) ([]api.PendingWrite, error) {
	names := map[string]string{}
	for _, identity := range slices.Backward(n.keyring.list()) {
		names[identity.Key] = identity.Name
	}
	writes, err := n.publisher.Pending()
	writes = n.withPurges(writes)
	for i := range writes {
		writes[i].As = names[writes[i].Key]
	}
	return writes, explained(err)
}

// Cancel gives up a pending write.
func (n *Node) Cancel(ctx context.Context, id string) (api.State, error) {
	if p := n.purges.get(id); p != nil {
		if err := n.endPurge(p, cancelled); err != nil {
			return "", explained(err)
		}
		return api.Cancelled, nil
	}
	state, err := n.publisher.Cancel(ctx, id)
	return state, explained(err)
}

// SetProfile replaces an identity's profile.
func (n *Node) SetProfile(ctx context.Context, draft api.ProfileDraft) (api.ProfileReceipt, error) {
	return n.ChangeProfile(ctx, draft.Change())
}

// ChangeProfile sets some fields of an identity's profile.
func (n *Node) ChangeProfile(ctx context.Context, change api.ProfileChange) (api.ProfileReceipt, error) {
	started := time.Now()
	author, release, err := n.keyring.holdOrMake(ctx, change.As)
	if err != nil {
		return api.ProfileReceipt{}, explained(err)
	}
	defer release()
	// Each change builds on the one before, so that must be kept or refused first.
	done, err := n.publisher.TakeTurn(ctx, author.Key().String())
	if err != nil {
		return api.ProfileReceipt{}, err
	}
	defer done()
	if !change.Remove && n.purges.isLeaving(author.Key()) {
		return api.ProfileReceipt{}, errLeaving
	}
	profile, former, err := n.composeProfile(ctx, author, change, started)
	if err != nil {
		return api.ProfileReceipt{}, explained(err)
	}
	receipt, err := n.publisher.Profile(ctx, profile, former, publish.Origin{New: true}, started)
	return receipt, explained(err)
}

// knownProfiles returns the versions of a profile on the network, on this peer's disk and in its outbox.
// sure says that the network answered.
func (n *Node) knownProfiles(ctx context.Context, key posting.Key, started time.Time) (known []*posting.Record, sure bool, err error) {
	reading, cancel := context.WithDeadline(ctx, started.Add(profileReadTime))
	defer cancel()
	current, sure := n.reader.Find(reading, shard.Author(key, shard.People), posting.ID(key))
	// The outbox comes first, since a profile is seen before it leaves that.
	known, err = n.publisher.PendingProfiles(key)
	known = append(known, current, n.reader.Seen(key))
	return slices.DeleteFunc(known, func(r *posting.Record) bool { return r == nil }), sure, err
}

// composeProfile applies a change to the newest known version, and returns the versions that the result replaces.
func (n *Node) composeProfile(ctx context.Context, author posting.Signer, change api.ProfileChange, started time.Time) (*posting.Record, []*posting.Record, error) {
	former, sure, err := n.knownProfiles(ctx, author.Key(), started)
	if err != nil {
		return nil, nil, err
	}
	if change.Remove {
		if change != (api.ProfileChange{Remove: true, As: change.As}) {
			return nil, nil, api.Errorf(api.ErrInvalid, "a change that removes the profile sets no fields")
		}
		removal, err := author.Profile(n.nextVersion(former), "", "", "")
		return removal, former, err
	}
	if !sure && len(former) == 0 && (change.Username == nil || change.DisplayName == nil || change.Bio == nil) {
		return nil, nil, api.Errorf(api.ErrUnavailable, "could not read the profile, to keep its other fields; try again, or give the username, display name and bio")
	}
	base := &posting.Record{}
	for _, version := range former {
		if version.Supersedes(base) {
			base = version
		}
	}
	if base.Username == "" && change.Username == nil {
		return nil, nil, api.Errorf(api.ErrInvalid, "a new profile needs a username")
	}
	username := strings.TrimPrefix(strings.TrimSpace(changed(base.Username, change.Username)), "@")
	displayName, bio := changed(base.DisplayName, change.DisplayName), changed(base.Text, change.Bio)
	if _, err := posting.CheckProfile(username, displayName, bio); err != nil {
		return nil, nil, api.Errorf(api.ErrInvalid, "%w", err)
	}
	profile, err := author.WithPayload(changed(base.Payload, change.Payload)).Profile(n.nextVersion(former), username, displayName, bio)
	if err != nil {
		return nil, nil, api.Errorf(api.ErrInvalid, "%w", err)
	}
	return profile, former, nil
}

func changed[T any](old T, to *T) T {
	if to != nil {
		return *to
	}
	return old
}

// nextVersion follows the clock, so that versions still grow when the current one cannot be read.
func (n *Node) nextVersion(former []*posting.Record) uint64 {
	last := n.lastVersion.Load()
	version := max(uint64(max(n.clock.Now().UnixMilli(), 1)), last+1)
	if !n.lastVersion.CompareAndSwap(last, version) {
		return n.nextVersion(former)
	}
	for _, p := range former {
		version = max(version, p.Version+1)
	}
	return version
}
