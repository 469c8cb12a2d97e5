package cli

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/murmur-search/murmur/internal/app/httpapi"
)

// servePeer starts a stand-in for a peer, and puts its token in the environment.
// A mere function sees no request for a proof.
func servePeer(t *testing.T, peer http.Handler) *httptest.Server {
	const token = "token"
	t.Setenv(tokenVariable, token)
	_, isFunction := peer.(http.HandlerFunc)
	return httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if httpapi.AnswerChallenge(w, r, token, r.Host); r.Method != http.MethodHead || !isFunction {
			peer.ServeHTTP(w, r)
		}
	}))
}
