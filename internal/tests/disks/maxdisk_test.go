package disks_test

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/disk/store"
	. "github.com/murmur-search/murmur/internal/lab/world"
	"github.com/murmur-search/murmur/internal/node"
)

// addOnFile adds a peer whose store is a real file with a limit.
func addOnFile(t *testing.T, w *World, maxBytes int64, clientOnly bool) (*Peer, store.Store) {
	file := Must(store.Open(filepath.Join(t.TempDir(), "store.db"), store.Options{MaxBytes: maxBytes}))
	t.Cleanup(func() { Must(0, file.Close()) })
	w.Tune = func(cfg *node.Config) { cfg.Store, cfg.ClientOnly = file, clientOnly }
	defer func() { w.Tune = nil }()
	return w.Add(), file
}

func longPost(n int) api.Draft {
	return api.Draft{Text: strings.Join(Numbered(fmt.Sprintf("w%dx", n), 30), " ")}
}

func TestAPeerAtItsLimitSaysSoAndGivesUpItsShards(t *testing.T) {
	InWorld(t, 6, 1000, func(t *testing.T, w *World) {
		small, _ := addOnFile(t, w, 512<<10, false)
		w.Settle()
		for n := range 40 {
			w.Save(w.Peers[0], longPost(n))
		}
		w.ComesToShow(time.Minute, small, api.CatchingUp, "disk_full")
		w.Eventually("it has resigned", func() bool { return !small.Client().Overlay.IsMember() })
	})
}

func TestSavedDeletesLeaveRoomForNewPosts(t *testing.T) {
	InWorld(t, 3, 1000, func(t *testing.T, w *World) {
		const limit = 96 << 10
		phone, file := addOnFile(t, w, limit, true)
		for n := range 60 {
			post := Must(App(w.Peers[0]).Publish(w.Ctx, longPost(n)))
			Must(App(phone).Delete(w.Ctx, post.ID, ""))
		}
		w.Drain(phone)
		_, err := phone.Publish(w.Ctx, api.Draft{Text: "anew"})
		if problems := Must(phone.Status(w.Ctx)).Problems; err != nil || file.Bytes() > limit || len(problems) > 0 {
			t.Errorf("with %d bytes stored and the problems %v, a post gets %v", file.Bytes(), problems, err)
		}
	})
}
