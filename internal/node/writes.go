package node

import (
	"context"
	"slices"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/posting"
	"github.com/murmur-search/murmur/internal/publish"
)

func (n *Node) publishDraft(ctx context.Context, draft api.Draft) (api.Receipt, error) {
	author, release, err := n.keyring.holdOrMake(ctx, draft.As)
	if err != nil {
		return api.Receipt{}, err
	}
	defer release()
	post, err := n.publisher.Compose(author, draft)
	if err != nil {
		return api.Receipt{}, err
	}
	origin := publish.Origin{New: draft.Time.IsZero(), Dated: !draft.Time.IsZero(), RequestID: draft.RequestID}
	if held, err := n.isHeldBack(ctx, author, post, draft, origin); held {
		return bareReceipt(post.ID, api.Deleted), nil
	} else if err != nil {
		return api.Receipt{}, err
	}
	if err := n.noteImport(draft, post); err != nil {
		return api.Receipt{}, err
	}
	return n.post(ctx, post, origin)
}

// isHeldBack is wasDeleted for a post that has not been made. One that has is answered for by its own receipt.
func (n *Node) isHeldBack(ctx context.Context, author posting.Signer, post *posting.Record, draft api.Draft, origin publish.Origin) (bool, error) {
	if _, repeats, err := n.publisher.Requested(post, origin); repeats || err != nil {
		return false, err
	}
	if deleted, err := n.wasDeleted(ctx, author, post, draft); !deleted {
		return false, err
	}
	if receipt, err := n.publisher.Receipt(post.ID); err == nil && (receipt.State == api.Saved || receipt.State == api.Pending) {
		return false, nil
	}
	found, _ := n.findPost(ctx, post.Author, post.ID) // offline, a delete that is pending here decides
	return found == nil || found.Kind != posting.Post, nil
}

func (n *Node) deletePost(ctx context.Context, encodedID, as string) (api.State, error) {
	id, err := parseID(encodedID)
	if err != nil {
		return "", err
	}
	author, release, err := n.keyring.holdOrMake(ctx, as)
	if err != nil {
		return "", err
	}
	defer release()
	tombstone, err := n.publisher.Tombstone(ctx, author, id)
	if err != nil {
		return "", err
	}
	state, err := n.publisher.Delete(ctx, tombstone)
	return state, err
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

func (n *Node) cancel(ctx context.Context, id string) (api.State, error) {
	if found, err := n.cancelPurge(id); err != nil {
		return "", err
	} else if found {
		return api.Cancelled, nil
	}
	state, err := n.publisher.Cancel(ctx, id)
	return state, err
}
