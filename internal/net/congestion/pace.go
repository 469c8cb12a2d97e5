package congestion

import (
	"math"
	"time"
)

// Work is a kind of round. Each has a token bucket of its own.
type Work uint8

const (
	// Needed rounds are those without which a write of this peer is not saved.
	Needed Work = iota
	// Redundant rounds repeat what another peer or request may yet do. They multiply when those are late.
	Redundant
)

// shares are the parts of the pace at which the buckets fill. That of Redundant is the retry budget.
var shares = [...]float64{Needed: 1, Redundant: 0.1}

const (
	// The pace is mostRate rounds a second at level 0, and halves halvingsPerLevel times with each level. leastRate
	// is above a usual member's rate and a usual post fits the burst, so feigned congestion slows only heavy writers.
	mostRate, leastRate, halvingsPerLevel, burst = 1024, 0.3, 6, 32
	// The pace follows the level's mean over memory. One that followed the level itself would swing between its ends.
	memory = 16 * time.Second
	// A part of a rise counts at once, since the queue goes on growing until the mean has followed.
	marksAtOnce, delayAtOnce = 0.5, 0.3
)

// slowestLevel is that at which the pace is leastRate.
var slowestLevel = math.Log2(mostRate/leastRate) / halvingsPerLevel

// pace bounds the rounds that a peer begins in a second. Writers that see one level get one pace.
type pace struct {
	at         time.Duration
	mean, rate float64
	// spent is how far each bucket is from full.
	spent [len(shares)]float64
}

// advance takes the levels that have held since the last call.
func (p *pace) advance(now time.Duration, byMarks, byDelay float64) {
	// Without the bound, a moment's flood would stop writers for long after it has drained.
	passed, level := now-p.at, max(byMarks, min(byDelay, slowestLevel))
	p.at, p.mean = now, min(level+(p.mean-level)*decay(passed, memory), slowestLevel)
	effective := p.mean + max(marksAtOnce*(byMarks-p.mean), delayAtOnce*(byDelay-p.mean), 0)
	p.rate = max(mostRate*math.Exp2(-halvingsPerLevel*effective), leastRate)
	for work, share := range shares {
		p.spent[work] = max(p.spent[work]-share*p.rate*passed.Seconds(), 0)
	}
}

func (p *pace) wait(work Work, rounds int) time.Duration {
	lacking := max(p.spent[work]+float64(rounds)-burst, 0)
	return time.Duration(math.Ceil(lacking / (shares[work] * p.rate) * float64(time.Second)))
}
