package mobile_test

import (
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/murmur-search/murmur"
	"github.com/murmur-search/murmur/internal/lab/long"
	"github.com/murmur-search/murmur/mobile"
)

// exportUntilStopped returns the first reply that is no whole export.
func exportUntilStopped(peer *mobile.Peer, posts int) *mobile.Reply {
	for {
		if reply := peer.Call("GET", "/v1/export", ""); strings.Count(reply.Body, "\n") < posts {
			return reply
		}
	}
}

func TestAnExportThatBreaksOffIsAnError(t *testing.T) {
	long.Test(t)
	const posts = 210
	var members []string
	for range 3 {
		config := murmur.Config{Dir: t.TempDir(), Listen: "127.0.0.1:0", Join: members, Work: new(0), Rate: "1000/1m"}
		member, err := murmur.Start(t.Context(), config)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = member.Close() })
		members = append(members, member.Addr().String())
	}
	dir := t.TempDir()
	peer := start(t, dir, strings.Join(members, ","))
	var posting sync.WaitGroup
	for range posts {
		posting.Go(func() { peer.Call("POST", "/v1/posts", `{"text": "ferry"}`) })
		time.Sleep(10 * time.Millisecond)
	}
	posting.Wait()
	for try := range 30 { // most stops fall after an export's first page
		for strings.Count(peer.Call("GET", "/v1/export", "").Body, "\n") < posts {
			time.Sleep(100 * time.Millisecond)
		}
		ended := make(chan *mobile.Reply)
		go func() { ended <- exportUntilStopped(peer, posts) }()
		time.Sleep(time.Duration(try+1) * 13 * time.Millisecond)
		_ = peer.Stop()
		reply := <-ended
		if expect(t, reply, http.StatusServiceUnavailable, `"error"`); strings.Contains(reply.Body, "broken off") {
			return
		}
		peer = start(t, dir, "")
	}
	_ = peer.Stop()
}
