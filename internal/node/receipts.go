package node

import (
	"context"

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
		n.lookForDelete(ctx, post) // offline, the last that it knows must do
	}
	receipt, err := n.publisher.Receipt(id)
	return receipt, explained(err)
}

// post publishes a signed post. One that was saved before is not called saved again on the word of its receipt alone.
func (n *Node) post(ctx context.Context, post *posting.Record, origin publish.Origin) (api.Receipt, error) {
	id, repeats := n.publisher.Requested(post, origin.RequestID)
	if saved := n.publisher.SavedPost(id); saved != nil && !n.lookForDelete(ctx, saved) && !repeats && n.mayBeElsewhere(post.Author) {
		return api.Receipt{}, api.Errorf(api.ErrUnavailable, "the post was saved before, but too few replicas answer to tell whether it has been deleted since")
	}
	return n.publisher.Post(ctx, post, origin)
}

// lookForDelete brings a saved post's receipt up to date, and reports whether the network had a word on it.
func (n *Node) lookForDelete(ctx context.Context, post *posting.Record) (heard bool) {
	found, sure := n.reader.Find(ctx, shard.Author(post.Author, shard.Posts), post.ID)
	if found != nil && found.Kind == posting.Tombstone {
		return n.publisher.NoteDeleted(post) == nil
	}
	return sure || found != nil
}
