package cli

import (
	"context"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/lab/simnet"
	"github.com/murmur-search/murmur/internal/lab/world"
)

func TestAnImportEndsAndIsTakenBackOnAPoorLink(t *testing.T) {
	const defaultUpload = 800_000
	posts := world.Size(15, 500)
	for name, link := range map[string]simnet.Link{
		"thin": {Delay: time.Second / 20, UpBitsPerSecond: 128_000, DownBitsPerSecond: 128_000, Queue: time.Second / 3},
		"far":  {Delay: time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			world.InWorld(t, 8, 10000, func(t *testing.T, w *world.World) {
				var rows strings.Builder
				for i := range posts {
					at := time.Now().Add(time.Duration(i)*5*time.Second - 24*time.Hour).UTC().Format(time.DateTime)
					fmt.Fprintf(&rows, "storm %s %d,%s,public\n", strings.Repeat("𝄞", 490), i, at)
				}
				found := world.Must(importFlags{}.survey(w.Ctx, numberedPostsFile(t, 0, rows.String()), io.Discard))
				phone := w.AddWriter(defaultUpload)
				key := world.Must(phone.CreateIdentity(w.Ctx, api.DefaultIdentity, world.Must(w.Peers[0].Secret(w.Ctx, "")))).Key
				phone.Host.SetLink(link)
				ctx, cancel := context.WithTimeout(w.Ctx, 6*time.Hour)
				defer cancel()
				began := time.Now()
				expectFound := func(want int) {
					t.Helper()
					t.Log(time.Since(began).Round(time.Second))
					time.Sleep(world.Due)
					if got := len(w.FindAll(w.Peers[1], "storm", api.DefaultLimit)); got != want {
						t.Fatalf("%d posts are found, want %d", got, want)
					}
				}
				for range 2 { // the second run reads what the first has saved
					im := newImporter(phone, key, "posts")
					if err := im.run(ctx, found); err != nil || im.snapshot().saved != posts {
						t.Fatalf("%+v: %v", im.snapshot(), err)
					}
					expectFound(posts)
				}
				for receipt := (api.PurgeReceipt{}); receipt.State != api.Saved; world.Must(0, ctx.Err()) {
					receipt = world.Must(phone.DeletePosts(ctx, api.Purge{Import: "posts", Until: receipt.Until}))
				}
				expectFound(0)
			})
		})
	}
}
