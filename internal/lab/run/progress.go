package run

import (
	"cmp"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/murmur-search/murmur/internal/lab/history"
	"github.com/murmur-search/murmur/internal/lab/simnet"
)

// Progress says how far a run has got. It may be read from outside the run's bubble.
type Progress struct {
	// It has no lock, since a wait for one that is held outside would change the order within a bubble.
	stage atomic.Pointer[stage]

	strain atomic.Pointer[history.Strain] // of the last second

	done, beats                       atomic.Int64
	searches, partial, writes, faults atomic.Int64
}

type stage struct {
	name  string
	steps int64
}

func (p *Progress) enter(name string, steps int64) {
	p.stage.Store(&stage{name, steps})
	p.done.Store(0)
}

func (p *Progress) advance(steps int64) {
	p.done.Add(steps)
	p.beat()
}

func (p *Progress) beat() { p.beats.Add(1) }

// Beats grows for as long as the run moves. If it stands still, virtual time is stuck.
// Searches count too, since a large network can take minutes from one beat to the next.
func (p *Progress) Beats() int64 { return p.beats.Load() + p.searches.Load() }

// String describes the run in one short line.
func (p *Progress) String() string {
	s := cmp.Or(p.stage.Load(), &stage{})
	line := s.name
	if s.steps > 0 {
		line += fmt.Sprintf(" %d%%", min(100, p.done.Load()*100/s.steps))
	}
	if p.searches.Load() > 0 {
		line += fmt.Sprintf(": %d searches (%d partial), %d writes, %d faults",
			p.searches.Load(), p.partial.Load(), p.writes.Load(), p.faults.Load())
	}
	if last := p.strain.Load(); last != nil {
		late := last.Waited / time.Duration(max(1, last.Packets))
		line += fmt.Sprintf("; slowed %.1f, %.0f%% busy, %.1f GB, packets wait %.1f ms", last.Real.Seconds(),
			100*last.CPU.Seconds()/last.Real.Seconds()/float64(last.Cores), float64(last.LiveBytes)/1e9, 1000*late.Seconds())
		if late >= simnet.VeryLate {
			line += ": STARVED"
		}
	}
	return line
}
