package report

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/lab/check"
	"github.com/murmur-search/murmur/internal/lab/history"
)

const (
	// stuckFor is longer than any stall.
	stuckFor = 11 * time.Second
	// The table has the sets that were stuck longest, and the homes of the terms that held most posts up.
	listedSets, listedHomes, listedChanges = 100, 10, 14
)

// outage is a span in which fewer than a quorum of a range's replicas acknowledged writes.
type outage struct {
	of       int
	from, to time.Duration // Never if it lasted to the end
}

// findOutages takes the duties in order of time, up to the run's end, and returns the longest first.
func findOutages(duties []history.Duty, ranges int, end time.Duration) (found []outage) {
	writers, since, last := make([]int, ranges), make([]time.Duration, ranges), map[int]history.Duty{}
	var changed []int
	count := func(d history.Duty, by int) {
		for back := range min(history.DutyRanges, ranges) {
			if of := (d.Range + ranges - back) % ranges; d.Writes>>back&1 == 1 {
				writers[of], changed = writers[of]+by, append(changed, of)
			}
		}
	}
	finish := func(of int, at time.Duration) {
		if since[of] != check.Never && min(at, end)-since[of] >= stuckFor {
			found = append(found, outage{of, since[of], at})
		}
		since[of] = check.Never
	}
	for i, d := range duties {
		count(last[d.Peer], -1)
		count(d, 1)
		if last[d.Peer] = d; i+1 < len(duties) && duties[i+1].At == d.At {
			continue
		}
		for _, of := range changed {
			if writers[of] >= ring.Quorum {
				finish(of, d.At)
			} else {
				since[of] = min(since[of], d.At)
			}
		}
		changed = changed[:0]
	}
	for of := range ranges {
		finish(of, check.Never)
	}
	slices.SortStableFunc(found, func(a, b outage) int { return cmp.Compare(b.to-b.from, a.to-a.from) })
	return found
}

// setLister describes ranges by what their members did.
type setLister struct {
	table
	ranges  int
	byRange map[int][]history.Duty
	excuses map[int][]history.Excuse // by peer
	hostile map[int]string
}

// newSetLister also returns the run's duties, in order of time.
func (r *Report) newSetLister() (setLister, []history.Duty) {
	duties := slices.SortedStableFunc(slices.Values(r.record.Duties), func(a, b history.Duty) int {
		return cmp.Or(cmp.Compare(a.At, b.At), a.Peer-b.Peer)
	})
	l := setLister{ranges: len(r.record.Ring), hostile: map[int]string{}}
	l.byRange = groupBy(duties, func(d history.Duty) int { return d.Range })
	l.excuses = groupBy(r.record.Excuses, func(e history.Excuse) int { return e.Peer })
	for _, m := range r.record.Members {
		l.hostile[m.Peer] = m.Hostile
	}
	return l, duties
}

func (r *Report) stuckTable(slow []check.Save) table {
	l, duties := r.newSetLister()
	if l.ranges == 0 || len(duties) == 0 {
		return table{}
	}
	end := duties[len(duties)-1].At
	for _, g := range r.record.Gauges {
		end = max(end, g.At)
	}
	outages := findOutages(duties, l.ranges, end)
	l.Head = []string{fmt.Sprintf("Stuck sets: %d times, one of %d ranges had no quorum for writes for over 10 s. "+
		"From each second on, a member (r)eads, (f)lags and (w)rites.", len(outages), l.ranges)}
	for _, o := range outages[:min(listedSets, len(outages))] {
		until := "the end"
		if o.to != check.Never {
			until = o.to.String()
		}
		l.list(o, fmt.Sprintf("range %d, from %v to %s", o.of, o.from, until))
	}
	held := byTerm(slices.DeleteFunc(slices.Clone(slow), func(s check.Save) bool { return s.Wait <= stuckPost }))
	terms := slices.SortedFunc(maps.Keys(held), func(a, b string) int {
		return cmp.Or(len(held[b])-len(held[a]), cmp.Compare(a, b))
	})
	for _, term := range terms[:min(listedHomes, len(terms))] {
		o := outage{of: r.rangeOf(shard.Word(term).Shard), to: check.Never}
		l.list(o, fmt.Sprintf("range %d, the home of %.24q, for which %d posts took over 10 s", o.of, term, len(held[term])))
	}
	return l.table
}

func (r *Report) rangeOf(s shard.Shard) int {
	of, _ := slices.BinarySearch(r.record.Ring, uint64(s.Position()))
	return of % len(r.record.Ring)
}

// list adds the range's members in the order of the ring. One that has slept from the start has no row.
func (l *setLister) list(o outage, title string) {
	l.add(false, title)
	for back := range min(history.Holders, l.ranges) {
		peers := groupBy(l.byRange[(o.of+back)%l.ranges], func(d history.Duty) int { return d.Peer })
		for _, peer := range slices.Sorted(maps.Keys(peers)) {
			if story := tell(peers[peer], back, o); story != "" {
				l.add(false, fmt.Sprintf("  %s: %s", l.name(peer), story))
			}
			if e := lastExcuse(l.excuses[peer], o); e.Text != "" {
				l.add(false, fmt.Sprintf("    at %.0f, %s", e.At.Seconds(), e.Text))
			}
		}
	}
}

// lastExcuse is the zero value if a peer gave none during an outage.
func lastExcuse(excuses []history.Excuse, o outage) (last history.Excuse) {
	for _, e := range excuses {
		if e.Range == o.of && e.At >= max(o.from, last.At) && e.At <= o.to {
			last = e
		}
	}
	return last
}

// tell gives what one peer did for a range during an outage.
func tell(duties []history.Duty, back int, o outage) string {
	var changes []string
	last := ""
	for i, d := range duties {
		if d.At > o.to || i+1 < len(duties) && duties[i+1].At < o.from {
			continue
		}
		state := d.State + " "
		for letter, mask := range []uint16{d.Reads, d.Flags, d.Writes} {
			if mask>>back&1 == 1 {
				state += string("rfw"[letter])
			}
		}
		if state != last {
			changes, last = append(changes, fmt.Sprintf("%.0f %s", d.At.Seconds(), strings.TrimSpace(state))), state
		}
	}
	if len(changes) > listedChanges {
		changes = append(changes[:listedChanges], "...")
	}
	return strings.Join(changes, ", ")
}
