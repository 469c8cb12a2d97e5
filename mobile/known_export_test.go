package mobile_test

import (
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/murmur-search/murmur"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
	"github.com/murmur-search/murmur/internal/lab/long"
	"github.com/murmur-search/murmur/mobile"
)

// exportUntilStopped exports again and again, and returns an error if a call panics.
func exportUntilStopped(peer *mobile.Peer) (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("an export has panicked: %v", cause)
		}
	}()
	for peer.Call("GET", "/v1/export", "").Status == http.StatusOK {
		continue
	}
	return nil
}

// An export that fails after its first page aborts its reply by a panic, which only an HTTP server catches.
func TestKnownBugAnExportThatBreaksOffCrashesTheApp(t *testing.T) {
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
	knownbug.Always(t, func() error {
		for try := range 30 { // most stops fall after an export's first page
			for strings.Count(peer.Call("GET", "/v1/export", "").Body, "\n") < posts {
				time.Sleep(100 * time.Millisecond)
			}
			ended := make(chan error)
			go func() { ended <- exportUntilStopped(peer) }()
			time.Sleep(time.Duration(try+1) * 13 * time.Millisecond)
			_ = peer.Stop()
			if err := <-ended; err != nil {
				return err
			}
			peer = start(t, dir, "")
		}
		_ = peer.Stop()
		return nil
	})
}
