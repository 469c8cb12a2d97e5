package plan

import (
	"math/rand/v2"

	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/lab/scenario"
)

// napStories have sleepers wake to evidence that is older than the writes which they have missed.
var napStories = []story{
	{"napping", (*sequence).napping},
	{"outlived", (*sequence).outlived},
	{"retiring", (*sequence).retiring},
}

// NapSchedule returns the settings of a seeded story of sleepers.
func NapSchedule(seed uint64) scenario.Settings {
	peers := 11 + rand.New(rand.NewPCG(seed, 4)).IntN(8)
	return CutStory(napStories[seed%uint64(len(napStories))].name, peers, seed)
}

// RetiredSeats lists the seats of the retired.
func (s *Stage) RetiredSeats() (seats []int) {
	for i, seat := range s.Seats {
		if seat.Presence == Retired {
			seats = append(seats, i)
		}
	}
	return seats
}

// napping has most of a set sleep, and then cuts off most of their stand-ins, who save writes while their leases last.
func (q *sequence) napping() {
	q.along()
	q.set(q.order[:ring.Quorum+q.rng.IntN(2)], Asleep)
	q.name("a nap")
	q.hold(20, 50)
	standIns := q.seated(Seat{})[:ring.Replicas]
	q.put(standIns[q.rng.IntN(3):][:ring.Quorum], island)
	q.name("stand-ins are cut off")
	q.holdAnyTime()
	q.wakeOn([]int{mainland, mainland, island}[q.rng.IntN(3)])
	q.hold(30, 45)
}

// outlived has all who were awake die. The sleepers wake, and retire them.
func (q *sequence) outlived() {
	q.anyShape()
	q.nap(0.3, 0.48)
	q.hold(35, 70)
	q.lose(q.all(Up))
	q.hold(1, 4)
	q.wakeOn(mainland)
	q.holdAnyTime()
	q.retire()
	q.hold(50, 65)
}

// retiring has some die, and be retired, while others sleep.
func (q *sequence) retiring() {
	q.anyShape()
	q.nap(0.15, 0.35)
	q.holdAnyTime()
	q.lose(q.take(mainland, 0.25, 0.6))
	q.holdAnyTime()
	q.retire()
	q.hold(35, 55)
	q.wakeOn(mainland)
	q.hold(30, 45)
}

func (q *sequence) lose(seats []int) {
	q.set(seats, Gone)
	q.name("lost for good")
}

func (q *sequence) retire() {
	q.set(q.all(Gone), Retired)
	q.name("the lost are retired")
}
