package httpapi

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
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

// forward passes a port's bytes on to address, and returns what has gone either way so far.
func forward(t *testing.T, address string) (port string, seen func() string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	log, err := os.Create(filepath.Join(t.TempDir(), "seen"))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { log.Close() })
	pass := func(to, from net.Conn) {
		_, _ = io.Copy(to, io.TeeReader(from, log))
		to.Close()
	}
	go func() {
		for caller, err := listener.Accept(); err == nil; caller, err = listener.Accept() {
			if peer, err := net.Dial("tcp", address); err == nil {
				go pass(peer, caller)
				go pass(caller, peer)
			}
		}
	}()
	return listener.Addr().String(), func() string {
		data, _ := os.ReadFile(log.Name())
		return string(data)
	}
}

func TestWhatForwardsARequestCannotReadIt(t *testing.T) {
	peer := listenOn(t, t.TempDir(), "127.0.0.1:0").Client()
	tunnel, seen := forward(t, peer.Address())
	client := DialWith(tunnel, peer.Token(), "the test")
	defer client.Close()
	if _, err := client.Publish(t.Context(), api.Draft{Text: "in confidence"}); err != nil {
		t.Fatal(err)
	}
	if all := seen(); all == "" || strings.Contains(all, "in confidence") || strings.Contains(all, peer.Token()) {
		t.Errorf("the tunnel saw %q", all)
	}
}

// A script has sent the token to the program on the port, and the certificate is public.
func TestACaughtTokenDoesNotLetAProgramPassForItsPeer(t *testing.T) {
	crashed := listenOn(t, t.TempDir(), "127.0.0.1:0")
	own, err := NewRunKey(netip.IPv6Loopback())
	if err != nil {
		t.Fatal(err)
	}
	posing := &RunKey{private: own.private, certificate: crashed.key.certificate}
	for _, key := range []*RunKey{own, posing} {
		other := httptest.NewUnstartedServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
			t.Error("the other program got a request")
		}))
		other.TLS = key.TLS()
		other.StartTLS()
		defer other.Close()
		address := other.Listener.Addr().String()
		err := WriteLine(crashed.dir, AddressFile, address)
		direct, err2 := Dial(crashed.dir)
		if err := errors.Join(err, err2); err != nil {
			t.Fatal(err)
		}
		for _, client := range []*Client{direct, DialWith(address, direct.Token(), "the test")} {
			if _, err := client.CreateIdentity(t.Context(), "mine", "a secret"); err == nil {
				t.Error("the other program has passed for the peer")
			}
		}
	}
}

func TestAStoppedPeerBehindAProxyIsNotSaidToHaveAnotherToken(t *testing.T) {
	proxy := httptest.NewServer(http.NotFoundHandler())
	defer proxy.Close()
	_, err := DialWith(proxy.Listener.Addr().String(), "token", "the test").Status(t.Context())
	if !errors.Is(err, ErrUnreachable) || !strings.Contains(err.Error(), "proxy") {
		t.Error(err)
	}
}

func TestAScriptCanCheckThePeerByItsCertificate(t *testing.T) {
	server := listenOn(t, t.TempDir(), "127.0.0.1:0")
	certificate, _ := ReadLine(server.dir, certificateFile)
	script := NewClient(server.Client().Address(), server.Client().Token())
	defer script.Close()
	script.scheme, script.transport.TLSClientConfig = "https", &tls.Config{RootCAs: x509.NewCertPool()}
	script.transport.TLSClientConfig.RootCAs.AppendCertsFromPEM([]byte(certificate))
	if _, err := script.Status(t.Context()); err != nil {
		t.Error(err)
	}
}

func TestNoOtherProgramAnswersForLocalhostOnThePeersPort(t *testing.T) {
	other, err := net.Listen("tcp", "[::1]:0")
	if err != nil {
		t.Skip("no IPv6:", err)
	}
	_, port, _ := net.SplitHostPort(other.Addr().String())
	if _, err := Listen(t.TempDir(), "127.0.0.1:"+port, Config{}); err == nil {
		t.Fatal("the peer has started beside a program that gets localhost's requests")
	}
	other.Close()
	token := listenOn(t, t.TempDir(), "127.0.0.1:"+port).Client().Token()
	client := NewClient("[::1]:"+port, token)
	defer client.Close()
	if _, err := client.Status(t.Context()); err != nil {
		t.Error(err)
	}
}
