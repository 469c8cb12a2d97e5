package cli

import (
	"net/http"
	"net/http/httptest"
	"net/netip"
	"strings"
	"testing"

	"github.com/murmur-search/murmur/internal/app/httpapi"
)

// servePeer starts a stand-in for a peer, and puts its token in the environment. peer is given the token "token".
func servePeer(t *testing.T, peer http.Handler) *httptest.Server {
	key, err := httpapi.NewRunKey(netip.IPv6Loopback())
	if err != nil {
		t.Fatal(err)
	}
	t.Setenv(tokenVariable, key.Token)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		r.Header.Set("Authorization", strings.Replace(r.Header.Get("Authorization"), key.Token, "token", 1))
		peer.ServeHTTP(w, r)
	}))
	server.TLS = key.TLS()
	server.StartTLS()
	return server
}
