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
}

func (l *leasing) passage(level standing.Level, now time.Duration) passage {
	return passage{elapsed: now, running: l.Clock.Running(), jumped: l.Clock.Jumped(), level: level}
}

// waited returns a copy of the table whose waits have moved on by the time that the peer has sat through.
func (t *table) waited(from, to passage) *table {
	var ran time.Duration
	if from.level != standing.CutOff {
		ran = to.running - from.running
	}
	next := &table{stretches: slices.Clone(t.stretches)}
	for i := range next.stretches {
		s := &next.stretches[i]
		s.State = s.Wait(ran).Jumped(from.elapsed, to.jumped-from.jumped)
	}
	return next
}
