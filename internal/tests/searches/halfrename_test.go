package searches_test

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/data/shard"
	. "github.com/murmur-search/murmur/internal/lab/world"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// Both names are in a later list's shard, which gets the new version. The first list's shard does not.
func TestAPendingRenameHidesNobodyFromAQueryThatFitsBothNames(t *testing.T) {
	for query, c := range map[string]struct{ old, renamed [2]string }{
		"smith":      {[2]string{"smithy"}, [2]string{"smith"}},
		"night_o":    {[2]string{"nightowl"}, [2]string{"night_o"}},
		"john smith": {[2]string{"js", "Smith, John"}, [2]string{"js", "John Smith"}},
	} {
		t.Run(query, func(t *testing.T) {
			InWorld(t, 8, 1000, func(t *testing.T, w *World) {
				var deaf atomic.Bool
				lists := Must(shard.PeopleLists(query))
				w.InterceptAll(func(_ uint8, _ string, _ peerid.ID, request any, next func() (any, error)) (any, error) {
					write, ok := request.(wire.Request[wire.Write])
					isEarlier := func(l shard.List) bool { return l.Shard == write.Body.Shard }
					if ok && deaf.Load() && slices.ContainsFunc(lists[:len(lists)-1], isEarlier) {
						return nil, transport.ErrBusy
					}
					return next()
				})
				phone := w.Phone()
				other := name(w, w.Peers[1], "other", "other", "Smith Night O John Doe")
				rename := func(names [2]string) string { return name(w, phone, "me", names[0], names[1]) }
				key := rename(c.old)
				expect := func(when string, want ...string) {
					time.Sleep(3 * Due)
					for _, limit := range []int{1, api.DefaultLimit} {
						_, got := people(w, w.Phone(), query, limit)
						hasBoth := len(got) == 2 && slices.Contains(got, key) && slices.Contains(got, other)
						if !hasBoth || want != nil && !slices.Equal(got, want) {
							t.Errorf("%s the rename, pages of %d give %q", when, limit, got)
						}
					}
				}
				expect("before")
				deaf.Store(true)
				rename(c.renamed)
				expect("during", key, other)
				deaf.Store(false)
				expect("after", key, other)
			})
		})
	}
}
