package httpapi

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/murmur-search/murmur/internal/api"
)

// unhurriedPeer takes a second over each search.
type unhurriedPeer struct{ api.Peer }

func (unhurriedPeer) Search(context.Context, api.Request) (api.Answer[api.Post], error) {
	time.Sleep(time.Second)
	return api.Answer[api.Post]{}, nil
}

func TestOnlySoManySearchesAmongManyAuthorsAreTakenOn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := Handler(Config{Peer: unhurriedPeer{}, Token: "secret"})
		taken := func(callers, authors int) int {
			var refused atomic.Int32
			for range callers {
				r := httptest.NewRequest(http.MethodGet, "http://localhost/v1/search?q=storm"+strings.Repeat("+from:"+strings.Repeat("a", 64), authors), nil)
				r.Header.Set("Authorization", "Bearer secret")
				go func() {
					w := httptest.NewRecorder()
					if h.ServeHTTP(w, r); w.Code == http.StatusServiceUnavailable && w.Header().Get("Retry-After") != "" {
						refused.Add(1)
					} else if w.Code != http.StatusOK {
						t.Errorf("status %d: %s", w.Code, w.Body)
					}
				}()
				synctest.Wait()
			}
			return callers - int(refused.Load())
		}
		for range 2 {
			if n := taken(100, 1000); n != 16 {
				t.Errorf("%d searches among 1,000 authors were taken on", n)
			}
			if n := taken(200, 100); n != 200 {
				t.Errorf("beside them, %d of 200 among 100 were", n)
			}
			time.Sleep(2 * time.Second)
		}
	})
}
