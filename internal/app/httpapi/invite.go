package httpapi

import (
	"context"
	"net/http"

	"github.com/murmur-search/murmur/internal/api"
)

type inviteRequest struct {
	Addresses []string `json:"addresses,omitempty"`
}

func (h *handler) invite(ctx context.Context, request inviteRequest) (int, any, error) {
	invitation, err := h.Peer.Invite(ctx, request.Addresses...)
	return http.StatusOK, invitation, err
}

// Invite implements api.Peer.
func (c *Client) Invite(ctx context.Context, addresses ...string) (api.Invitation, error) {
	if err := checkUTF8(addresses...); err != nil {
		return api.Invitation{}, err
	}
	return Call[api.Invitation](ctx, c, http.MethodPost, "/v1/invitations", inviteRequest{addresses})
}
