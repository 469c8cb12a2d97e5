package httpapi

import (
	"context"
	"net/http"
	"net/url"

	"github.com/murmur-search/murmur/internal/api"
)

func (h *handler) post(r *http.Request) (int, any, error) {
	return answered(h.Peer.Post(r.Context(), r.PathValue("id")))
}

// Post implements api.Peer.
func (c *Client) Post(ctx context.Context, id string) (api.Answer[api.Post], error) {
	return Call[api.Answer[api.Post]](ctx, c, http.MethodGet, "/v1/posts/"+url.PathEscape(id)+"/content", nil)
}
