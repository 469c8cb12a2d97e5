package httpapi

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
)

func TestKnownBugWhatForwardsARequestCanReadIt(t *testing.T) {
	peer := listenOn(t, t.TempDir(), "127.0.0.1:0").Client()
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: peer.Address()})
	var isRead atomic.Bool
	between := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if seen, err := httputil.DumpRequest(r, true); err == nil && strings.Contains(string(seen), "in confidence") {
			isRead.Store(true)
		}
		proxy.ServeHTTP(w, r)
	}))
	defer between.Close()
	client := DialWith(between.Listener.Addr().String(), peer.Token(), "the test")
	defer client.Close()
	if _, err := client.Publish(t.Context(), api.Draft{Text: "in confidence"}); err != nil {
		t.Fatal(err)
	}
	knownbug.Always(t, func() error {
		if isRead.Load() {
			return errors.New("a program without the token has read a request's body")
		}
		return nil
	})
}

func TestKnownBugAStoppedPeerBehindAProxyIsSaidNotToKnowTheToken(t *testing.T) {
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.WriteHeader(http.StatusBadGateway)
	}))
	defer proxy.Close()
	client := DialWith(proxy.Listener.Addr().String(), "token", "the test")
	defer client.Close()
	knownbug.Always(t, func() error {
		if _, err := client.Status(t.Context()); errors.Is(err, ErrUnauthorized) {
			return err
		}
		return nil
	})
}
