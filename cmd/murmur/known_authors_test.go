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
	"github.com/murmur-search/murmur/internal/app/httpapi"
	"github.com/murmur-search/murmur/internal/app/localnet"
	"github.com/murmur-search/murmur/internal/data/text"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
)

// It runs alone, since it keeps two cores busy.
func TestKnownBugAFloodOfSearchesAmongManyAuthorsIsAnsweredLate(t *testing.T) {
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

	knownbug.Always(t, func() error {
		for callers := 300; callers <= 4800; callers *= 2 { // a quicker machine needs more
			if took := slowestInAFlood(t, gateway, query.String(), callers); took > 2*time.Second {
				return fmt.Errorf("among %d callers a reply took %v", callers, took)
			}
		}
		return nil
	})
	eventually(t, "the peer has recovered", func() bool {
		answer, err := gateway.Search(t.Context(), api.Request{Query: "calm"})
		return err == nil && !answer.Partial
	})
}

func slowestInAFlood(t *testing.T, gateway *httpapi.Client, query string, callers int) time.Duration {
	const lasts, pause = 3 * time.Second, 300 * time.Millisecond
	slowest, end := make([]time.Duration, callers), time.Now().Add(lasts)
	var calling sync.WaitGroup
	for i := range callers {
		calling.Go(func() {
			for ; time.Now().Before(end); time.Sleep(pause) {
				began := time.Now()
				if _, err := gateway.Search(t.Context(), api.Request{Query: query}); errors.Is(err, api.ErrInvalid) {
					t.Error(err)
				}
				slowest[i] = max(slowest[i], time.Since(began))
			}
		})
	}
	calling.Wait()
	return slices.Max(slowest)
}
