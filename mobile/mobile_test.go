package mobile_test

import (
	"encoding/json"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/murmur-search/murmur"
	"github.com/murmur-search/murmur/internal/lab/long"
	"github.com/murmur-search/murmur/mobile"
)

type events chan string

func (e events) OnEvent(name, data string) { e <- name + " " + data }

func (e events) await(t *testing.T, name, part string) {
	t.Helper()
	for end := time.After(time.Minute); ; {
		select {
		case event := <-e:
			if strings.HasPrefix(event, name+" {") && strings.Contains(event, part) {
				return
			}
		case <-end:
			t.Fatalf("no event %s with %s", name, part)
		}
	}
}

func startNetwork(t *testing.T) (join string) {
	var addresses []string
	for range 3 {
		config := murmur.Config{Dir: t.TempDir(), Listen: "127.0.0.1:0", Join: addresses, Work: new(0)}
		peer, err := murmur.Start(t.Context(), config)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = peer.Close() })
		addresses = append(addresses, peer.Addr().String())
	}
	return strings.Join(addresses, ",")
}

func start(t *testing.T, dir, join string) *mobile.Peer {
	peer, err := mobile.Start(dir, join)
	if err != nil {
		t.Fatal(err)
	}
	return peer
}

func expect(t *testing.T, reply *mobile.Reply, status int, part string) {
	t.Helper()
	if reply.Status != status || !strings.Contains(reply.Body, part) || !json.Valid([]byte(reply.Body)) {
		t.Errorf("got %d %s, want %d with %s", reply.Status, reply.Body, status, part)
	}
}

func TestAnAppPostsSearchesAndWatches(t *testing.T) {
	long.Test(t)
	dir, heard := t.TempDir(), make(events, 100)
	peer := start(t, dir, startNetwork(t))
	defer peer.Watch("q=%23storm", heard).Stop()
	reply := peer.Call("POST", "/v1/posts", `{"text": "The ferry runs again #storm"}`)
	if reply.Status != http.StatusCreated && reply.Status != http.StatusAccepted {
		t.Fatal(reply)
	}
	heard.await(t, "post", "The ferry runs again")
	expect(t, peer.Call("GET", "/v1/search?q=%23storm", ""), http.StatusOK, "The ferry runs again")

	expect(t, peer.Call("GET", "/v1/nothing", ""), http.StatusNotFound, `"error"`)
	expect(t, peer.Call("GET", "/v1/%zz", ""), http.StatusBadRequest, `"invalid"`)
	expect(t, peer.Call("GET", "/v1/search/live?q=storm", ""), http.StatusBadRequest, "use Watch")
	peer.Watch("q=", heard)
	heard.await(t, "error", "nothing to search for")

	if err := peer.Stop(); err != nil {
		t.Fatal(err)
	}
	expect(t, peer.Call("GET", "/v1/status", ""), http.StatusServiceUnavailable, "has stopped")
	peer = start(t, dir, "")
	expect(t, peer.Call("GET", "/v1/identities", ""), http.StatusOK, `"default"`)
	if err := peer.Stop(); err != nil {
		t.Fatal(err)
	}
}

func TestANewPeerNeedsANetworkToJoin(t *testing.T) {
	if _, err := mobile.Start(t.TempDir(), ""); err == nil {
		t.Error("a phone has started a network of its own")
	}
}

func TestAnInvitationIsTakenInAMessageWithCommas(t *testing.T) {
	founder, err := murmur.Start(t.Context(), murmur.Config{Dir: t.TempDir(), Listen: "127.0.0.1:0", Work: new(0)})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = founder.Close() })
	invited, err := founder.Invite(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	if err := start(t, t.TempDir(), "Hi Ana, join us with "+invited.Text+" See you, then!").Stop(); err != nil {
		t.Error(err)
	}
}
