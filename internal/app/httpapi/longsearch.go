package httpapi

import (
	"net/http"
	"sync/atomic"
	"time"

	"github.com/murmur-search/murmur/internal/api"
)

const (
	searchRoute = "GET /v1/search"
	// Only authors make a query string longer than shortSearchBytes, whatever its cursor and encoding.
	shortSearchBytes = 8 << 10
	// longSearchesBytes bounds the longer ones under way. It holds sixteen with a thousand authors,
	// of which even one that reads nothing costs a peer's one core about 10 ms.
	longSearchesBytes = 16 * 70_000
)

// boundedBySize refuses a long search while too many are under way. The peer counts each as one,
// and could refuse it only after its query string has been decoded, which is most of what a refusal costs.
func boundedBySize(route Route) Route {
	var underWay atomic.Int64
	return func(r *http.Request) (int, any, error) {
		size := int64(len(r.URL.RawQuery))
		if size <= shortSearchBytes {
			return route(r)
		}
		others := underWay.Add(size) - size
		defer underWay.Add(-size)
		if others >= longSearchesBytes {
			return 0, nil, &api.BusyError{RetryAfter: time.Second}
		}
		return route(r)
	}
}
