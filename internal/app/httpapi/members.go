package httpapi

import (
	"context"
	"net/http"

	"github.com/murmur-search/murmur/internal/api"
)

type (
	peersReply struct {
		Peers []api.Member `json:"peers"`
	}
	retireRequest struct {
		Peers []string `json:"peers"`
	}
)

func (h *handler) peers(r *http.Request) (int, any, error) {
	members, err := h.Peer.Peers(r.Context())
	return http.StatusOK, peersReply{orEmpty(members)}, err
}

func (h *handler) retire(ctx context.Context, request retireRequest) (int, any, error) {
	return http.StatusAccepted, request, h.Peer.Retire(ctx, request.Peers)
}

func (h *handler) acceptLoss(r *http.Request) (int, any, error) {
	return http.StatusAccepted, struct{}{}, h.Peer.AcceptLoss(r.Context())
}

// AcceptLoss implements api.Peer.
func (c *Client) AcceptLoss(ctx context.Context) error {
	_, err := Call[struct{}](ctx, c, http.MethodPost, "/v1/peers/accept-loss", nil)
	return err
}

// Peers implements api.Peer.
func (c *Client) Peers(ctx context.Context) ([]api.Member, error) {
	reply, err := Call[peersReply](ctx, c, http.MethodGet, "/v1/peers", nil)
	return reply.Peers, err
}

// Retire implements api.Peer.
func (c *Client) Retire(ctx context.Context, peers []string) error {
	if err := checkUTF8(peers...); err != nil {
		return err
	}
	_, err := Call[retireRequest](ctx, c, http.MethodPost, "/v1/peers/retire", retireRequest{peers})
	return err
}
