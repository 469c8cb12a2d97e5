package cli

import (
	"context"
	"net/http"
	"strings"
	"testing"

	"github.com/murmur-search/murmur/internal/lab/long"
)

func TestAStalledPeerAtAGivenAddressEndsTheCommand(t *testing.T) {
	long.Test(t)
	peer := servePeer(t, http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() }))
	defer peer.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 3*probeTimeout)
	defer cancel()
	var output strings.Builder
	code := Run(ctx, []string{"search", "storm", "--api", peer.Listener.Addr().String()}, nil, &output, &output)
	if code != exitUnavailable || !strings.Contains(output.String(), "within 5s") {
		t.Errorf("exit %d: %s", code, &output)
	}
}
