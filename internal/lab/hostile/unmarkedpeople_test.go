package hostile

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/dht/overlay"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// Four holders keep their pages from before a rename. The honest ones pass too many namesakes to mark any.
// One reader has seen a version between the two, which it would show in place of the liars'.
func TestUnmarkedPagesOfPeopleBringBackNoOldName(t *testing.T) {
	simulate(t, 12, func(w *world) {
		var frozen atomic.Bool
		var old sync.Map // pages, by whether they are brief
		holders := w.from(shard.Prefix("lovelace").Shard.Position())
		w.corrupt(holders[:4], []trick{on(wire.ReadMethod, func(c readCall) (wire.Reply[wire.Page], error) {
			reply, err := c.honest()
			if read := c.request.Body; read.Filter.Mode == shard.Scattered && !frozen.Load() {
				old.Store(read.Brief, reply.Body)
			} else if page, ok := old.Load(read.Brief); ok && read.Filter.Mode == shard.Scattered {
				reply.Body = page.(wire.Page)
			}
			if marks := len(reply.Body.Marks); marks > 0 {
				w.Errorf("a page has %d marks", marks)
			}
			return reply, err
		})})
		w.corrupt(holders[4:overlay.RoutePeers]) // which gives them the liars' quick links
		w.start()
		set := func(draft api.ProfileDraft) string { return must(w.writer.SetProfile(w.ctx, draft)).Key }
		for i := range 2 * wire.FewMarks {
			name := must(w.writer.CreateIdentity(w.ctx, fmt.Sprint("namesake", i), "")).Name
			set(api.ProfileDraft{Username: name, DisplayName: "Ann Lovelace", As: name})
		}
		key := set(api.ProfileDraft{Username: "countess", DisplayName: "Ada Lovelace"})
		expect := func(reader *device, want int) {
			w.Helper()
			time.Sleep(due)
			for range 5 {
				answer := must(reader.People(w.ctx, api.Request{Query: "lovelace ada"}))
				if answer.Partial || len(answer.Results) != want {
					w.Fatalf("%d people are found, and not %d (partial: %t)", len(answer.Results), want, answer.Partial)
				}
			}
		}
		expect(w.writer, 1)
		frozen.Store(true)
		set(api.ProfileDraft{Username: "countess", DisplayName: "Ada Lovelace", Bio: "counts"})
		must(w.reader.Profile(w.ctx, key))
		set(api.ProfileDraft{Username: "countess", DisplayName: "Augusta Lovelace"})
		expect(w.reader, 0)
		expect(holders[len(holders)-1], 0)
	})
}
