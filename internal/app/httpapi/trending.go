package httpapi

import (
	"context"
	"net/http"

	"github.com/murmur-search/murmur/internal/api"
)

// Trending implements api.Peer.
func (c *Client) Trending(ctx context.Context, request api.Request) (api.Answer[api.Trend], error) {
	query := pageQuery(api.Request{Limit: request.Limit, As: request.As, Unmuted: request.Unmuted})
	return Call[api.Answer[api.Trend]](ctx, c, http.MethodGet, "/v1/trending?"+query, nil)
}
