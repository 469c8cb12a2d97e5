package sets_test

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/data/shard"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

// Evictions come one by one, so the survivors' views pass through sets of peers that are dead and have never held the range.
// With two other peers gone for good, no roll call could end the doubt that such a set leaves.
func TestSetsThatAViewPassesThroughLeaveNoDoubt(t *testing.T) {
	for _, word := range []string{"storm", "tide"} {
		t.Run(word, func(t *testing.T) {
			InWorld(t, 36, 100, func(_ *testing.T, w *World) {
				time.Sleep(time.Minute)
				post := w.Save(w.Peers[0], api.Draft{Text: word})
				distance := func(p *Peer) uint64 {
					self := peerid.Peer{ID: p.Client().Endpoint.ID(), Addr: p.Addr()}
					return uint64(p.Rules().Position(self) - shard.Word(word).Shard.Position())
				}
				inOrder := slices.SortedFunc(slices.Values(w.Peers), func(a, b *Peer) int { return cmp.Compare(distance(a), distance(b)) })
				away, gone := inOrder[2:9], inOrder[14:16]
				for _, p := range slices.Concat(away, gone) {
					w.Kill(p)
					time.Sleep(time.Second)
				}
				time.Sleep(14 * time.Second)
				w.Restart(inOrder[0])
				time.Sleep(6 * time.Second)
				for _, p := range away {
					w.Start(p)
				}
				time.Sleep(time.Minute)
				w.Expect(word, post)
			})
		})
	}
}
