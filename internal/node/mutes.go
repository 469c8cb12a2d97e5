package node

import (
	"context"

	"github.com/murmur-search/murmur/internal/api"
)

// PublishMutes brings an identity's public list up to date with its mutes, or else withdraws it.
func (n *Node) PublishMutes(ctx context.Context, as string, public bool) (api.MuteListReceipt, error) {
	if _, err := n.KeyOf(as); err != nil {
		return api.MuteListReceipt{}, err
	}
	return api.PublishMutesBy(ctx, n, as, public)
}
