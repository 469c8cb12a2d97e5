package httpapi

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
)

// onePage fails at the second.
type onePage struct{ api.Peer }

func (onePage) Search(_ context.Context, request api.Request) (api.Answer[api.Post], error) {
	if request.Cursor != "" {
		return api.Answer[api.Post]{}, errors.New("the store has failed")
	}
	return api.Answer[api.Post]{Results: []api.Post{{Text: "first"}}, Next: new("more")}, nil
}

func TestAnExportThatFailsHalfwayCannotPassForWhole(t *testing.T) {
	server := httptest.NewServer(Handler(Config{Peer: onePage{}, Token: "token"}))
	defer server.Close()
	client := NewClient(server.Listener.Addr().String(), "token")
	stream, err := client.open(t.Context(), http.MethodGet, "/v1/export", nil)
	if err != nil {
		t.Fatal(err)
	}
	defer stream.Close()
	if lines, err := io.ReadAll(stream); err == nil || !strings.Contains(string(lines), "first") {
		t.Errorf("%s, %v", lines, err)
	}
}

// acceptedGap has one post, and may have lost older ones.
type acceptedGap struct{ api.Peer }

func (acceptedGap) Search(context.Context, api.Request) (api.Answer[api.Post], error) {
	gap := api.ShardAnswer{Gap: api.GapAccepted, GapUntil: time.Date(2020, 1, 2, 0, 0, 0, 0, time.UTC)}
	return api.Answer[api.Post]{Results: []api.Post{{Text: "first"}}, Shards: []api.ShardAnswer{gap}}, nil
}

func TestAnExportNamesAnAcceptedGap(t *testing.T) {
	server := httptest.NewServer(Handler(Config{Peer: acceptedGap{}, Token: "token"}))
	defer server.Close()
	stream, err := NewClient(server.Listener.Addr().String(), "token").open(t.Context(), http.MethodGet, "/v1/export", nil)
	if err != nil {
		t.Fatal(err)
	}
	defer stream.Close()
	lines, err := io.ReadAll(stream)
	if err == nil || !strings.Contains(string(lines), "first") || !strings.Contains(string(lines), "before 2020-01-02") {
		t.Errorf("%s, %v", lines, err)
	}
}
