package hostile

import (
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// A tag that has just flared is in nobody's sample, and its name is longer than most words.
func TestAWordWithSeveralSpellingsSparesASwampedHashtag(t *testing.T) {
	const tag = "#breaking"
	simulate(t, 20, func(w *world) {
		w.corrupt(w.members, []trick{on(wire.ReadMethod, func(c readCall) (wire.Reply[wire.Page], error) {
			if c.request.Body.Shard == shard.Word(tag).Shard {
				return wire.Reply[wire.Page]{}, transport.ErrBusy
			}
			return c.honest()
		})})
		w.start()
		saved := must(w.writer.Publish(w.ctx, api.Draft{Text: "I don't believe it " + tag}))
		time.Sleep(due)
		if found, _ := w.search(w.reader, tag+" dont"); len(found) != 1 || found[0] != saved.ID {
			w.Errorf("found %v", found)
		}
	})
}
