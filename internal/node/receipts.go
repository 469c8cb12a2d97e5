package node

import (
	"context"
	"errors"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/posting"
	"github.com/murmur-search/murmur/internal/publish"
	"github.com/murmur-search/murmur/internal/shard"
)

// Receipt returns the current receipt of a post made on this peer.
func (n *Node) Receipt(ctx context.Context, encodedID string) (api.Receipt, error) {
	id, err := parseID(encodedID)
	if err != nil {
		return api.Receipt{}, err
	}
	if post := n.publisher.SavedPost(id); post != nil && n.mayBeElsewhere(post.Author) {
		if _, err := n.lookForDelete(ctx, post); err != nil { // offline, the last that it knows must do
			return api.Receipt{}, explained(err)
		}
	}
	receipt, err := n.publisher.Receipt(id)
	return receipt, explained(err)
}

// post publishes a signed post. One that was saved before is not called saved again on the word of its receipt alone.
func (n *Node) post(ctx context.Context, post *posting.Record, origin publish.Origin) (api.Receipt, error) {
	id, repeats, err := n.publisher.Requested(post, origin)
	if err != nil {
		return api.Receipt{}, err
	}
	if saved := n.publisher.SavedPost(id); saved != nil {
		heard, err := n.lookForDelete(ctx, saved)
		if err != nil {
			return api.Receipt{}, err
		}
		if !heard && !repeats && n.mayBeElsewhere(post.Author) {
			return api.Receipt{}, api.Errorf(api.ErrUnavailable, "the post was saved before, but too few replicas answer to tell whether it has been deleted since")
		}
	}
	receipt, err := n.publisher.Post(ctx, post, origin)
	if repeats && errors.Is(err, api.ErrNotFound) {
		return n.recoverReceipt(ctx, post.Author, id)
	}
	return receipt, err
}

// recoverReceipt makes anew one that was erased with its identity, which has been imported again since.
func (n *Node) recoverReceipt(ctx context.Context, author posting.Key, id posting.ID) (api.Receipt, error) {
	switch found, sure := n.findPost(ctx, author, id); {
	case found != nil && found.Kind == posting.Post:
		return n.publisher.Post(ctx, found, publish.Origin{})
	case found != nil:
		if state, err := n.publisher.Adopt(ctx, found); state != api.Saved {
			return bareReceipt(id, api.Pending), err
		}
	case !sure:
		return api.Receipt{}, api.Errorf(api.ErrUnavailable, "this request has made a post before, but too few replicas answer to tell what became of it")
	}
	return bareReceipt(id, api.Deleted), nil
}

func bareReceipt(id posting.ID, state api.State) api.Receipt {
	return api.Receipt{ID: id.String(), Time: id.Time(), State: state, Shards: []api.ShardReceipt{}}
}

// lookForDelete brings a saved post's receipt up to date, and reports whether the network had a word on it.
func (n *Node) lookForDelete(ctx context.Context, post *posting.Record) (heard bool, err error) {
	found, sure := n.findPost(ctx, post.Author, post.ID)
	if found == nil || found.Kind != posting.Tombstone {
		return sure || found != nil, nil
	}
	_, err = unlessStalled(n, func() (api.State, error) { return n.publisher.Adopt(ctx, found) })
	return true, err
}

func (n *Node) findPost(ctx context.Context, author posting.Key, id posting.ID) (found *posting.Record, sure bool) {
	return n.reader.Find(ctx, shard.Author(author, shard.Posts), id)
}
