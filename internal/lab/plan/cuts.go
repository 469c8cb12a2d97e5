package plan

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"
)

// Sides is the most groups that a cut makes.
const Sides = 3

// Presence is what a peer is doing during a stage.
type Presence uint8

// The kinds of presence.
const (
	Up Presence = iota
	Frozen
	Asleep
	Down
	Gone    // for good
	Retired // gone, and every operator whose peer is awake says so
)

// Seat is one peer's lot during a stage.
type Seat struct {
	Side     int
	Presence Presence
}

// Stage is the whole state of a network from one step of a sequence of cuts until the next.
type Stage struct {
	At   time.Duration
	Move string // what led to it
	// Seats has the first peers in the order of the ring, and then those that have joined.
	Seats []Seat
	// Blocked says whether the packets from one side to another are lost.
	Blocked [Sides][Sides]bool
}

// Whole reports whether every peer that will ever be back is up, and can reach every other.
func (s *Stage) Whole() bool {
	return !slices.ContainsFunc(s.Seats, func(seat Seat) bool { return seat.Side != 0 || seat.Presence != Up && seat.Presence != Gone })
}

// The sides. A cut takes an island from the mainland, whichever is larger.
const mainland, island, third = 0, 1, 2

// sequence draws stages. Its moves change the present stage, and hold ends that.
type sequence struct {
	Stage
	rng    *rand.Rand
	stages []Stage
	// order is the seats in the order in which moves take them, which gives a cut its shape.
	order []int
	// peers is how many seats are on the ring from the start.
	peers int
}

// hold lets the present stage last for a time between least and most seconds.
func (q *sequence) hold(least, most time.Duration) {
	stage := q.Stage
	stage.Seats = slices.Clone(q.Seats)
	q.stages = append(q.stages, stage)
	q.At += Between(q.rng, least*time.Second, most*time.Second).Round(time.Millisecond)
	q.Move = ""
}

// holdAnyTime ends a stage within a lease, about when peers are evicted, or well after that.
func (q *sequence) holdAnyTime() {
	spans := [][2]time.Duration{{1, 10}, {10, 28}, {28, 50}}
	span := spans[q.rng.IntN(len(spans))]
	q.hold(span[0], span[1])
}

func (q *sequence) name(format string, args ...any) {
	if q.Move != "" {
		q.Move += ", "
	}
	q.Move += fmt.Sprintf(format, args...)
}

// along makes the next cuts take an arc of the ring.
func (q *sequence) along() {
	first := q.rng.IntN(q.peers)
	q.order = q.order[:0]
	for i := range q.peers {
		q.order = append(q.order, (first+i)%q.peers)
	}
	q.name("along the ring")
}

// across makes the next cuts take peers from all over the ring.
func (q *sequence) across() {
	q.order = q.rng.Perm(q.peers)
	q.name("across the ring")
}

// inRuns makes the next cuts take runs of neighbours, from part of a replica set to several sets.
func (q *sequence) inRuns() { q.inRunsOf(2 + q.rng.IntN(max(2, q.peers/8))) }

func (q *sequence) inRunsOf(length int) {
	q.order = q.order[:0]
	for _, run := range q.rng.Perm((q.peers + length - 1) / length) {
		for seat := run * length; seat < min(q.peers, (run+1)*length); seat++ {
			q.order = append(q.order, seat)
		}
	}
	q.name("in runs of %d", length)
}

func (q *sequence) anyShape() { q.oneOf(q.along, q.across, q.inRuns) }

func (q *sequence) oneOf(moves ...func()) { moves[q.rng.IntN(len(moves))]() }

// seated lists the seats that are like the given one, in order, with the newcomers last.
func (q *sequence) seated(like Seat) []int {
	seats := slices.Clone(q.order)
	for seat := q.peers; seat < len(q.Seats); seat++ {
		seats = append(seats, seat)
	}
	return slices.DeleteFunc(seats, func(seat int) bool { return q.Seats[seat] != like })
}

// take draws between two shares of the peers that are up on a side, and at least one if there is one.
func (q *sequence) take(side int, least, most float64) []int {
	seats := q.seated(Seat{Side: side})
	share := least + (most-least)*q.rng.Float64()
	return seats[:min(len(seats), max(1, int(share*float64(len(seats))+0.5)))]
}

func (q *sequence) put(seats []int, side int) {
	for _, seat := range seats {
		q.Seats[seat].Side = side
	}
}

func (q *sequence) set(seats []int, presence Presence) {
	for _, seat := range seats {
		q.Seats[seat].Presence = presence
	}
}

// all lists the seats with a presence, on any side.
func (q *sequence) all(presence Presence) (seats []int) {
	for side := range Sides {
		seats = append(seats, q.seated(Seat{side, presence})...)
	}
	return seats
}

// seal lets no packet pass between any two sides.
func (q *sequence) seal() {
	for from := range Sides {
		for to := range Sides {
			q.Blocked[from][to] = from != to
		}
	}
}

// grow moves a share of the mainland to the island.
func (q *sequence) grow(least, most float64) {
	q.put(q.take(mainland, least, most), island)
	q.name("the island grows")
}

func (q *sequence) shrink() {
	q.put(q.take(island, 0.2, 0.7), mainland)
	q.name("the island shrinks")
}

// shift moves the cut, so that some of each side go over to the other.
func (q *sequence) shift() {
	leaving, coming := q.take(island, 0.2, 0.8), q.take(mainland, 0.2, 0.6)
	q.put(leaving, mainland)
	q.put(coming, island)
	q.name("the cut moves")
}

func (q *sequence) threeWays() {
	q.put(q.take(mainland, 0.3, 0.5), third)
	q.seal()
	q.name("a third side")
}

// bridge lets some peers of each side reach both, which still cannot reach each other.
func (q *sequence) bridge() {
	q.put(slices.Concat(q.take(mainland, 0, 0.4), q.take(island, 0, 0.4)), third)
	q.Blocked = [Sides][Sides]bool{mainland: {island: true}, island: {mainland: true}}
	q.name("a bridge")
}

func (q *sequence) oneWay() {
	q.seal()
	from := q.rng.IntN(2)
	q.Blocked[from][1-from] = false
	q.name("one way")
}

// healInPart reunites all but a few neighbours on one side, who may be all that hold some of its writes.
func (q *sequence) healInPart() {
	side := q.seated(Seat{Side: q.rng.IntN(2)})
	slices.Sort(side)
	count := min((len(side)+1)/2, 5+q.rng.IntN(max(4, len(side)/4)))
	first := q.rng.IntN(len(side) - count + 1)
	q.reunite()
	q.put(side[first:first+count], island)
	q.name("healed but for %d neighbours", count)
}

func (q *sequence) reunite() {
	for seat := range q.Seats {
		q.Seats[seat].Side = mainland
	}
	q.seal()
}

func (q *sequence) heal() {
	q.reunite()
	q.name("healed")
}

func (q *sequence) nap(least, most float64) {
	q.set(q.take(mainland, least, most), Asleep)
	q.name("a nap")
}

// wakeOn wakes every sleeper on one side.
func (q *sequence) wakeOn(side int) {
	sleepers := q.all(Asleep)
	q.put(sleepers, side)
	q.set(sleepers, Up)
	q.name("sleepers wake")
}

// join adds up to a fifth more peers, all on one side.
func (q *sequence) join(side int) {
	for range 1 + q.rng.IntN(max(1, q.peers/5)) {
		q.Seats = append(q.Seats, Seat{Side: side})
	}
	q.name("newcomers")
}

func (q *sequence) kill(seats []int) {
	q.set(seats, Down)
	q.name("killed")
}

func (q *sequence) restart() {
	q.set(q.all(Down), Up)
	q.name("restarted")
}

// reboot kills peers, and restarts them a stage later.
func (q *sequence) reboot(seats []int) {
	q.kill(seats)
	q.holdAnyTime()
	q.restart()
}

// anyMove makes one move of any kind. On an uncut network that is a cut.
func (q *sequence) anyMove() {
	if q.rng.IntN(3) == 0 {
		q.anyShape()
	}
	if len(q.seated(Seat{Side: island})) == 0 {
		q.grow(0.1, 0.6)
		return
	}
	side := q.rng.IntN(2)
	q.oneOf(
		func() { q.grow(0.1, 0.5) }, q.shrink, q.shift, q.threeWays, q.bridge, q.oneWay, q.healInPart, q.heal,
		func() { q.nap(0.1, 0.5); q.holdAnyTime(); q.wakeOn(island) },
		func() { q.join(side) },
		func() { q.reboot([][]int{q.take(side, 0, 0), q.take(side, 0.3, 1), q.all(Up)}[q.rng.IntN(3)]) },
	)
}

// wander makes any moves until the sequence has lasted that long.
func (q *sequence) wander(until time.Duration) {
	for q.At < until {
		q.anyMove()
		q.holdAnyTime()
	}
}

// end brings back every peer that is not gone, and heals every cut.
func (q *sequence) end() []Stage {
	q.reunite()
	q.set(slices.Concat(q.all(Frozen), q.all(Asleep), q.all(Down)), Up)
	q.name("all are back")
	return append(q.stages, q.Stage)
}
