package httpapi

import (
	"net/http"

	"github.com/murmur-search/murmur/internal/api"
)

var notJoined = api.Problem{
	Code:    "not_joined",
	Message: "No peer that this new one was told to join has answered.",
	Advice: "Check the address after --join, that a peer runs there, and that its UDP port is open. " +
		"A closed network answers only to an invitation. This peer keeps trying. " + api.GatewayAdvice,
}

// serveJoining stands in for a new peer, which has neither key nor rules until a seed has answered.
func (h *handler) serveJoining() {
	status := api.Status{Role: api.Client, Problems: []api.Problem{notJoined}}
	h.mux.HandleFunc("GET /metrics", func(w http.ResponseWriter, _ *http.Request) { h.sendMetrics(w, status) })
	h.mux.HandleFunc("GET /v1/status", h.asJSON(func(*http.Request) (int, any, error) {
		return http.StatusOK, status, nil
	}))
	h.mux.HandleFunc("/", h.asJSON(func(*http.Request) (int, any, error) {
		return 0, nil, api.Errorf(api.ErrUnavailable, "the peer has not joined a network yet; see 'murmur status'")
	}))
}
