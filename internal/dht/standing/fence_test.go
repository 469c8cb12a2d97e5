package standing

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/lab/long"
)

// fencing plays a replica's part: it takes members for fenced on its voters' word.
type fencing struct {
	fenced map[*peer]bool
	// passes are those without whom it saves writes.
	passes map[*peer]bool
	// knew are those that it or a fellow has had in a set. Its disk keeps them.
	knew map[*peer]bool
	// own are those that it has once fenced itself.
	own map[*peer]bool
	// asOf is its count of breaks then.
	asOf int
}

// keepFences has every Whole peer ask the next members of its table whom they know to be fenced.
func (w *world) keepFences() {
	if w.sparseFrom == 0 || w.now.Elapsed%(round/2) != 0 {
		return
	}
	said := map[*peer][]*peer{}
	for _, p := range w.peers {
		if p.fenced == nil || p.asOf != p.breaks {
			p.fenced, p.passes, p.asOf = map[*peer]bool{}, map[*peer]bool{}, p.breaks
		}
		if p.knew == nil {
			p.knew, p.own = map[*peer]bool{}, map[*peer]bool{}
		}
		for _, m := range p.Fenced(w.clock(p).Elapsed) {
			said[p], p.own[w.byID[m.ID]] = append(said[p], w.byID[m.ID]), true
		}
		maps.DeleteFunc(p.own, func(q *peer, _ bool) bool { return p.table[q] })
		for q := range p.fenced {
			if p.table[q] {
				delete(p.fenced, q)
			} else if w.level(p) == Whole && !slices.Contains(said[p], q) {
				said[p] = append(said[p], q)
			}
		}
	}
	for at, p := range w.ring {
		if !p.asleep && !p.lies && w.level(p) == Whole {
			w.takeFences(at, said)
		}
	}
}

// hearVoters returns a replica's honest voters in reach, how many of them fence each member, and the number of liars.
func (w *world) hearVoters(at int, said map[*peer][]*peer) (fellows []*peer, words map[*peer]int, liars int) {
	p := w.ring[at]
	words = map[*peer]int{}
	for i, voters := 0, 0; voters < ring.Voters && i < len(w.ring); i++ {
		if v := w.ring[(at+i)%len(w.ring)]; p.table[v] {
			if voters++; v.lies {
				liars++
			} else if w.reaches(p, v) {
				fellows = append(fellows, v)
				for _, q := range said[v] {
					words[q]++
				}
			}
		}
	}
	return fellows, words, liars
}

// flanksFence reports whether enough members on each side of a replica call another fenced. Every liar does.
func (w *world) flanksFence(at int, q *peer, said map[*peer][]*peer) bool {
	p, n := w.ring[at], len(w.ring)
	for _, step := range [...]int{-1, 1} {
		words := 0
		for i, members := 1, 0; members < Flank && i < n; i++ {
			if v := w.ring[(at+i*step+n)%n]; p.table[v] {
				members, words = members+1, words+btoi(v.lies || w.reaches(p, v) && slices.Contains(said[v], q))
			}
		}
		if words < FlankFencers {
			return false
		}
	}
	return true
}

// takeFences is for the first replica of a range. One fenced voter of five lets it pass over the other four.
func (w *world) takeFences(at int, said map[*peer][]*peer) {
	p := w.ring[at]
	fellows, words, liars := w.hearVoters(at, said)
	var passed []*peer // the nearest first
	for i, live := 1, 0; live < ring.Replicas && i < len(w.ring); i++ {
		q := w.ring[(at-i+len(w.ring))%len(w.ring)]
		if live += btoi(p.table[q]); !p.table[q] {
			p.fenced[q] = p.fenced[q] || p.own[q] && words[q]+liars >= Fencers || w.flanksFence(at, q, said)
			passed = append(passed, q)
		}
		if !p.fenced[q] {
			delete(p.fenced, q)
		}
		// A replica with no past saves nothing. It takes one over from any honest fellow.
		if p.table[q] || slices.ContainsFunc(fellows, func(v *peer) bool { return v.knew[q] }) {
			p.knew[q] = true
		}
	}
	passes := map[*peer]bool{}
	for i, q := range passed {
		fellow := func(x *peer) bool { return p.knew[x] && p.fenced[x] && w.reaches(q, x) && q.table[x] }
		if slices.ContainsFunc(passed[max(i-ring.Voters/2, 0):i+1], fellow) &&
			(p.passes[q] || p.Ousted(ring.Arc{From: q.self.Pos - 1, To: p.self.Pos})) {
			passes[q] = true
			w.passedOver += btoi(!p.passes[q])
		}
	}
	p.passes = passes
}

// sparseWorld returns a network whose tables hold half of the ring.
func sparseWorld(t *testing.T, table int, seed uint64) *world {
	w := newWorld(t, 2*table, seed)
	w.sparseFrom, w.leastTable = table, table
	w.run(time.Minute)
	return w
}

// loseFiveOfEach returns how many of the ranges behind the lost save nothing, and how many there are.
func loseFiveOfEach(t *testing.T, run int) (stuck, all int) {
	w := sparseWorld(t, 120, 1)
	var lost []*peer
	for i, p := range w.ring {
		if i%run < 5 {
			lost = append(lost, p)
		}
	}
	w.cut(lost)
	w.run(90 * time.Second)
	for i := 5; i < len(w.ring); i += run {
		w.expect(Whole, w.ring[i])
		stuck, all = stuck+btoi(!w.savesWithout(w.ring[i], w.ring[i-1])), all+1
	}
	return stuck, all
}

func TestAQuarterOfALargeNetworkIsFencedByItsNeighbours(t *testing.T) {
	long.Test(t)
	if stuck, _ := loseFiveOfEach(t, 20); stuck > 0 {
		t.Errorf("%d ranges save nothing", stuck)
	}
}

func TestAThirdOfALargeNetworkIsFencedByItsFlanks(t *testing.T) {
	long.Test(t)
	if stuck, all := loseFiveOfEach(t, 15); stuck > 0 {
		t.Errorf("%d of %d ranges save nothing", stuck, all)
	}
}

// leaveTable returns one of 101 members, after some have left its table. Ranks go from the table's one end.
func leaveTable(t *testing.T, lost func(rank int) bool) *peer {
	w := newWorld(t, 101, 1)
	p := w.ring[50]
	from := p.search(p.self.Pos + 1<<63)
	for rank := range w.ring {
		if q := w.ring[(from+rank)%len(w.ring)]; q != p && lost(rank) {
			q.asleep = true
			w.evict(p, q)
		}
	}
	return p
}

// A neighbour's table may lack this one's far end, and have members of its own side instead.
func TestThoseAtATablesEndMakeNoFence(t *testing.T) {
	for name, c := range map[string]struct {
		from  int
		fence bool
	}{"spread evenly": {0, true}, "sparing one end": {20, false}} {
		p := leaveTable(t, func(rank int) bool {
			return rank >= c.from && (rank-c.from)*35/(101-c.from) != (rank-c.from+1)*35/(101-c.from)
		})
		if got := p.outweighsNeighbours(); got != c.fence {
			t.Errorf("with 35 lost, %s, it fences: %t", name, got)
		}
	}
}

func TestAFenceOutlastsARestartButNoCopyOrReturn(t *testing.T) {
	w := newWorld(t, 12, 1)
	p, lost := w.peers[0], w.peers[1]
	fences := func(disk Saved) bool {
		p.disk = disk
		w.restart(p)
		w.census(p)
		return len(p.Fenced(w.now.Elapsed)) > 0
	}
	lost.asleep = true
	w.run(time.Minute)
	disk := p.disk
	copied := disk
	if copied.Doubled = true; fences(copied) || !fences(disk) {
		t.Fatal("a copy has the fence, or a restart has not")
	}
	w.admit(p, lost)
	if !p.Unsaved() {
		t.Error("the end of the fence can wait for the disk")
	}
}

func TestASideWithNoMarginFencesNobody(t *testing.T) {
	long.Test(t)
	if stuck, all := loseFiveOfEach(t, 13); stuck < all {
		t.Errorf("%d ranges save", all-stuck)
	}
}

// Newcomers count none of those whom their side has evicted, so they are Whole ever nearer to a cut along the ring.
// This begins where that ends, with all of one side new, and returns any rivalry. Some of the first nine lie.
func creepToACut(t *testing.T, liars int) (rivalry error) {
	w := sparseWorld(t, 60, 1)
	near, far := w.ring[:60], w.ring[60:]
	w.cut(far)
	w.run(time.Minute)
	for i, p := range near {
		p.fencing = fencing{}
		p.State, p.lies = New(p.self, w.now), i < ring.Voters && i >= ring.Voters-liars
		w.evict(p, far...)
		w.admit(p, near...)
		for i := range p.seats {
			p.seats[i].counts = true
		}
		p.enrol(w.now.Unix)
		p.wholeArc, p.breaks = p.arc, p.mended+1
	}
	for _, q := range far {
		q.evicted = false // no liar tells them
	}
	w.rivalry = &rivalry
	w.run(2 * time.Minute)
	w.expect(Whole, near[0], far[30])
	return rivalry
}

func TestNewcomersThatHaveCreptToACutAlongTheRingFenceNobody(t *testing.T) {
	long.Test(t)
	if err := creepToACut(t, Fencers-1); err != nil {
		t.Error(err)
	}
}

func TestFourLiarsCannotInventAFenceBesideACutAlongTheRing(t *testing.T) {
	long.Test(t)
	if err := creepToACut(t, Fencers); err != nil {
		t.Error(err)
	}
}

// The cut takes runs of five from each side in turn, so that many ranges have rival sets.
func TestLiarsOnBothSidesOfAnEvenCutLeaveNoRivalUnnoticed(t *testing.T) {
	long.Test(t)
	w := sparseWorld(t, 110, 1)
	var side []*peer
	for i, p := range w.ring {
		if p.lies = i%11 == 10; i%11 < 5 {
			side = append(side, p)
		}
	}
	w.cut(side)
	w.run(90 * time.Second)
}
