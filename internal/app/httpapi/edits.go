package httpapi

import (
	"context"
	"net/http"
	"net/url"

	"github.com/murmur-search/murmur/internal/api"
)

func (h *handler) editPost(r *http.Request) (int, any, error) {
	edit, err := ReadBody[api.Edit](r)
	if err != nil {
		return 0, nil, err
	}
	state, err := h.Peer.Edit(r.Context(), r.PathValue("id"), edit)
	return writeStatus(state, http.StatusOK), stateReply{state}, err
}

// Edit implements api.Peer.
func (c *Client) Edit(ctx context.Context, id string, edit api.Edit) (api.State, error) {
	if err := checkUTF8(edit.Text, edit.As); err != nil {
		return "", err
	}
	reply, err := Call[stateReply](ctx, c, http.MethodPut, "/v1/posts/"+url.PathEscape(id), edit)
	return reply.State, err
}
