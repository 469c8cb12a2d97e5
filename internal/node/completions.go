package node

import (
	"context"

	"github.com/murmur-search/murmur/internal/api"
)

// Completions returns what is being typed with its last word, hashtag or name completed, the likeliest first.
func (n *Node) Completions(ctx context.Context, request api.Request) ([]string, error) {
	if n.reader.Closed() {
		return nil, api.ErrStopped
	}
	return n.reader.Completions(ctx, request, n.me(request))
}
