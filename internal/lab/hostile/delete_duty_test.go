package hostile

import (
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/node"
	"github.com/murmur-search/murmur/internal/overlay"
	"github.com/murmur-search/murmur/internal/posting"
	"github.com/murmur-search/murmur/internal/shard"
	"github.com/murmur-search/murmur/internal/wire"
)

// None of the holders that saw the delete begin is left.
func TestARepeatedDeleteWaitsForItsTermsThoughItsHoldersHaveChanged(t *testing.T) {
	simulate(t, 24, func(w *world) {
		members := w.from(shard.Author(w.writer.author(), shard.Posts).Home)
		text := word
		for slices.ContainsFunc(w.replicas(shard.Word(text).Shard), func(d *device) bool { return slices.Contains(members[:2*overlay.RoutePeers], d) }) {
			text += "s"
		}
		w.corrupt(w.replicas(shard.Word(text).Shard), makeExcuses(), []trick{on(wire.WriteMethod, func(c writeCall) (wire.Reply[wire.Written], error) {
			if posting.KindOf(c.request.Body.Record) == posting.Tombstone {
				return wire.Reply[wire.Written]{}, nil
			}
			return c.honest()
		})})
		w.start()
		post := must(w.writer.Publish(w.ctx, api.Draft{Text: text}))
		time.Sleep(due)
		if state := must(w.writer.Delete(w.ctx, post.ID, "")); state != api.Pending {
			w.Fatalf("the delete is %q", state)
		}
		w.check(w.writer.Close())
		for _, d := range members[:overlay.RoutePeers] {
			time.Sleep(3 * due)
			w.check(d.Close())
		}
		time.Sleep(3 * due)
		must(w.reader.CreateIdentity(w.ctx, "shared", node.SecretOf(w.writer.Key)))
		state := must(w.reader.Delete(w.ctx, post.ID, "shared"))
		time.Sleep(due)
		if found, partial := w.search(w.reader, text); state == api.Saved && !partial && len(found) > 0 {
			w.Error("a whole answer has a post whose delete was called saved")
		}
	})
}
