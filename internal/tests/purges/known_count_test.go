package purges_test

import (
	"testing"

	"github.com/murmur-search/murmur/internal/lab/knownbug"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

// A full disk has no room for the ids that the purge has counted.
func TestKnownBugAPurgeMiscountsAcrossARestartOnAFullDisk(t *testing.T) {
	InWorld(t, 6, 100, func(t *testing.T, w *World) {
		miscount := countAcrossRestart(w, 60, func(deleted int) bool {
			w.Peers[len(w.Peers)-1].Disk.SetFull(true)
			return deleted >= 30
		})
		knownbug.Always(t, func() error { return miscount })
	})
}
