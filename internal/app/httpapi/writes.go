package httpapi

import (
	"context"
	"net/http"
	"net/url"

	"github.com/murmur-search/murmur/internal/api"
)

type pendingReply struct {
	Pending []api.PendingWrite `json:"pending"`
}

func (h *handler) pending(r *http.Request) (int, any, error) {
	writes, err := h.Peer.Pending(r.Context())
	return http.StatusOK, pendingReply{orEmpty(writes)}, err
}

// Pending implements api.Peer.
func (c *Client) Pending(ctx context.Context) ([]api.PendingWrite, error) {
	reply, err := Call[pendingReply](ctx, c, http.MethodGet, "/v1/pending", nil)
	return reply.Pending, err
}

func (h *handler) cancel(r *http.Request) (int, any, error) {
	state, err := h.Peer.Cancel(r.Context(), r.PathValue("id"))
	return writeStatus(state, http.StatusOK), stateReply{state}, err
}

// Cancel implements api.Peer.
func (c *Client) Cancel(ctx context.Context, id string) (api.State, error) {
	reply, err := Call[stateReply](ctx, c, http.MethodDelete, "/v1/pending/"+url.PathEscape(id), nil)
	return reply.State, err
}

func (h *handler) confirm(r *http.Request) (int, any, error) {
	state, err := h.Peer.Confirm(r.Context(), r.PathValue("id"))
	return writeStatus(state, http.StatusOK), stateReply{state}, err
}

// Confirm implements api.Peer.
func (c *Client) Confirm(ctx context.Context, id string) (api.State, error) {
	reply, err := Call[stateReply](ctx, c, http.MethodPost, "/v1/pending/"+url.PathEscape(id)+"/confirm", nil)
	return reply.State, err
}

func (h *handler) changeProfile(ctx context.Context, change api.ProfileChange) (int, any, error) {
	receipt, err := h.Peer.ChangeProfile(ctx, change)
	return writeStatus(receipt.State, http.StatusOK), receipt, err
}

// ChangeProfile implements api.Peer.
func (c *Client) ChangeProfile(ctx context.Context, change api.ProfileChange) (api.ProfileReceipt, error) {
	if err := checkChange(&change); err != nil {
		return api.ProfileReceipt{}, err
	}
	return Call[api.ProfileReceipt](ctx, c, http.MethodPatch, "/v1/profile", change)
}

// checkChange also keeps a payload that is to be cleared from being sent as null.
func checkChange(change *api.ProfileChange) error {
	if change.Payload != nil {
		change.Payload = new(orEmpty(*change.Payload))
	}
	texts := []string{change.As}
	for _, field := range []*string{change.Username, change.DisplayName, change.Bio} {
		if field != nil {
			texts = append(texts, *field)
		}
	}
	return checkUTF8(texts...)
}

func (h *handler) prepare(ctx context.Context, write api.Write) (int, any, error) {
	prepared, err := h.Peer.Prepare(ctx, write)
	return http.StatusOK, prepared, err
}

// Prepare implements api.Peer.
func (c *Client) Prepare(ctx context.Context, write api.Write) (api.Prepared, error) {
	var err error
	if write.Post != nil {
		err = checkUTF8(write.Post.Text, write.Post.RequestID)
	} else if write.Profile != nil {
		write.Profile = new(*write.Profile)
		err = checkChange(write.Profile)
	}
	if err != nil {
		return api.Prepared{}, err
	}
	return Call[api.Prepared](ctx, c, http.MethodPost, "/v1/writes/prepare", write)
}

func (h *handler) submit(ctx context.Context, signed api.Prepared) (int, any, error) {
	if signed.MuteListChange != "" { // it waits for the list's turn
		var cancel context.CancelFunc
		ctx, cancel = whileAwaited(ctx)
		defer cancel()
	}
	outcome, err := h.Peer.Submit(ctx, signed)
	if outcome.Post != nil {
		outcome.Post = new(withLists(*outcome.Post))
	}
	return writeStatus(outcome.State, http.StatusOK), outcome, err
}

// Submit implements api.Peer.
func (c *Client) Submit(ctx context.Context, signed api.Prepared) (api.Outcome, error) {
	return Call[api.Outcome](ctx, c, http.MethodPost, "/v1/writes", signed)
}
