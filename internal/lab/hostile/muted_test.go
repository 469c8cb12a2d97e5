package hostile

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
	"github.com/murmur-search/murmur/internal/lab/simnet"
)

// underMutedPosts returns a page of posts that lie below so many of a key that the reader has muted. Its round trip is over 100 ms.
func (w *world) underMutedPosts(spam int) (wanted []string) {
	w.rules.Rate = 2 * spam
	w.start()
	wanted, spammer := w.publish(api.DefaultLimit), w.members[0]
	for range spam {
		_, err := spammer.Publish(w.ctx, api.Draft{Text: word})
		w.check(err)
	}
	w.check(w.reader.SetMuted(w.ctx, spammer.author().String(), true))
	w.reader.host.SetLink(simnet.Link{Delay: 50 * time.Millisecond})
	time.Sleep(due)
	return wanted
}

func TestHundredsOfMutedPostsEmptyNoPage(t *testing.T) {
	simulate(t, 6, func(w *world) { w.expect(w.underMutedPosts(250)) })
}

func TestAThousandMutedPostsEmptyNoPage(t *testing.T) {
	simulate(t, 6, func(w *world) {
		wanted := w.underMutedPosts(1000)
		if found, _ := w.pages(w.reader, word, 10); !slices.Equal(found, wanted) {
			w.Errorf("following the cursors gave %d posts", len(found))
		}
		knownbug.Always(w.T, func() error {
			if found, partial := w.search(w.reader, word); partial {
				return fmt.Errorf("the first page is flagged, and has %d posts", len(found))
			}
			return nil
		})
	})
}
