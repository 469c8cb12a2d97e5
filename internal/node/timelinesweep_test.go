package node_test

import (
	"crypto/sha256"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/node"
)

func TestATimelineOf300AuthorsGoesOverOlderPostsAtEachRepeat(t *testing.T) {
	inWorld(t, 6, 10000, func(t *testing.T, w *world) {
		author := w.peers[0]
		posts := []api.Receipt{w.save(author, api.Draft{Text: "first"})}
		w.tune = func(cfg *node.Config) { cfg.ClientOnly, cfg.UploadBitsPerSecond = true, 800_000 }
		phone := w.add()
		time.Sleep(due)
		timeline := []string{"from:" + must(author.Identities(w.ctx))[0].Key}
		for i := range 299 {
			timeline = append(timeline, fmt.Sprintf("from:%x", sha256.Sum256(fmt.Append(nil, i))))
		}
		s := w.watch(phone, strings.Join(timeline, " "))
		time.Sleep(2 * due)
		for _, text := range numbered("post", 150) {
			posts = append(posts, w.save(author, api.Draft{Text: text}))
		}
		time.Sleep(time.Minute)
		w.deleteAll(author, posts[:1])
		late := w.save(author, api.Draft{Text: "late", Time: posts[1].Time})
		time.Sleep(time.Minute)
		s.expect(t, "current", append(posts[1:], late))
	})
}
