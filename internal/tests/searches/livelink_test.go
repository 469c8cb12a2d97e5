package searches_test

import (
	"crypto/sha256"
	"fmt"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	. "github.com/murmur-search/murmur/internal/lab/world"
	"github.com/murmur-search/murmur/internal/node"
)

// expectToldOfCuts cuts a peer off several times, each at another point of its stream's turns and renewals.
func expectToldOfCuts(t *testing.T, p *Peer, s *Stream) {
	t.Helper()
	expect := func(cut int, want string) {
		s.Mu.Lock()
		defer s.Mu.Unlock()
		if s.Said[len(s.Said)-1] != want || len(s.Said) > 1 && s.Said[len(s.Said)-2] == want {
			t.Fatalf("at cut %d it has said %q, and not once %q", cut, s.Said, want)
		}
	}
	for cut := range 5 {
		expect(cut, "current")
		Offline(p, true)
		time.Sleep(15 * time.Second)
		expect(cut, "unavailable")
		time.Sleep(15 * time.Second)
		expect(cut, "unavailable")
		Offline(p, false)
		time.Sleep(time.Minute + time.Duration(cut)*3*time.Second)
	}
}

// The one that follows nobody has no shard to watch, and so no renewal that could fail.
func TestAStreamSaysSoonThatItHasLostItsLink(t *testing.T) {
	for _, query := range []string{"from:following", "storm"} {
		t.Run(query, func(t *testing.T) {
			InWorld(t, 8, 10000, func(t *testing.T, w *World) {
				phone := w.Phone()
				w.Save(phone, api.Draft{Text: "hello"})
				time.Sleep(Due)
				s := w.Watch(phone, query)
				time.Sleep(3 * time.Minute)
				s.Expect(t, "current", nil)
				expectToldOfCuts(t, phone, s)
			})
		})
	}
}

// It gives up its watches at the first cut, and then asks nothing between two turns.
func TestAFeedWithoutWatchesSaysSoonThatItHasLostItsLink(t *testing.T) {
	InWorld(t, 10, 10000, func(t *testing.T, w *World) {
		w.Tune = func(cfg *node.Config) { cfg.ClientOnly, cfg.UploadBitsPerSecond = true, 800_000 }
		reader, query := w.Add(), ""
		for author := range 300 {
			query += fmt.Sprintf("from:%x ", sha256.Sum256(fmt.Append(nil, author)))
		}
		feed := w.Watch(reader, query)
		time.Sleep(time.Minute)
		expectToldOfCuts(t, reader, feed)
	})
}
