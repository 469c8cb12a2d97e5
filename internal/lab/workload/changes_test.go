package workload

import (
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/data/text"
	"github.com/murmur-search/murmur/internal/lab/check/match"
)

// A rule of the checker's that the peer never promised would fail a large run for nothing.
func TestTheCheckerAcceptsThePeersForms(t *testing.T) {
	w, err := New(Config{Seed: 1, Peers: 1000, Load: 5, Duration: time.Minute, PostsPerPeer: 10, AllRequests: true})
	if err != nil {
		t.Fatal(err)
	}
	queries := []string{"ferries cancelled #tram", "dying stopping atlas", "кошки straße 東京 42", "parks heart"}
	for request := range w.Requests(0, 1) {
		if request.Loose {
			queries = append(queries, request.Query)
		}
	}
	if len(queries) < 1000 {
		t.Errorf("only %d loose searches", len(queries))
	}
	for _, query := range queries {
		if _, err := match.Loosened(query, text.Loosen(query, "")); err != nil {
			t.Errorf("%q runs as %q: %v", query, text.Loosen(query, ""), err)
		}
	}
}
