//go:build unix

package main

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path"
	"strings"
	"syscall"
	"testing"

	"github.com/getkin/kin-openapi/openapi3"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/app/httpapi"
)

// awaitGateway returns a client once the gateway of a running peer is ready.
func (u user) awaitGateway() *httpapi.Client {
	token, _ := httpapi.ReadLine(u.dir, "gateway-token") // an open network has none
	client := httpapi.NewClient(path.Join(readFile(u.t, u.dir, "gateway-address"), token), "")
	u.t.Cleanup(client.Close)
	eventually(u.t, "the gateway is ready", func() bool {
		status, _ := client.Status(u.t.Context())
		return status.Ready
	})
	return client
}

func newGateway(t *testing.T) (host user, gateway *httpapi.Client) {
	host = newUser(t, t.TempDir())
	host.startNode("--client-only", "--join", sharedPeers(t)[0].Address(), "--gateway", "127.0.0.1:0")
	return host, host.awaitGateway()
}

func TestTheJavaScriptModuleUsesAGatewayAndCatchesItsLies(t *testing.T) {
	t.Parallel()
	needNode(t)
	_, gateway := newGateway(t)
	_, second := newGateway(t)
	runInNode(t, "murmur.test.mjs", gateway, second)
}

func needNode(t *testing.T) {
	if _, err := exec.LookPath("node"); err != nil && os.Getenv("CI") == "" {
		t.Skip("needs Node.js")
	}
}

func runInNode(t *testing.T, file string, gateway, second *httpapi.Client) {
	node := exec.CommandContext(t.Context(), "node", "../../js/"+file)
	node.Env = append(os.Environ(), "MURMUR_GATEWAY=http://"+gateway.Address(),
		"MURMUR_SECOND_GATEWAY=http://"+second.Address())
	if output, err := node.CombinedOutput(); err != nil {
		t.Errorf("%v\n%s", err, output)
	}
}

func TestAGatewayServesOnlyReadsAndSignedWrites(t *testing.T) {
	t.Parallel()
	host, gateway := newGateway(t)
	description, err := openapi3.NewLoader().LoadFromFile("../../docs/build/openapi.yaml")
	check(t, err)
	documented := readFile(t, "../../docs/build", "gateway.md")
	for path, item := range description.Paths.Map() {
		for method := range item.Operations() {
			request, err := http.NewRequestWithContext(t.Context(), method, "http://"+gateway.Address()+path, nil)
			check(t, err)
			request.Header.Set("Authorization", "Bearer "+readFile(t, host.dir, httpapi.TokenFile))
			request.Header.Set("Origin", "https://app.example")
			response, err := http.DefaultClient.Do(request)
			check(t, err)
			body, err := io.ReadAll(response.Body)
			check(t, errors.Join(err, response.Body.Close()))
			served := response.StatusCode != http.StatusMethodNotAllowed && !strings.Contains(string(body), "no such route")
			if served != strings.Contains(documented, fmt.Sprintf("`%s %s`", method, path)) ||
				response.Header.Get("Access-Control-Allow-Origin") != "*" {
				t.Errorf("%s %s: %s %s", method, path, response.Status, body)
			}
		}
	}
}

func TestAGatewayKnowsNothingOfItsHost(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	host, gateway := newGateway(t)
	key := runJSON[api.Identity](host, "identity", "create", "bore").Key
	host.run(0, "saved", "post", "--as", "bore", key)
	id := runJSON[api.Receipt](host, "post", "what a bore "+key).ID
	host.run(0, "", "mute", key)
	host.run(0, "1 result", "search", key)

	if answer, err := gateway.Search(ctx, api.Request{Query: key}); len(answer.Results) != 2 {
		t.Errorf("the host's mute shows: %+v, %v", answer, err)
	}
	if answer, _ := gateway.Search(ctx, api.Request{Query: "from:me", As: "default"}); len(answer.Results) > 0 {
		t.Errorf("the host's identity shows: %+v", answer)
	}
	host.run(0, "saved", "follow", key)
	if follows, err := gateway.Follows(ctx, ""); err != nil || len(follows.Keys) > 0 {
		t.Errorf("the host's follows: %v, %v", follows, err)
	}
	for _, name := range []string{"bore", "nobody"} {
		if _, err := gateway.Follows(ctx, name); !errors.Is(err, api.ErrNotFound) {
			t.Errorf("the follows of %s: %v", name, err)
		}
	}
	if _, err := gateway.Receipt(ctx, id); !errors.Is(err, api.ErrNotFound) {
		t.Errorf("the host's receipt: %v", err)
	}
}

func TestAFoundersGatewayJoinsAClosedNetworkAndOutlastsAMove(t *testing.T) {
	t.Parallel()
	host := newUser(t, t.TempDir())
	flags := []string{"--closed", "--work", "0", "--gateway", "127.0.0.1:0"}
	node := host.startNode(flags...)
	taken := path.Dir(host.awaitGateway().Address())
	newUser(t, t.TempDir()).run(1, "another address with --gateway", onLoopback("--gateway", taken)...)
	newUser(t, t.TempDir()).run(2, "--gateway must be", onLoopback("--gateway", "")...)
	stopCleanly(t, node, syscall.SIGTERM)

	moved := newUser(t, t.TempDir())
	check(t, os.CopyFS(moved.dir, os.DirFS(host.dir)))
	moved.run(0, "", "mark-latest")
	moved.startNode(flags...)
	moved.awaitGateway()
}

func TestAClosedNetworksGatewayAnswersOnlyTheSitesThatAreNamed(t *testing.T) {
	t.Parallel()
	host := newUser(t, t.TempDir())
	flags := []string{"--closed", "--work", "0", "--gateway", "127.0.0.1:0"}
	expect := func(status int, header, value string) (allowedOrigin string) {
		t.Helper()
		address := "http://" + host.awaitGateway().Address() + "/v1/search?q=the"
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, address, nil)
		check(t, err)
		if request.Header.Set(header, value); header == "Host" {
			request.Host = value
		}
		response, err := http.DefaultClient.Do(request)
		check(t, err)
		check(t, response.Body.Close())
		if response.StatusCode != status {
			t.Errorf("%s: %s gets %s", header, value, response.Status)
		}
		return response.Header.Get("Access-Control-Allow-Origin")
	}
	node := host.startNode(flags...)
	expect(http.StatusForbidden, "Origin", "https://app.example")
	expect(http.StatusForbidden, "Host", "gateway.example")
	expect(http.StatusForbidden, "Sec-Fetch-Site", "cross-site")
	stopCleanly(t, node, syscall.SIGTERM)

	host.run(2, "https://app.example", onLoopback(append(flags, "--gateway-origin", "app.example")...)...)
	host.startNode(append(flags, "--gateway-origin", "https://App.example:443/", "--gateway-host", "gateway.example")...)
	if allowed := expect(http.StatusOK, "Origin", "https://app.example"); allowed != "*" {
		t.Errorf("the named page may not read the reply: %q", allowed)
	}
	expect(http.StatusOK, "Host", "gateway.example:8443")
	expect(http.StatusForbidden, "Origin", "https://app.example:8443")
	expect(http.StatusForbidden, "Origin", "null")
	expect(http.StatusForbidden, "Host", "rebound.example")
}

func TestAClosedNetworksGatewayAnswersOnlyUnderItsToken(t *testing.T) {
	t.Parallel()
	host := newUser(t, t.TempDir())
	flags := []string{"--closed", "--work", "0", "--gateway", "127.0.0.1:0"}
	node := host.startNode(flags...)
	token := path.Base(host.awaitGateway().Address())
	stopCleanly(t, node, syscall.SIGTERM)
	host.startNode(flags...)
	address := path.Dir(host.awaitGateway().Address())
	for given, want := range map[string]error{
		token: nil, "": api.ErrForbidden, token[1:]: api.ErrForbidden, token + "A": api.ErrForbidden,
	} {
		caller := httpapi.NewClient(path.Join(address, given), "")
		if _, err := caller.Search(t.Context(), api.Request{Query: "storm"}); !errors.Is(err, want) {
			t.Errorf("under %q: %v", given, err)
		}
		caller.Close()
	}
}
