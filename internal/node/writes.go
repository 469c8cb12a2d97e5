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
	if err == nil {
		var deleted bool
		if deleted, err = n.wasDeleted(ctx, author, post, draft); deleted {
			return bareReceipt(post.ID, api.Deleted), nil
		}
	}
	if err == nil {
		err = n.noteImport(draft, post)
	}
	if err != nil {
		return api.Receipt{}, err
	}
	receipt, err := n.post(ctx, post, publish.Origin{New: draft.Time.IsZero(), Dated: !draft.Time.IsZero(), RequestID: draft.RequestID})
	return receipt, err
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
	tombstone, err := n.publisher.Tombstone(author, id)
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
