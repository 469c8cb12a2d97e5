package sets_test

import (
	"io"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

func TestALoneSurvivorsExportIsWholeOrFails(t *testing.T) {
	InWorld(t, 3, 10000, func(t *testing.T, w *World) {
		posts := burst(w, w.Peers[0], 250, 20*time.Millisecond, func(int) api.Draft { return api.Draft{Text: "mine"} })
		time.Sleep(Due)
		w.Kill(w.Peers[1])
		w.Kill(w.Peers[2])
		for range 3 {
			n, err := api.Export(w.Ctx, w.Peers[0], "", io.Discard)
			if err == nil && n != len(posts) {
				t.Fatalf("%d posts were exported", n)
			}
			time.Sleep(Due)
		}
	})
}
