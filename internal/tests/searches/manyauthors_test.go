package searches_test

import (
	"crypto/ed25519"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	. "github.com/murmur-search/murmur/internal/lab/world"
	"github.com/murmur-search/murmur/internal/net/upload"
)

// From the third page on, every read waits in the phone's own queue.
func TestPagesAmong300AuthorsStayFullAtTheDefaultUpload(t *testing.T) {
	InWorld(t, 12, 10000, func(t *testing.T, w *World) {
		timeline := make([]string, 300)
		var saving sync.WaitGroup
		for i := range timeline {
			secret := ed25519.NewKeyFromSeed(fmt.Appendf(nil, "%32d", i))
			timeline[i] = fmt.Sprintf("from:%x", secret.Public())
			author := Must(api.WithSigner(w.Peers[i%len(w.Peers)], secret))
			saving.Go(func() { Must(author.Publish(w.Ctx, api.Draft{Text: "note"})) })
			time.Sleep(20 * time.Millisecond)
		}
		saving.Wait()
		phone := w.AddWriter(upload.DefaultBitsPerSecond)
		time.Sleep(Due)
		request, given := api.Request{Query: strings.Join(timeline, " ")}, map[string]bool{}
		for range 6 {
			answer := Must(phone.Search(w.Ctx, request))
			for _, post := range answer.Results {
				given[post.ID] = true
			}
			request.Cursor = *answer.Next
		}
		// A page that has heard from all, but not had time for their second reads, ends where it can vouch.
		if len(given) <= 5*api.DefaultLimit {
			t.Errorf("six pages held %d posts", len(given))
		}
	})
}
