package searches_test

import (
	"crypto/sha256"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	. "github.com/murmur-search/murmur/internal/lab/world"
	"github.com/murmur-search/murmur/internal/node"
)

func TestATimelineOf300AuthorsGoesOverOlderPostsAtEachRepeat(t *testing.T) {
	InWorld(t, 6, 10000, func(t *testing.T, w *World) {
		author := w.Peers[0]
		posts := []api.Receipt{w.Save(author, api.Draft{Text: "first"})}
		w.Tune = func(cfg *node.Config) { cfg.ClientOnly, cfg.UploadBitsPerSecond = true, 800_000 }
		phone := w.Add()
		time.Sleep(Due)
		timeline := []string{"from:" + Must(author.Identities(w.Ctx))[0].Key}
		for i := range 299 {
			timeline = append(timeline, fmt.Sprintf("from:%x", sha256.Sum256(fmt.Append(nil, i))))
		}
		s := w.Watch(phone, strings.Join(timeline, " "))
		time.Sleep(2 * Due)
		for _, text := range Numbered("post", 150) {
			posts = append(posts, w.Save(author, api.Draft{Text: text}))
		}
		time.Sleep(time.Minute)
		deleteAll(w, author, posts[:1])
		late := w.Save(author, api.Draft{Text: "late", Time: posts[1].Time})
		time.Sleep(time.Minute)
		s.Expect(t, "current", append(posts[1:], late))
	})
}
