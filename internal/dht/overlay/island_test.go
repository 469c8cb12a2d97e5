package overlay

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/dht/standing"
)

// A network that has shrunk a little from over 512 members has tables of both kinds.
func TestOneCutAmongTablesOfBothKindsLeavesNoRivalUnnoticed(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes minutes")
	}
	simulate(t, 1, func(w *world) {
		const size, lost, apart = 540, 80, 110
		w.rules.Sparse = false
		w.prepared(size, 0)
		time.Sleep(20 * time.Second)
		for _, p := range w.peers[:lost] {
			p.kill()
		}
		w.peers = w.peers[lost:]
		time.Sleep(90 * time.Second)

		place := func(p *peer) ring.Position { self, _ := p.Self(); return self.Pos }
		holdsAll := func(p *peer) bool { return isWhole(p.View().Arc) }
		peers := slices.SortedFunc(slices.Values(w.peers), func(a, b *peer) int { return cmp.Compare(place(a), place(b)) })
		first := 0
		for i := range peers { // the island ends where the tables change from one kind to the other
			score := func(i int) (n int) {
				for j := range 2 * ring.Replicas {
					n += btoi(!holdsAll(peers[(i+apart/2+j)%len(peers)])) + btoi(holdsAll(peers[(i+apart+j)%len(peers)]))
				}
				return n
			}
			if score(i) > score(first) {
				first = i
			}
		}
		peers = slices.Concat(peers[first:], peers[:first])
		island, rest := peers[:apart], peers[apart:]
		breaks := map[*peer]int{}
		for _, p := range peers {
			breaks[p] = p.Standing().Breaks
		}
		sure := func(p *peer) bool { s := p.Standing(); return s.Level == standing.Whole && s.Breaks == breaks[p] }
		w.cut(island, rest)
		for since := time.Now(); time.Since(since) < 70*time.Second; time.Sleep(10 * time.Second) {
			levels := ""
			for i := 0; i < len(peers); i += 10 {
				levels += peers[i].Standing().Level.String()[:1] + "*"[:btoi(holdsAll(peers[i]))]
			}
			t.Log(time.Since(since), levels)
			for _, sides := range [...][2][]*peer{{island, rest}, {rest, island}} {
				old, formed := sides[0], sides[1][:ring.Replicas]
				for i := range len(old) - ring.Replicas {
					at, last, answering, saving := place(old[i]), place(formed[ring.Replicas-1]), 0, 0
					for j, p := range formed {
						answering += btoi(sure(old[i+j]))
						saving += btoi(p.View().Covers(at) && p.Confirms(at, last))
					}
					if answering >= ring.Quorum && saving >= ring.Quorum && time.Since(since) > 30*time.Second {
						t.Fatalf("at rank %d of %d, %d replicas answer without a flag while %d others may save", i, len(old), answering, saving)
					}
				}
			}
		}
	})
}
