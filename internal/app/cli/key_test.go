package cli

import (
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
)

func TestOnlyThePostThatMakesAnIdentitySaysSo(t *testing.T) {
	var isMade atomic.Bool
	server := servePeer(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		switch {
		case r.Method == http.MethodPost:
			isMade.Store(true)
			fmt.Fprint(w, `{"id": "id", "state": "saved"}`)
		case isMade.Load():
			fmt.Fprintf(w, `{"identities": [{"name": "default", "key": %q}]}`, strings.Repeat("ab", 32))
		default:
			fmt.Fprint(w, `{"identities": []}`)
		}
	}))
	defer server.Close()
	for _, isFirst := range []bool{true, false} {
		var stdout, stderr strings.Builder
		code := Run(t.Context(), []string{"post", "--api", server.Listener.Addr().String(), "hello"}, nil, &stdout, &stderr)
		if code != 0 || strings.Contains(stderr.String(), "murmur identity export") != isFirst {
			t.Errorf("first post: %t, exit %d, notes %q", isFirst, code, &stderr)
		}
	}
}
