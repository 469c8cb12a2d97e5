package replica

import (
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/dht/standing"
)

// passage is the peer's clocks and standing at one step of leasing.
type passage struct {
	elapsed, running, jumped time.Duration
	level                    standing.Level
	// wall is the network's time, and passed the time that is known to have gone by, suspends included.
	wall   time.Time
	passed time.Duration
	// guessed says that it has dated a gap that began before its start, after which most clocks may be slow.
	guessed bool
}

func (l *leasing) passage(level standing.Level, now time.Duration) passage {
	guesses := func(s stretch) bool { return !s.Proven && s.AsOf != 0 && s.GapUntil() != 0 }
	return passage{
		elapsed: now, running: l.Clock.Running(), jumped: l.Clock.Jumped(), level: level,
		wall: l.Clock.Now(), passed: l.Clock.Elapsed() - l.Clock.Stepped(),
		guessed: l.passed.guessed || slices.ContainsFunc(l.table.Load().stretches, guesses),
	}
}

// waited returns a copy of the table whose waits have moved on by the time that the peer has sat through.
func (t *table) waited(from, to passage) *table {
	var ran time.Duration
	if from.level != standing.CutOff {
		ran = to.running - from.running
	}
	step := to.wall.Sub(from.wall) - max(to.passed-from.passed, to.running-from.running)
	next := &table{stretches: slices.Clone(t.stretches)}
	for i := range next.stretches {
		s := &next.stretches[i]
		s.State = s.Wait(ran).Jumped(from.elapsed, to.jumped-from.jumped)
		if to.guessed {
			s.History = s.Redated(step)
		}
	}
	return next
}
