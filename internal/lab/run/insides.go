package run

import (
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/lab/fleet"
	"github.com/murmur-search/murmur/internal/lab/history"
	"github.com/murmur-search/murmur/internal/lab/preload"
	"github.com/murmur-search/murmur/internal/lab/scenario"
	"github.com/murmur-search/murmur/internal/node"
)

// watchInsides prepares the samples that explain a run. Each machine looks only into its own peers.
func (r *runner) watchInsides(net *preload.Network) {
	if r.Settings.Mode == scenario.Process {
		return
	}
	r.ring = net.Places()
	events := r.load.Events()
	if hot := slices.IndexFunc(events, func(e history.Event) bool { return e.Read }); hot >= 0 {
		r.fleet.WatchLevels(levelsAround(net.From(shard.Word(events[hot].Tag).Shard.Position())))
		r.hot = events[hot]
	}
}

// levelsAround takes the members in the order of the ring, from a home on.
func levelsAround(members []int) map[int]int {
	levels := map[int]int{}
	for i, peer := range members {
		if level, _ := slices.BinarySearch(history.LevelEnds[:], len(members)-i); i < history.Holders {
			levels[peer] = 0
		} else if level < len(history.LevelEnds) {
			levels[peer] = level
		}
	}
	return levels
}

func (s *sampler) recordLevels(at time.Duration) {
	var levels [len(history.LevelEnds)]history.Level
	for i, p := range s.fleet.Peers {
		if level, ok := s.fleet.LevelOf(p.Index); ok && p.Usable() {
			l, sent := &levels[level], s.readings[i].upload.Total()
			l.Peers, l.Bytes, l.MostBytes = l.Peers+1, l.Bytes+sent, max(l.MostBytes, sent)
		}
	}
	for level, l := range levels {
		l.At, l.Level, l.Calls = at, level, s.fleet.TakeCalls(level)
		if at > s.hot.From && at <= s.hot.To && l.Peers+len(l.Calls) > 0 {
			s.rec.Add(l)
		}
	}
}

// recordDuties records only what has changed.
func (s *sampler) recordDuties(at time.Duration) {
	if len(s.ring) == 0 || at < 0 {
		return
	}
	for i, p := range s.fleet.Peers {
		last := &s.duties[i]
		duty := history.Duty{At: last.At, Peer: p.Index, Range: last.Range}
		if last.State == "" {
			place, placed := p.Place()
			if !placed {
				continue
			}
			duty.Range = s.rangeUpTo(place)
		}
		if s.readDuty(&duty, p, &s.readings[i]); duty != *last {
			duty.At = at
			*last = duty
			s.rec.Add(duty)
		}
		if at%excusesEvery == 0 && absence(p, nodeOf(s.readings[i].session) != nil) == "" {
			s.recordExcuses(at, *last, nodeOf(s.readings[i].session))
		}
	}
}

// excusesEvery is less than the shortest outage that a report lists.
const excusesEvery = 10 * time.Second

func (s *sampler) recordExcuses(at time.Duration, duty history.Duty, n *node.Node) {
	for back := range min(history.DutyRanges, len(s.ring)) {
		if of := (duty.Range + len(s.ring) - back) % len(s.ring); duty.Writes>>back&1 == 0 {
			if text := n.Excuse(ring.Position(s.ring[of])); text != "" {
				s.rec.Add(history.Excuse{At: at, Peer: duty.Peer, Range: of, Text: text})
			}
		}
	}
}

// rangeUpTo is the last range that ends at or before a place from 0 to 1.
func (r *runner) rangeUpTo(place float64) int {
	after, _ := slices.BinarySearchFunc(r.ring, place, func(end uint64, place float64) int {
		if float64(end)/(1<<64) <= place {
			return -1
		}
		return 1
	})
	return (after + len(r.ring) - 1) % len(r.ring)
}

func (s *sampler) readDuty(duty *history.Duty, p *fleet.Peer, seen *reading) {
	n := nodeOf(seen.session)
	if duty.State = absence(p, n != nil); duty.State != "" {
		return
	}
	duty.State = string(seen.status.Role)
	for _, problem := range seen.status.Problems {
		duty.State += " " + problem.Code
	}
	set := func(mask *uint16, bit int, on bool) {
		if on {
			*mask |= 1 << bit
		}
	}
	for back := range min(history.DutyRanges, len(s.ring)) {
		reads, flags, writes := n.Duty(ring.Position(s.ring[(duty.Range+len(s.ring)-back)%len(s.ring)]))
		set(&duty.Reads, back, reads)
		set(&duty.Flags, back, flags)
		set(&duty.Writes, back, writes)
	}
}

// absence is empty for a peer that is there.
func absence(p *fleet.Peer, runs bool) string {
	switch {
	case p.Gone():
		return "gone"
	case !runs:
		return "down"
	case p.Asleep():
		return "asleep"
	case !p.Awake():
		return "stalled"
	}
	return ""
}
