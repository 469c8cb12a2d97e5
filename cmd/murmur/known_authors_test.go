package main

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/httpapi"
	"github.com/murmur-search/murmur/internal/knownbug"
	"github.com/murmur-search/murmur/internal/localnet"
	"github.com/murmur-search/murmur/internal/text"
)

// It runs alone, since it keeps two cores busy.
func TestKnownBugAFloodOfSearchesAmongManyAuthorsIsAnsweredLate(t *testing.T) {
	const callers, lasts, pause = 300, 3 * time.Second, 300 * time.Millisecond
	network, err := localnet.Start(t.Context(), localnet.Config{Binary: self, Dir: t.TempDir(), Peers: 5, Rate: "10/1h", Work: 2})
	check(t, err)
	defer network.Close()
	u := newUser(t, t.TempDir())
	u.start(onLoopback("--join", network.Peers[0].Address(), "--client-only", "--max-upload", "800kbit")...)
	var gateway *httpapi.Client
	eventually(t, "the peer is ready", func() bool {
		if gateway, err = httpapi.Dial(u.dir); err != nil {
			return false
		}
		status, err := gateway.Status(t.Context())
		return err == nil && status.Ready
	})
	defer gateway.Close()
	var query strings.Builder
	for i := range text.MaxAuthors {
		fmt.Fprintf(&query, " from:%064x", i)
	}

	slowest, end := make([]time.Duration, callers), time.Now().Add(lasts)
	var calling sync.WaitGroup
	for i := range callers {
		calling.Go(func() {
			for ; time.Now().Before(end); time.Sleep(pause) {
				began := time.Now()
				if _, err := gateway.Search(t.Context(), api.Request{Query: query.String()}); errors.Is(err, api.ErrInvalid) {
					t.Error(err)
				}
				slowest[i] = max(slowest[i], time.Since(began))
			}
		})
	}
	calling.Wait()
	knownbug.Sometimes(t, func() error {
		if took := slices.Max(slowest); took > 2*time.Second {
			return fmt.Errorf("a reply took %v", took)
		}
		return nil
	})
}
