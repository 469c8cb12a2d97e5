package gateway

import (
	"crypto/subtle"
	"net/http"
	"strings"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/app/httpapi"
)

// underToken answers only paths that begin with the token, if there is one. So it is part of the gateway's URL,
// and needs no change to an app.
func underToken(token string, next http.Handler) http.Handler {
	if token == "" {
		return next
	}
	next = http.StripPrefix("/"+token, next)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		given, _, _ := strings.Cut(strings.TrimPrefix(r.URL.Path, "/"), "/")
		if subtle.ConstantTimeCompare([]byte(given), []byte(token)) != 1 {
			httpapi.WriteError(w, api.Errorf(api.ErrForbidden,
				"this network is closed, and its gateway's URL ends in a token; ask its operator for that"))
			return
		}
		next.ServeHTTP(w, r)
	})
}
