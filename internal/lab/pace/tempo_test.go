package pace

import (
	"testing"
	"time"
)

// machine is a queue of work that takes need seconds for each second of the clock.
type machine struct {
	tempo
	need, backlog float64
}

func (m *machine) work(s step) pulse {
	const job = 0.001
	busy := m.need / s.Factor
	m.backlog = max(0, m.backlog+(busy-1)*s.Length.Seconds())
	wait := m.backlog + job*busy/max(0.02, 1-busy)
	m.observe(time.Duration(wait/s.Factor*float64(time.Second)), true)
	return pulse{Wish: m.wish}
}

func TestTheTempoFollowsTheSlowestMachine(t *testing.T) {
	quick, slow := &machine{need: 3}, &machine{}
	quick.lag, slow.lag = IdleLag, IdleLag
	running := step{Factor: firstFactor}
	slow.last = running
	for _, slow.need = range []float64{8, 20, 5} {
		var mean float64
		for i := range 400 {
			next := quick.next([]pulse{quick.work(running), slow.work(running)})
			running = slow.last // a step is decided during the one before
			if quick.last, slow.last = next, next; i >= 100 {
				mean += running.Factor / 300
			}
		}
		if busy := slow.need / mean; busy < 0.7 || busy > 0.97 {
			t.Errorf("a machine that needs a factor of %g got %.1f", slow.need, mean)
		}
	}
}

func TestOneMachineSetsTheFloorAndCallsAPauseButAllMustBeDone(t *testing.T) {
	start := time.Unix(100, 0)
	clock := &tempo{wish: 1, floor: 8, lag: IdleLag, last: step{Until: start}}
	clock.observe(0, true)
	s := clock.next([]pulse{{Done: true}, {Wish: clock.wish}})
	if s != (step{Until: start.Add(stepSpan), Length: 8 * stepSpan, Factor: 8}) {
		t.Errorf("with a floor: %+v", s)
	}
	s = clock.next([]pulse{{Done: true}, {HeapFull: true, Done: true}})
	if s != (step{Until: start, Collect: true, AllDone: true}) {
		t.Errorf("with a full heap: %+v", s)
	}
}
