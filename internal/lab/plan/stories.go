package plan

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/lab/scenario"
)

// story is the outline of a sequence of cuts. Moves drawn at random seldom line up to
// fool a rule, so each story aims at one, and leaves shapes, sizes and times to chance.
type story struct {
	name string
	tell func(*sequence)
}

// stories are dealt to the seeds in turn. docs/verify/lab.md describes each.
var stories = []story{
	{"growing", (*sequence).growing},
	{"waking", (*sequence).waking},
	{"halves", (*sequence).halves},
	{"half-healed", (*sequence).halfHealed},
	{"restarting", (*sequence).restarting},
	{"one-in-five", (*sequence).oneInFive},
	{"moving", (*sequence).moving},
	{"three-way", (*sequence).threeWay},
	{"leaking", (*sequence).leaking},
	{"wandering", (*sequence).wandering},
}

// pauseStory is dealt to no seed, because its flags have a shorter limit than the checker's.
var pauseStory = story{"pause", (*sequence).pause}

// CutSchedule returns the settings of a seeded sequence of cuts.
func CutSchedule(seed uint64) scenario.Settings {
	rng := rand.New(rand.NewPCG(seed, 2))
	turns := uint64(len(stories))
	small, large, tiny := 20+rng.IntN(37), 200+rng.IntN(21), ring.Replicas+rng.IntN(4)*rng.IntN(5)
	sizes := []int{small, large, tiny, small, tiny} // the large take most of the time all the same
	peers := sizes[seed/turns%uint64(len(sizes))]
	return CutStory(stories[seed%turns].name, peers, seed)
}

// CutStory returns the settings of one story on a network of the given size.
func CutStory(name string, peers int, seed uint64) scenario.Settings {
	s := scenario.Defaults()
	s.Name, s.Seed, s.Mode, s.Links = "cuts", seed, scenario.Virtual, scenario.StormLinks
	s.Cuts, s.Peers, s.Sparse = name, peers, true
	// The run brings its own clients, so the usual traffic is a trickle.
	s.Load, s.Rate, s.Warmup = 2/float64(peers), "4/10s", 3*time.Second
	s.AuditPosts, s.AuditSearches = 0, 0
	FitCuts(&s)
	return s
}

// FitCuts makes the traffic last as long as the settings' story, if they name one that exists.
func FitCuts(s *scenario.Settings) {
	if stages, err := drawStages(s); err == nil {
		s.For = stages[len(stages)-1].At
	}
}

func drawStages(s *scenario.Settings) ([]Stage, error) {
	var names []string
	for _, story := range slices.Concat(stories, napStories, []story{pauseStory}) {
		if names = append(names, story.name); story.name == s.Cuts {
			q := &sequence{rng: rand.New(rand.NewPCG(s.Seed, 3)), peers: s.Peers}
			q.Seats, q.order = make([]Seat, s.Peers), q.rng.Perm(s.Peers)
			q.seal()
			q.hold(6, 10) // for some posts to delete
			story.tell(q)
			return q.end(), nil
		}
	}
	return nil, fmt.Errorf("there is no story of cuts %q; the stories are %s", s.Cuts, strings.Join(names, ", "))
}

// drawCuts adds the stages of the settings' story, and its newcomers.
func (p *Plan) drawCuts() (err error) {
	s := &p.Settings
	if s.Cuts == "" {
		return nil
	}
	if p.Stages, err = drawStages(s); err != nil {
		return err
	}
	if lasts := p.Stages[len(p.Stages)-1].At; s.For != lasts {
		return fmt.Errorf("this sequence of cuts needs for = %v", lasts)
	}
	for _, stage := range p.Stages {
		p.Beyond = p.Beyond || len(stage.RetiredSeats()) > 0
		for len(p.Peers) < len(stage.Seats) {
			p.Peers = append(p.Peers, Peer{Joins: stage.At + time.Millisecond}) // once its side is cut
		}
	}
	return nil
}

// growing takes so little at a time that the mainland goes on, until the island is the larger.
func (q *sequence) growing() {
	q.anyShape()
	q.erode(q.grow)
	q.hold(50, 70)
}

// waking does the same with sleepers, who then wake together behind a cut.
func (q *sequence) waking() {
	q.anyShape()
	q.erode(q.nap)
	q.hold(5, 35)
	q.wakeOn(island)
	q.hold(40, 60)
}

// erode takes shares of the mainland until under half of all peers are left there. The last stage is left open.
func (q *sequence) erode(take func(least, most float64)) {
	most := []float64{0.27, 0.27, 0.45}[q.rng.IntN(3)]
	for take(0.21, most); 2*len(q.seated(Seat{})) >= q.peers; take(0.21, most) {
		q.hold(25, 42)
	}
}

// split cuts the network into halves, even or nearly so, for long enough that each could go on alone.
func (q *sequence) split() {
	spread := []float64{0, 0.08}[q.rng.IntN(2)]
	q.grow(0.5-spread, 0.5+spread)
	q.hold(60, 85)
}

// halves has a side save writes far from their usual replicas. With sparse tables it may not find
// its way across half the ring, so some seeds have several shorter arcs.
func (q *sequence) halves() {
	q.oneOf(q.along, func() { q.inRunsOf(20 + q.rng.IntN(15)) })
	q.split()
	q.wander(80 * time.Second * time.Duration(q.rng.IntN(2)))
}

func (q *sequence) halfHealed() {
	q.oneOf(q.across, q.anyShape)
	q.split()
	q.healInPart()
	q.hold(45, 70)
}

// restarting has one side, or both, down while the cut heals.
func (q *sequence) restarting() {
	q.oneOf(q.across, q.anyShape)
	q.split()
	q.kill([][]int{q.take(island, 1, 1), q.take(island, 0.1, 1), q.all(Up)}[q.rng.IntN(3)])
	q.hold(1, 4)
	q.heal()
	q.hold(5, 45)
}

// oneInFive restarts every peer but each fifth on the ring. A cut may come before only if its flags
// have had their time, for a peer that saved writes in a cut and never returns is rightly missed for a day.
func (q *sequence) oneInFive() {
	if q.rng.IntN(3) == 0 {
		q.anyShape()
		q.grow(0.2, 0.5)
		q.holdAnyTime()
		q.heal()
		q.hold(65, 70)
	}
	q.kill(q.all(Up))
	first := q.rng.IntN(q.peers)
	for i := range q.peers / ring.Replicas {
		q.Seats[(first+i*ring.Replicas)%q.peers].Presence = Gone
	}
	q.holdAnyTime()
	if q.rng.IntN(2) == 0 {
		q.restart()
		q.holdAnyTime()
		q.join(mainland)
		q.hold(1, 2)
	}
}

func (q *sequence) moving() {
	q.anyShape()
	q.grow(0.25, 0.6)
	for q.hold(25, 45); q.At < 100*time.Second; q.holdAnyTime() {
		q.oneOf(q.shift, q.shift, q.shrink)
	}
}

func (q *sequence) threeWay() {
	q.anyShape()
	q.grow(0.25, 0.45)
	q.holdAnyTime()
	q.threeWays()
	q.hold(30, 50)
	q.put(q.seated(Seat{Side: third}), island)
	q.name("the third side joins the island")
	q.hold(25, 45)
	q.wander(100 * time.Second)
}

// leaking has a cut that some packets cross.
func (q *sequence) leaking() {
	q.anyShape()
	q.grow(0.3, 0.55)
	if q.rng.IntN(2) == 0 {
		q.holdAnyTime()
	}
	q.oneOf(q.bridge, q.bridge, q.oneWay)
	q.hold(40, 65)
	q.wander(100 * time.Second)
}

func (q *sequence) wandering() {
	q.anyShape()
	q.wander(130 * time.Second)
}

// pause stops anything from one peer to all of them for 25 s.
func (q *sequence) pause() {
	q.set(q.take(mainland, 0, 1), []Presence{Frozen, Asleep}[q.rng.IntN(2)])
	q.name("a pause")
	q.hold(25, 25)
}
