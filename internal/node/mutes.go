package node

import (
	"context"

	"github.com/murmur-search/murmur/internal/api"
)

// PublishMutes makes the keys that an identity has muted by now its public list, or else withdraws that.
func (n *Node) PublishMutes(ctx context.Context, as string, public bool) (api.MuteListReceipt, error) {
	key, err := n.KeyOf(as)
	if err != nil {
		return api.MuteListReceipt{}, err
	}
	receipt, err := api.PublishMutesBy(ctx, n, as, key.String(), public)
	if made, _ := n.KeyOf(as); err == nil { // its first post makes the default identity
		receipt.Key = made.String()
	}
	return receipt, err
}
