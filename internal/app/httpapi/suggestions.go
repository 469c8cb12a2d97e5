package httpapi

import (
	"context"
	"net/http"

	"github.com/murmur-search/murmur/internal/api"
)

type suggestionsReply struct {
	Suggestions []string `json:"suggestions"`
}

func (h *handler) suggestions(r *http.Request) (int, any, error) {
	request, err := readPageRequest(r)
	if err != nil {
		return 0, nil, err
	}
	near, err := h.Peer.Suggestions(r.Context(), request)
	return http.StatusOK, suggestionsReply{orEmpty(near)}, err
}

// Suggestions implements api.Peer.
func (c *Client) Suggestions(ctx context.Context, request api.Request) ([]string, error) {
	query := pageQuery(api.Request{Query: request.Query, As: request.As, Unmuted: request.Unmuted})
	reply, err := Call[suggestionsReply](ctx, c, http.MethodGet, "/v1/suggestions?"+query, nil)
	return reply.Suggestions, err
}

type completionsReply struct {
	Completions []string `json:"completions"`
}

func (h *handler) completions(r *http.Request) (int, any, error) {
	request, err := readPageRequest(r)
	if err != nil {
		return 0, nil, err
	}
	completions, err := h.Peer.Completions(r.Context(), request)
	return http.StatusOK, completionsReply{orEmpty(completions)}, err
}

// Completions implements api.Peer.
func (c *Client) Completions(ctx context.Context, request api.Request) ([]string, error) {
	query := pageQuery(api.Request{Query: request.Query, As: request.As, Unmuted: request.Unmuted})
	if request.Patient {
		query += "&patient=true"
	}
	reply, err := Call[completionsReply](ctx, c, http.MethodGet, "/v1/completions?"+query, nil)
	return reply.Completions, err
}
