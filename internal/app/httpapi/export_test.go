package httpapi

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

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
