package standing

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
)

// The constants of the overlay and of the lease, neither of which this package can import.
const (
	round      = 6 * time.Second
	briskRound = 2 * time.Second
	silence    = 9 * time.Second
	patience   = 25 * time.Second
	maxNext    = 8
)

// world plays the overlay for many states: it keeps their tables, and carries their censuses.
// A story either lets time run, or takes single steps to put them in an unlucky order.
type world struct {
	t     *testing.T
	rng   *rand.Rand
	now   Time
	peers []*peer // in the order of joining
	ring  []*peer
	byID  map[peerid.ID]*peer
	// apart says which peers cannot reach each other.
	apart func(a, b *peer) bool
	cutAt time.Duration
	// sparseFrom is the size of network from which tables hold only part of the ring, or 0 if they never do.
	sparseFrom int
	// leastTable is how many members such a table holds at least.
	leastTable int
	// passedOver counts the times that a peer has come to save without another, by fences.
	passedOver int
	// rivalry, if set, takes what checkSides finds, and the story goes on.
	rivalry *error
	// revived says that some peer has adopted a baseline.
	revived bool
}

type peer struct {
	*State
	n      int
	asleep bool
	table  map[*peer]bool
	// arc is the part of the table that the state is shown.
	arc ring.Arc
	// lost is since when it has had a level and been unable to reach a peer.
	lost map[*peer]time.Duration
	// mended is its count of breaks when it was last Whole and a roll call would have left fewer than a quorum unheard.
	mended int
	sureAt int64
	// evicted says that some table has lost it, which it learns before it is taken back.
	evicted bool
	disk    Saved
	// taking is its census under way. That ends at due, or else the next one begins then.
	taking *Census
	due    time.Duration
	// jumped is how far its wall clock has been set forward, which its lease clock takes for a suspend.
	jumped time.Duration
	// told are those whom its operator has named since it last had a level.
	told []peerid.ID
	// lies says that it reaches every side, and votes for whatever each asks.
	lies bool
	// backup is an earlier disk.
	backup Saved
	fencing
	reviving
}

func (w *world) clock(p *peer) Time {
	return Time{Elapsed: w.now.Elapsed + p.jumped, Running: w.now.Running, Unix: w.now.Unix}
}

func (p *peer) String() string { return fmt.Sprintf("peer %d (baseline %v)", p.n, p.State) }

// newWorld returns a network that its founder and n-1 joiners have lived in for a while.
func newWorld(t *testing.T, n int, seed uint64) *world {
	t.Helper()
	w := foundWorld(t, n, seed)
	w.run(time.Minute)
	w.expectOneNetwork()
	return w
}

// foundWorld returns a network in which n-1 joiners have just met its founder.
func foundWorld(t *testing.T, n int, seed uint64) *world {
	w := &world{t: t, rng: rand.New(rand.NewPCG(seed, 0)), now: Time{Elapsed: time.Hour, Running: time.Hour, Unix: 1_800_000_000}, byID: map[peerid.ID]*peer{}}
	w.heal()
	founder := w.add(Found)
	w.admit(founder, founder)
	w.join(founder, n-1)
	return w
}

func (w *world) add(start func(Member, Time) *State) *peer {
	m := Member{Pos: ring.Position(w.rng.Uint64())}
	binary.BigEndian.PutUint64(m.ID[:], uint64(m.Pos))
	p := &peer{State: start(m, w.now), n: len(w.peers), table: map[*peer]bool{}, lost: map[*peer]time.Duration{}}
	w.peers, w.ring, w.byID[m.ID] = append(w.peers, p), append(w.ring, p), p
	slices.SortFunc(w.ring, func(a, b *peer) int { return order(a.self, b.self) })
	return p
}

// join starts newcomers with a copy of a peer's table.
func (w *world) join(through *peer, n int) (joined []*peer) {
	for range n {
		p := w.add(New)
		for q, live := range through.table {
			p.table[q] = live
		}
		w.fit(p)
		joined = append(joined, p)
	}
	return joined
}

// cut parts the groups from each other and from the rest, in place of any earlier cut.
func (w *world) cut(groups ...[]*peer) {
	side := sidesOf(groups)
	w.cutAt, w.apart = w.now.Elapsed, func(a, b *peer) bool { return side.of(a) != side.of(b) && !a.lies && !b.lies }
}

// bridge parts two groups that both still reach the rest.
func (w *world) bridge(one, other []*peer) {
	side := sidesOf([][]*peer{one, other})
	w.cutAt, w.apart = w.now.Elapsed, func(a, b *peer) bool { return side.of(a)*side.of(b) == 2 }
}

// sides has the number of each peer's group, or 0.
type sides []int

func (s sides) of(p *peer) int {
	if p.n < len(s) {
		return s[p.n]
	}
	return 0
}

func sidesOf(groups [][]*peer) (side sides) {
	for i, group := range groups {
		for _, p := range group {
			side = append(side, make(sides, max(p.n+1-len(side), 0))...)
			side[p.n] = i + 1
		}
	}
	return side
}

func (w *world) heal() { w.cut() }

func (w *world) reaches(a, b *peer) bool { return !a.asleep && !b.asleep && !w.apart(a, b) }

// unheard counts those who would not answer a roll call. With a sparse table that is only those ahead whom the caller or two others know of.
func (w *world) unheard(p *peer) (n int) {
	if w.sparseFrom == 0 {
		for _, q := range w.peers {
			n += btoi(!w.reaches(p, q))
		}
		return n
	}
	at := slices.Index(w.ring, p)
	ahead := slices.Concat(w.ring[at:], w.ring[:at])
	since := p.sureAt
	for _, fellow := range ahead {
		if since == 0 && w.reaches(p, fellow) {
			since = fellow.sureAt // a newcomer takes on a fellow's past
		}
	}
	named, constant := map[*peer]int{}, 0
	for _, q := range ahead {
		inTable := p.arc.Contains(q.self.Pos) && q.self.Pos-p.self.Pos <= p.arc.To-p.self.Pos-1
		if !inTable && constant >= ring.Replicas {
			break
		}
		if !w.reaches(p, q) || w.level(q) != Whole {
			n += btoi(p.table[q] && inTable || w.reaches(p, q))
			continue
		}
		constant += btoi(!q.Borrows() && q.enrolled <= since)
		upTo := q.self.Pos - ring.Position(btoi(q == p))<<63
		for _, a := range q.Roll(ring.Arc{From: p.self.Pos, To: upTo}, since, w.clock(q)).Absent {
			named[w.byID[a.ID]] += 1 + btoi(q == p)
		}
		if q != p {
			before := q.Roll(ring.Arc{From: p.self.Pos, To: q.self.Pos - 1}, since, w.clock(q)).Members
			for _, m := range before[max(0, len(before)-maxNext):] {
				named[w.byID[m.ID]]++
			}
		}
		next := q.Roll(ring.Arc{From: q.self.Pos, To: q.self.Pos + 1<<63}, since, w.clock(q)).Members
		for _, m := range next[:min(len(next), maxNext)] {
			named[w.byID[m.ID]] += btoi(p.arc.Contains(m.Pos))
		}
	}
	for q, times := range named {
		n += btoi(times >= 2 && !w.reaches(p, q) && !p.table[q])
	}
	return n
}

func nap(peers []*peer, asleep bool) {
	for _, p := range peers {
		p.asleep, p.taking = asleep, nil
	}
}

// restart replaces a peer's state with what it last had to save.
func (w *world) restart(p *peer) {
	breaks := p.breaks // the replicas' table keeps them
	p.State = Restore(p.self, p.disk, w.place, w.clock(p))
	p.breaks, p.taking, p.due = p.breaks+breaks, nil, 0
	clear(p.lost)
	w.follow(p)
}

func (w *world) place(of peerid.Peer) ring.Position { return w.byID[of.ID].self.Pos }

func (w *world) level(p *peer) Level {
	level, _ := p.At(w.clock(p).Elapsed)
	return level
}

func (w *world) follow(p *peer) {
	p.Follow(p.arc, func(yield func(Member) bool) {
		for _, q := range w.ring {
			if p.table[q] && p.arc.Contains(q.self.Pos) && !yield(q.self) {
				return
			}
		}
	}, w.clock(p))
}

// fit sizes a table as the overlay does, by the root of the network's size. So it widens as members are lost.
func (w *world) fit(p *peer) {
	if w.sparseFrom != 0 {
		live, share := 0, p.arc.Share()
		for q, in := range p.table {
			live += btoi(in && p.arc.Contains(q.self.Pos))
		}
		size := float64(live) / share
		want, slack := min(max(4/math.Sqrt(size), float64(w.leastTable)/size), 0.99), 16.0
		if w.leastTable == 0 {
			slack = 6
		}
		if size <= float64(w.sparseFrom) && (share == 1 || size <= 0.85*float64(w.sparseFrom)) {
			p.arc = ring.Arc{}
		} else if math.Abs(share-want) > want/slack {
			p.cover(want)
		}
	}
	w.follow(p)
}

func (w *world) admit(p *peer, members ...*peer) {
	for _, q := range members {
		if p.table[q] = true; q.evicted {
			q.evicted = false
			q.Break()
		}
	}
	w.follow(p)
}

func (w *world) evict(p *peer, members ...*peer) {
	for _, q := range members {
		p.table[q], q.evicted = false, true
	}
	w.follow(p)
}

// ask begins a census and gathers its votes.
func (w *world) ask(p *peer) *Census { return w.askUntil(p, (*Census).Decided) }

func (w *world) askUntil(p *peer, enough func(*Census) bool) *Census {
	c := p.Begin(nil, 0, w.clock(p), w.rng)
	poll := func(wave []peerid.Peer) {
		for _, to := range wave {
			if q := w.byID[to.ID]; w.reaches(p, q) && q.lies {
				c.Hear(to, Vote{Seat: Seated, Level: Whole, Seconds: uint8(Term / time.Second), LargeFor: largeHours})
			} else if w.reaches(p, q) && !q.blank {
				c.Hear(to, q.Vote(p.self, c.Motions, w.clock(q)))
			}
		}
	}
	for wave := c.Next(); len(wave) > 0; wave = c.Next() {
		if poll(wave); enough(c) {
			return c
		}
	}
	poll(c.Silent())
	return c
}

func (w *world) conclude(p *peer, c *Census) Outcome {
	out := p.Conclude(c, w.clock(p))
	if p.MayRetire(c.Answers() == 0, w.clock(p)) {
		words := map[peerid.ID]Word{}
		for m := range p.Voters() {
			if q := w.byID[m.ID]; w.reaches(p, q) {
				words[m.ID] = q.Word(w.clock(q))
			}
		}
		var retired []*peer
		for _, m := range p.Retire(words, w.clock(p)) {
			retired = append(retired, w.byID[m.ID])
		}
		if len(retired) > 0 {
			w.evict(p, retired...)
		}
	}
	if p.Unsaved() {
		var synced func()
		p.disk, synced = p.Save(w.clock(p))
		synced()
	}
	return out
}

// tell gives some peers the operator's word that others are gone for good.
func tell(told, gone []*peer) {
	for _, p := range told {
		for _, q := range gone {
			p.TakeWord(q.self.ID)
			p.told = append(p.told, q.self.ID)
		}
	}
}

// census has each peer take one, in no time.
func (w *world) census(peers ...*peer) {
	for _, p := range peers {
		w.conclude(p, w.ask(p))
	}
}

// skip moves the clocks while nobody acts.
func (w *world) skip(d time.Duration) {
	w.now = Time{Elapsed: w.now.Elapsed + d, Running: w.now.Running + d, Unix: w.now.Unix + int64(d/time.Second)}
}

// run lets every peer act for a while, and checks each second that no two sides go on unaware.
func (w *world) run(d time.Duration) {
	w.t.Helper()
	for range d / time.Second {
		w.skip(time.Second)
		for _, p := range w.peers {
			if !p.asleep {
				if !p.blank {
					w.keepTable(p)
				}
				w.keepStanding(p)
			}
			if p.asleep || w.level(p) == CutOff {
				clear(p.lost)
			} else if w.level(p) == Whole && (p.mended == p.breaks || w.unheard(p) < ring.Quorum) {
				p.mended, p.sureAt = p.breaks, w.now.Unix
			}
		}
		w.keepFences()
		w.checkSides()
	}
}

// keepTable evicts the silent and admits those who have a level, each after a random delay.
// A peer that is cut off evicts nobody itself, but takes the evictions of those that are not.
func (w *world) keepTable(p *peer) {
	informer := w.peers[w.rng.IntN(len(w.peers))]
	informed := w.level(p) == CutOff && w.reaches(p, informer) && w.level(informer) != CutOff
	var gone, back []*peer
	for _, q := range w.peers {
		since, lost := p.lost[q]
		switch {
		case w.reaches(p, q):
			if delete(p.lost, q); !p.table[q] && w.level(q) != CutOff && w.rng.IntN(2) == 0 {
				back = append(back, q)
			}
		case informed && p.table[q] && !informer.table[q]:
			gone = append(gone, q)
		case !lost:
			p.lost[q] = w.now.Elapsed
		case p.table[q] && w.now.Elapsed-since >= silence && p.ConnectedSince(since+p.jumped) && w.rng.IntN(2) == 0:
			gone = append(gone, q)
		}
	}
	if len(gone)+len(back) > 0 {
		w.evict(p, gone...)
		w.admit(p, back...)
	}
}

func (w *world) keepStanding(p *peer) {
	if w.now.Elapsed < p.due {
		return
	}
	if p.blank && !w.loadTable(p) {
		p.due = w.now.Elapsed + round
		w.search(p)
		return
	}
	if p.taking == nil {
		if p.taking = w.ask(p); !p.taking.Decided() {
			p.due = w.now.Elapsed + briskRound + round*time.Duration(btoi(w.level(p) == Whole))
			return
		}
	}
	p.due = p.taking.Began() - p.jumped + round
	out := w.conclude(p, p.taking)
	if out.Unsettled || w.level(p) == CutOff {
		p.due = w.now.Elapsed + briskRound
	}
	w.searchIfDue(p, out)
	_, left := p.At(w.clock(p).Elapsed)
	if p.taking = nil; left > 0 {
		if w.sparseFrom != 0 {
			w.fit(p)
		}
		p.due = min(p.due, w.now.Elapsed+left/2)
	}
}

// savesWithout reports whether p may save writes for a set that it has re-formed without q.
func (w *world) savesWithout(p, q *peer) bool {
	since, lost := p.lost[q]
	if !lost || w.now.Elapsed-since < patience || p.table[q] {
		return false
	}
	if w.sparseFrom == 0 {
		return p.Confirms(q.self.Pos, q.self.Pos, w.clock(p).Elapsed)
	}
	if p.passes[q] && w.level(p) == Whole {
		return true
	}
	// Far from a cut along a sparse ring both sides are rightly Whole, so only the replicas at q's place matter.
	passed, ahead := ring.Arc{From: q.self.Pos - 1, To: p.self.Pos}, 0
	for member, in := range p.table {
		ahead += btoi(in && passed.Contains(member.self.Pos))
	}
	return ahead <= ring.Replicas && p.arc.Contains(q.self.Pos) && p.Confirms(q.self.Pos, p.self.Pos, w.clock(p).Elapsed)
}

// hasQuorum reports whether a peer reaches most of the set at its place, without which it has no lease there.
func (w *world) hasQuorum(p *peer) bool {
	first, reached := slices.Index(w.ring, p), 0
	for i := range ring.Replicas {
		reached += btoi(w.reaches(p, w.ring[(first+i)%len(w.ring)]))
	}
	return reached >= ring.Quorum
}

// checkSides fails if a peer is Whole while a quorum that it cannot reach goes on without it. When a cut moves, a peer
// may meet voters whose own levels are about to end. It may be Whole for that long, but only while a break marks its answers.
// Sparse tables differ, so there it may be Whole for as long as its roll call keeps that mark.
func (w *world) checkSides() {
	w.t.Helper()
	for _, q := range w.peers {
		if q.asleep || q.lies || w.level(q) != Whole ||
			(w.now.Elapsed-w.cutAt < patience || w.sparseFrom != 0) && q.breaks != q.mended {
			continue
		}
		if w.sparseFrom != 0 && !w.hasQuorum(q) {
			continue
		}
		var rivals []*peer
		for _, p := range w.peers {
			if w.apart(p, q) && w.savesWithout(p, q) {
				rivals = append(rivals, p)
			}
		}
		if len(rivals) >= ring.Quorum && w.rivalry != nil {
			*w.rivalry = fmt.Errorf("%v is whole, while %d save without it", q, len(rivals))
		} else if len(rivals) >= ring.Quorum {
			for _, p := range w.peers {
				w.t.Log(w.now.Elapsed, p, w.level(p), "apart from the whole one:", w.apart(p, q))
			}
			w.t.Fatalf("%v is whole, while %v and %d others save without it", q, rivals[0], len(rivals)-1)
		}
	}
}

func (w *world) expect(want Level, peers ...*peer) {
	w.t.Helper()
	for _, p := range peers {
		if got := w.level(p); got != want {
			w.t.Fatalf("%v is %v, want %v", p, got, want)
		}
	}
}

func (w *world) expectBaseline(want int, peers ...*peer) {
	w.t.Helper()
	for _, p := range peers {
		if total, _ := p.size(); total != want || p.Borrows() {
			w.t.Fatalf("%v should have a baseline of %d, and be in it", p, want)
		}
	}
}

func (w *world) expectOneNetwork() {
	w.t.Helper()
	w.expect(Whole, w.peers...)
	for _, p := range w.peers {
		covered := 0
		for _, q := range w.peers {
			covered += btoi(p.arc.Contains(q.self.Pos))
		}
		w.expectBaseline(covered, p)
	}
}

// watchBreaks returns a check that the given peers, and no others, have had a break since now.
func (w *world) watchBreaks() (expect func(broken ...*peer)) {
	before := map[*peer]int{}
	for _, p := range w.peers {
		before[p] = p.Report(w.now.Elapsed).Breaks
	}
	return func(broken ...*peer) {
		w.t.Helper()
		for p, breaks := range before {
			if got := p.Report(w.now.Elapsed).Breaks != breaks; got != slices.Contains(broken, p) {
				w.t.Fatalf("%v has had a break: %v", p, got)
			}
		}
	}
}
