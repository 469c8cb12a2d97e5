package httpapi

import (
	"context"
	"net/http"
	"net/url"
	"strings"

	"github.com/murmur-search/murmur/internal/api"
)

type muteReply struct {
	Key   string `json:"key"`
	Muted bool   `json:"muted"`
}

// asOf returns the identity of a request whose inputs have been checked.
func asOf(r *http.Request) string { return r.URL.Query().Get("as") }

func (h *handler) muted(r *http.Request) (int, any, error) {
	mutes, err := h.Peer.Mutes(r.Context(), asOf(r))
	return http.StatusOK, api.Mutes{Keys: orEmpty(mutes.Keys), Follows: orEmpty(mutes.Follows)}, err
}

func (h *handler) setMuted(r *http.Request) (int, any, error) {
	reply := muteReply{Key: strings.ToLower(r.PathValue("key")), Muted: r.Method == http.MethodPut}
	return http.StatusOK, reply, h.Peer.SetMutedAs(r.Context(), asOf(r), reply.Key, reply.Muted)
}

func (h *handler) followMutes(r *http.Request) (int, any, error) {
	list, err := h.Peer.FollowMutes(r.Context(), asOf(r), r.PathValue("key"), r.Method == http.MethodPut)
	return http.StatusOK, list, err
}

func (h *handler) publishMutes(r *http.Request) (int, any, error) {
	receipt, err := h.Peer.PublishMutes(r.Context(), asOf(r), r.Method == http.MethodPut)
	return writeStatus(receipt.State, http.StatusOK), receipt, err
}

const changesPath = "/v1/mute-list-changes"

type changeRequest struct {
	As     string `json:"as,omitempty"`
	Public *bool  `json:"public"`
}

func (h *handler) beginListChange(ctx context.Context, request changeRequest) (int, any, error) {
	if request.Public == nil {
		return 0, nil, api.Errorf(api.ErrInvalid, "public must be true to publish the list, or false to withdraw it")
	}
	change, err := h.Peer.BeginMuteListChange(ctx, request.As, *request.Public)
	return http.StatusCreated, change, err
}

func (h *handler) makeListChange(r *http.Request) (int, any, error) {
	receipt, err := h.Peer.MakeMuteListChange(r.Context(), &api.MuteListChange{ID: r.PathValue("id")})
	return writeStatus(receipt.State, http.StatusOK), receipt, err
}

func putOrDelete(put bool) string {
	if put {
		return http.MethodPut
	}
	return http.MethodDelete
}

// SetMuted implements api.Peer.
func (c *Client) SetMuted(ctx context.Context, key string, muted bool) error {
	return c.SetMutedAs(ctx, "", key, muted)
}

// Muted implements api.Peer.
func (c *Client) Muted(ctx context.Context) ([]string, error) {
	mutes, err := c.Mutes(ctx, "")
	return mutes.Keys, err
}

// SetMutedAs implements api.Peer.
func (c *Client) SetMutedAs(ctx context.Context, as, key string, muted bool) error {
	_, err := Call[muteReply](ctx, c, putOrDelete(muted), "/v1/muted/"+url.PathEscape(key)+asQuery(as), nil)
	return err
}

// Mutes implements api.Peer.
func (c *Client) Mutes(ctx context.Context, as string) (api.Mutes, error) {
	return Call[api.Mutes](ctx, c, http.MethodGet, "/v1/muted"+asQuery(as), nil)
}

// FollowMutes implements api.Peer.
func (c *Client) FollowMutes(ctx context.Context, as, publisher string, follow bool) (api.MuteList, error) {
	path := "/v1/followed-mutes/" + url.PathEscape(publisher) + asQuery(as)
	return Call[api.MuteList](ctx, c, putOrDelete(follow), path, nil)
}

// PublishMutes implements api.Peer.
func (c *Client) PublishMutes(ctx context.Context, as string, public bool) (api.MuteListReceipt, error) {
	return Call[api.MuteListReceipt](ctx, c, putOrDelete(public), "/v1/published-mutes"+asQuery(as), nil)
}

// BeginMuteListChange implements api.Peer.
func (c *Client) BeginMuteListChange(ctx context.Context, as string, public bool) (*api.MuteListChange, error) {
	return Call[*api.MuteListChange](ctx, c, http.MethodPost, changesPath, changeRequest{as, &public})
}

// MakeMuteListChange implements api.Peer.
func (c *Client) MakeMuteListChange(ctx context.Context, change *api.MuteListChange) (api.MuteListReceipt, error) {
	return Call[api.MuteListReceipt](ctx, c, http.MethodPost, changesPath+"/"+url.PathEscape(change.ID), nil)
}
