package httpapi

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"github.com/murmur-search/murmur/internal/api"
)

func listenOn(t *testing.T, dir, address string) *Server {
	t.Helper()
	server, err := Listen(dir, address, Config{Peer: &scriptedPeer{state: api.Saved}})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { server.Close() })
	return server
}

func wantStatus(t *testing.T, server *Server, line, token string, want int) {
	t.Helper()
	headers := map[string]string{"Authorization": "Bearer " + token}
	if got := request(t, server.Client(), line, "", headers); got.status != want {
		t.Errorf("%s: status %d, want %d", line, got.status, want)
	}
}

func TestATokenThatWasCaughtWhileItsPeerWasDownOpensNothing(t *testing.T) {
	first := listenOn(t, t.TempDir(), "127.0.0.1:0")
	first.Close()
	os.Remove(filepath.Join(first.dir, "metrics-token")) // which must not make the other last
	second := listenOn(t, first.dir, "127.0.0.1:0")
	wantStatus(t, second, "GET /v1/status", first.Client().Token(), http.StatusUnauthorized)
	wantStatus(t, second, "GET /metrics", first.Client().Token(), http.StatusUnauthorized)
}

func TestAnEarlierReleasesTokenGoesOnReadingTheMetricsAlone(t *testing.T) {
	dir := t.TempDir()
	if err := os.WriteFile(filepath.Join(dir, TokenFile), []byte("EARLIER\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	for range 2 {
		server := listenOn(t, dir, "127.0.0.1:0")
		wantStatus(t, server, "GET /metrics", "EARLIER", http.StatusOK)
		wantStatus(t, server, "GET /v1/status", "EARLIER", http.StatusUnauthorized)
		server.Close()
	}
}

func TestATokenThatOthersCouldReadIsMadePrivate(t *testing.T) {
	if runtime.GOOS == "windows" {
		t.Skip("files have no such modes")
	}
	for _, name := range []string{TokenFile, "metrics-token"} {
		path := filepath.Join(t.TempDir(), name)
		if err := os.WriteFile(path, []byte("copied here"), 0o644); err != nil {
			t.Fatal(err)
		}
		listenOn(t, filepath.Dir(path), "127.0.0.1:0")
		if info, err := os.Stat(path); err != nil || info.Mode().Perm() != 0o600 {
			t.Errorf("%s: %v, %v", name, info, err)
		}
	}
}

func TestAClientOfAFolderOutlastsARestart(t *testing.T) {
	server := listenOn(t, t.TempDir(), "127.0.0.1:0")
	direct, err := Dial(server.dir)
	tunnelled, err2 := DialAt(server.dir, server.Client().Address())
	if err := errors.Join(err, err2); err != nil {
		t.Fatal(err)
	}
	for range 2 {
		for _, client := range []*Client{direct, tunnelled} {
			if _, err := client.Publish(t.Context(), api.Draft{Text: "hello"}); err != nil {
				t.Error(err)
			}
			client.Close()
		}
		server.Close()
		server = listenOn(t, server.dir, direct.Address())
	}
}

func TestAClientOfAFolderFollowsItsPeerToAnotherPort(t *testing.T) {
	server := listenOn(t, t.TempDir(), "127.0.0.1:0")
	client, err := Dial(server.dir)
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	server.Close()
	listenOn(t, t.TempDir(), client.Address()) // another's peer takes the port
	draft := api.Draft{Text: "hello"}
	if _, err := client.Publish(t.Context(), draft); !errors.Is(err, ErrUnreachable) {
		t.Errorf("before the restart: %v", err)
	}
	listenOn(t, server.dir, "127.0.0.1:0")
	if _, err := client.Publish(t.Context(), draft); err != nil {
		t.Error(err)
	}
}

func TestAStartThatFailsLeavesTheToken(t *testing.T) {
	server := listenOn(t, t.TempDir(), "127.0.0.1:0")
	if _, err := Listen(server.dir, server.Client().Address(), Config{}); err == nil {
		t.Fatal("two servers have one port")
	}
	token, _ := ReadLine(server.dir, TokenFile)
	wantStatus(t, server, "GET /v1/status", token, http.StatusOK)
}

func TestWhatForwardsARequestCannotChangeOrRepeatIt(t *testing.T) {
	peer := listenOn(t, t.TempDir(), "127.0.0.1:0").Client()
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: peer.Address()})
	for name, meddle := range map[string]func(*http.Request){
		"nothing": func(*http.Request) {},
		"method":  func(r *http.Request) { r.Method = http.MethodDelete },
		"path":    func(r *http.Request) { r.URL.Path = "/v1/search" },
		"query":   func(r *http.Request) { r.URL.RawQuery = "as=other" },
		"body":    func(r *http.Request) { r.Body, r.ContentLength = io.NopCloser(strings.NewReader("{}")), 2 },
		"repeat":  func(r *http.Request) { proxy.ServeHTTP(httptest.NewRecorder(), r) },
	} {
		between := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.Method != http.MethodHead {
				meddle(r)
			}
			proxy.ServeHTTP(w, r)
		}))
		_, err := DialWith(between.Listener.Addr().String(), peer.Token(), "the test").Status(t.Context())
		if name == "nothing" && err != nil || name != "nothing" && !errors.Is(err, ErrUnauthorized) {
			t.Errorf("%s: %v", name, err)
		}
		if name == "repeat" && !errors.Is(err, ErrUnreachable) {
			t.Errorf("a request that was repeated on its way is not worth another try: %v", err)
		}
		between.Close()
	}
}
