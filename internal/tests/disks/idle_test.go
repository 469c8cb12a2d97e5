package disks_test

import (
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/disk/store"
	. "github.com/murmur-search/murmur/internal/lab/world"
	"github.com/murmur-search/murmur/internal/node"
)

// Each change costs a folder a new mark, which is ten times the writing of a stamp.
func TestAnIdlePeerStampsItsStoreAndChangesNothingElse(t *testing.T) {
	var last store.Store
	InEmptyWorld(t, func(cfg *node.Config) { last = cfg.Store }, func(t *testing.T, w *World) {
		w.Grow(5)
		w.Save(w.Peers[0], api.Draft{Text: "a quiet evening"})
		time.Sleep(4 * time.Minute)
		commits, changes := last.Commits(), last.Changes()
		time.Sleep(3 * time.Minute)
		if commits, changes = last.Commits()-commits, last.Changes()-changes; commits != 3 || changes > 0 {
			t.Errorf("%d commits in three minutes, of which %d were changes", commits, changes)
		}
	})
}
