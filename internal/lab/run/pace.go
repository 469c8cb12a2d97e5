package run

import (
	"context"
	"math"
	"os"
	"runtime"
	"sync"
	"time"

	"github.com/murmur-search/murmur/internal/lab/scenario"
	"github.com/murmur-search/murmur/internal/lab/slowclock"
	"github.com/murmur-search/murmur/internal/lab/workload"
	"github.com/murmur-search/murmur/internal/quorum"
)

const (
	// busyShare is how much of the cores a slowed run aims to use.
	busyShare = 0.6
	// paceMargin is how long before the traffic the clock already runs at the traffic's factor.
	paceMargin = 3 * time.Second
	// wakingTime is what several machines allow for all sleepers waking at once.
	wakingTime = 20 * time.Second
	// maxBraking bounds how much slower than during the traffic a hurried clock may have to go.
	maxBraking = 3
	// hurriedLateness is the mean lateness of packets at which a hurried clock slows down again.
	hurriedLateness = 3 * time.Millisecond
)

// SlowFactor estimates how many times the clock must be slowed for a run to fit on so many cores.
func SlowFactor(s *scenario.Settings, cores int) float64 {
	upkeep, traffic := coresNeeded(s)
	return math.Ceil((upkeep + traffic) / busyShare / float64(cores))
}

// coresNeeded estimates a run's cost in real time, from the storm's in seconds of a server's core.
func coresNeeded(s *scenario.Settings) (upkeep, traffic float64) {
	const peer, search, post = 0.004, 0.015, 0.25
	searches, posts := workload.SearchesPerSecond*s.Load*float64(s.Peers), workload.PostsPerSecond*s.Load*float64(s.Peers)
	if s.Event == scenario.AbsoluteEvent {
		event := workload.AbsoluteEvent(0, s.For)
		searches, posts = searches+event.SearchRate, posts+event.PostRate
	}
	return peer * float64(s.Peers), search*searches + post*posts
}

// Timetable is the course of the clock in a run on several machines, from the start of their peers to their end.
// It follows from the settings alone, so the machines keep in step without a word.
func Timetable(s *scenario.Settings, slow float64) (beforeTraffic, fromTraffic []slowclock.Stage) {
	upkeep, traffic := coresNeeded(s)
	quiet := max(1, slow*upkeep/(upkeep+traffic))
	light, leadIn, waking := (quiet+slow)/2, min(s.Warmup, s.LeadIn+paceMargin), min(wakingTime, s.Settle)
	last := min(paceMargin, waking) // the last searches are still timed
	return []slowclock.Stage{{For: bootTime, Factor: slow}, {For: s.Idle + s.Warmup - leadIn, Factor: quiet}, {For: leadIn, Factor: slow}},
		[]slowclock.Stage{{For: s.For + last, Factor: slow}, {For: waking - last, Factor: light}, {For: s.Settle - waking, Factor: quiet}, {For: auditWindow, Factor: light}}
}

// followTimetable slows the clock of one of several machines, and moves the epoch from real time onto that clock.
func (r *runner) followTimetable() {
	before, after := Timetable(&r.Settings, r.Slow)
	start := r.Epoch.Add(-slowclock.Length(before))
	r.Epoch = start.Add(bootTime + r.Settings.Idle + r.Settings.Warmup)
	slowclock.Follow(start, append(before, after...))
}

// hurry paces a run on one machine while nothing is timed: its clock goes as fast as the cores allow.
// Once stopped, it has the factor of the traffic.
func (r *runner) hurry() (stop func()) {
	if r.Slow <= 1 || len(r.Hosts) > 0 {
		return func() {}
	}
	ctx, cancel := context.WithCancel(r.ctx)
	var pacing sync.WaitGroup
	pacing.Go(func() {
		defer slowclock.Set(r.Slow)
		factor, at, used, late := r.Slow, slowclock.Real(), processCPU(os.Getpid()), r.fleet.Net.Lateness()
		for slowclock.Set(factor); quorum.Sleep(ctx, time.Duration(float64(time.Second)/factor)); slowclock.Set(factor) {
			wasAt, wasUsed, wasLate := at, used, late
			at, used, late = slowclock.Real(), processCPU(os.Getpid()), r.fleet.Net.Lateness()
			busy := float64(used-wasUsed) / float64(at.Sub(wasAt)) / float64(runtime.GOMAXPROCS(0))
			factor = min(maxBraking*r.Slow, nextFactor(factor, busy, late.Since(wasLate).Mean()))
		}
	})
	return func() {
		cancel()
		pacing.Wait()
	}
}

// nextFactor speeds a clock up gently while cores are idle, and slows it at once when packets are late.
func nextFactor(factor, busy float64, late time.Duration) float64 {
	if late > hurriedLateness {
		return 2 * factor
	}
	return max(1, factor*max(0.8, busy/busyShare))
}
