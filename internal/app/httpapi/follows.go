package httpapi

import (
	"context"
	"net/http"
	"net/url"

	"github.com/murmur-search/murmur/internal/api"
)

type followRequest struct {
	As       string `json:"as,omitempty"`
	Key      string `json:"key"`
	Followed *bool  `json:"followed"`
}

func (h *handler) follows(r *http.Request) (int, any, error) {
	follows, err := h.Peer.Follows(r.Context(), asOf(r))
	follows.Keys = orEmpty(follows.Keys)
	return http.StatusOK, follows, err
}

func (h *handler) setFollowed(r *http.Request) (int, any, error) {
	receipt, err := h.Peer.SetFollowed(r.Context(), asOf(r), r.PathValue("key"), r.Method == http.MethodPut)
	return writeStatus(receipt.State, http.StatusOK), receipt, err
}

func (h *handler) beginFollowChange(ctx context.Context, request followRequest) (int, any, error) {
	if request.Followed == nil {
		return 0, nil, api.Errorf(api.ErrInvalid, "followed must be true to follow the key, or false to unfollow it")
	}
	change, err := h.Peer.BeginFollowChange(ctx, request.As, request.Key, *request.Followed)
	return http.StatusCreated, change, err
}

// Follows implements api.Peer.
func (c *Client) Follows(ctx context.Context, as string) (api.Follows, error) {
	return Call[api.Follows](ctx, c, http.MethodGet, "/v1/follows"+asQuery(as), nil)
}

// SetFollowed implements api.Peer.
func (c *Client) SetFollowed(ctx context.Context, as, key string, followed bool) (api.FollowReceipt, error) {
	return Call[api.FollowReceipt](ctx, c, putOrDelete(followed), "/v1/follows/"+url.PathEscape(key)+asQuery(as), nil)
}

// BeginFollowChange implements api.Peer.
func (c *Client) BeginFollowChange(ctx context.Context, as, key string, followed bool) (*api.MuteListChange, error) {
	return Call[*api.MuteListChange](ctx, c, http.MethodPost, "/v1/follow-changes", followRequest{as, key, &followed})
}
