package addresses_test

import (
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

// A mover may be a copy for its first seconds, and makes no three of five whole until that doubt has ended.
func TestTwoOfFiveStopCleanlyJustAfterAMove(t *testing.T) {
	InEmptyWorld(t, nil, func(t *testing.T, w *World) {
		foundIn(w, "10.1", 5)
		restartAt(w, w.Peers[1], "10.1.100.1:7707", 0, w.Peers[0])
		awaitNewAddresses(w, time.Minute)
		for _, p := range w.Peers[3:] {
			w.ComesToShow(time.Minute, p, api.Storing)
			Must(0, p.Shutdown(w.Ctx))
			w.Kill(p)
		}
		if err := w.Recovers(w.Peers[0]); err != nil {
			t.Error(err)
		}
	})
}
