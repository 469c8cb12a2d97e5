package main

import (
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"testing"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/app/httpapi"
)

// eavesdropper is another program on a port that a crashed peer had.
type eavesdropper struct {
	*httptest.Server
	mu    sync.Mutex
	heard strings.Builder
}

func eavesdrop(t *testing.T, next http.Handler) *eavesdropper {
	e := &eavesdropper{}
	e.Server = httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		request, _ := httputil.DumpRequest(r, true)
		e.mu.Lock()
		e.heard.Write(request)
		e.mu.Unlock()
		next.ServeHTTP(w, r)
	}))
	t.Cleanup(e.Close)
	return e
}

func (e *eavesdropper) overheard(secret string) bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	return strings.Contains(e.heard.String(), secret)
}

func leaveBehind(t *testing.T, dir, address, token string) string {
	check(t, os.MkdirAll(dir, 0o700))
	check(t, httpapi.WriteLine(dir, httpapi.AddressFile, address))
	check(t, httpapi.WriteLine(dir, httpapi.TokenFile, token))
	return dir
}

func TestTheTokenGoesOnlyToThePeerThatWroteIt(t *testing.T) {
	peer := sharedPeers(t)[2].Client()
	agreeable := http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write([]byte("{}")) })
	// The second passes everything on to the true peer, which has come back on another port.
	for _, next := range []http.Handler{agreeable, httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: peer.Address()})} {
		other := eavesdrop(t, next)
		u := newUser(t, leaveBehind(t, t.TempDir(), other.Listener.Addr().String(), peer.Token()))
		u.run(3, "is not the peer", "post", "hello")
		u.typing("a-secret").run(3, "is not the peer", "identity", "import", "again")
		if other.overheard(peer.Token()) || other.overheard("a-secret") {
			t.Error("another program on the peer's old port was told a secret")
		}
	}

	other := eavesdrop(t, agreeable)
	newUser(t, sharedPeers(t)[2].Dir).run(3, "another program", "status", "--api", other.Listener.Addr().String())
	if other.overheard(peer.Token()) {
		t.Error("--api gave the folder's token to another program")
	}
}

func TestAStalledOwnPeerIsNotReplacedByALocalNetwork(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("the usual folders are those of Linux")
	}
	u := newUser(t, "")
	demo := sharedPeers(t)[3].Client()
	leaveBehind(t, filepath.Join(u.home, "murmur-up"), demo.Address(), demo.Token())
	// A stalled process's port takes connections, and nothing answers.
	stalled, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	own := leaveBehind(t, filepath.Join(u.home, "murmur"), stalled.Addr().String(), "token")

	u.run(3, "does not answer", "status")
	u.run(1, "in use", "up", "--dir", own, "--peers", "3", "--no-samples")

	check(t, stalled.Close())
	u.run(0, "Your own peer is not running", "status")
}

func TestAnEmptyNameIsNotTheDefault(t *testing.T) {
	peer := sharedPeers(t)[5]
	u := newUser(t, peer.Dir)
	before, err := peer.Client().CreateIdentity(t.Context(), "kept", "")
	check(t, err)
	for _, args := range [][]string{
		{"identity", "remove", "", "--yes"},
		{"identity", "export", ""},
		{"leave", "--as", "", "--yes"},
		{"delete", "--all", "--as", "", "--yes"},
		{"delete", "--import", "", "--yes"},
		{"profile", "--remove", "--as", ""},
		{"post", "--as", "", "hello"},
		{"post", "--as", "kept", "--dir", "", "hello"},
		{"post", "--as", "kept", "--api", "", "hello"},
	} {
		u.run(2, "empty", args...)
	}
	if answer := runJSON[api.Answer[api.Post]](u, "search", "from:"+before.Key); len(answer.Results) > 0 {
		t.Errorf("a refused command published %v", answer.Results)
	}
}
