package httpapi

import (
	"cmp"
	"context"
	"net/http"
	"net/url"

	"github.com/murmur-search/murmur/internal/api"
)

type importsReply struct {
	Imports []api.Import `json:"imports"`
}

func (h *handler) imports(r *http.Request) (int, any, error) {
	imports, err := h.Peer.Imports(r.Context())
	return http.StatusOK, importsReply{orEmpty(imports)}, err
}

// Imports implements api.Peer.
func (c *Client) Imports(ctx context.Context) ([]api.Import, error) {
	reply, err := Call[importsReply](ctx, c, http.MethodGet, "/v1/imports", nil)
	return reply.Imports, err
}

func (h *handler) purge(ctx context.Context, purge api.Purge) (int, any, error) {
	receipt, err := h.Peer.DeletePosts(ctx, purge)
	return writeStatus(receipt.State, http.StatusOK), receipt, err
}

type planRequest struct {
	Key string `json:"key"`
}

func (h *handler) planPurge(ctx context.Context, request planRequest) (int, any, error) {
	plan, err := api.PlanPurge(ctx, h.Peer, request.Key)
	plan.Posts, plan.Lists = orEmpty(plan.Posts), orEmpty(plan.Lists)
	return http.StatusOK, plan, err
}

// DeletePosts implements api.Peer.
func (c *Client) DeletePosts(ctx context.Context, purge api.Purge) (api.PurgeReceipt, error) {
	if err := checkUTF8(purge.As, purge.Import); err != nil {
		return api.PurgeReceipt{}, err
	}
	return Call[api.PurgeReceipt](ctx, c, http.MethodPost, "/v1/purges", purge)
}

func (h *handler) removeProfile(r *http.Request) (int, any, error) {
	receipt, err := h.Peer.RemoveProfile(r.Context(), asOf(r))
	return writeStatus(receipt.State, http.StatusOK), receipt, err
}

// RemoveProfile implements api.Peer.
func (c *Client) RemoveProfile(ctx context.Context, as string) (api.ProfileReceipt, error) {
	return Call[api.ProfileReceipt](ctx, c, http.MethodDelete, "/v1/profile"+asQuery(as), nil)
}

func (h *handler) removeIdentity(r *http.Request) (int, any, error) {
	return http.StatusOK, stateReply{api.Deleted}, h.Peer.RemoveIdentity(r.Context(), r.PathValue("name"))
}

// RemoveIdentity implements api.Peer.
func (c *Client) RemoveIdentity(ctx context.Context, name string) error {
	_, err := Call[stateReply](ctx, c, http.MethodDelete, "/v1/identities/"+url.PathEscape(cmp.Or(name, api.DefaultIdentity)), nil)
	return err
}
