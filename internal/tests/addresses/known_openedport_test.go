package addresses_test

import (
	"errors"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

// The port is opened three times, at other points of the pause between two tests of it.
func TestKnownBugAnOpenedPortIsNoticedAfterOverFiveMinutes(t *testing.T) {
	InEmptyWorld(t, nil, func(t *testing.T, w *World) {
		w.Grow(5)
		p := w.Peers[3]
		knownbug.Always(t, func() error {
			for _, closed := range []time.Duration{18 * time.Minute, 21 * time.Minute, 24 * time.Minute} {
				SetNAT(p, true)
				w.ComesToShow(15*time.Minute, p, api.Client, "not_reachable")
				time.Sleep(closed)
				SetNAT(p, false)
				if time.Sleep(5 * time.Minute); w.Shows(p, api.Client, "not_reachable") {
					return errors.New("five minutes after its port was opened, a peer takes itself for unreachable")
				}
			}
			return nil
		})
	})
}
