package history

import (
	"slices"
	"time"
)

const lookup = "lookup"

// Path sums up the calls of one search.
type Path struct {
	// Trips is the longest chain of answered calls of which each began after the answer to the last.
	Trips, Lookups int
	// Rounds is the longest chain of positions of which each was first looked up after an answer about the last.
	Rounds int
	// Bytes is what its peer and those that it called sent each other for it. Only sampled runs count them.
	Bytes int64
	// Relays says that some were asked, and Busy that a peer refused.
	Relays, Busy bool
	// Stricken says that a blackout may have left one of its ranges under three working replicas.
	Stricken bool
	Timeline Timeline
}

// PathOf takes the calls in the order in which they began, and how long the search took.
func PathOf(calls []Call, took time.Duration) (p Path) {
	chains := make([]int, len(calls))
	for i, c := range calls {
		if c.Method == lookup {
			p.Lookups++
		}
		p.Relays, p.Busy = p.Relays || c.Method == "relay", p.Busy || c.Busy
		for j, before := range calls[:i] {
			if before.Answered > 0 && before.Answered <= c.From {
				chains[i] = max(chains[i], chains[j])
			}
		}
		if c.Answered > 0 {
			chains[i]++
		}
	}
	p.Trips, p.Rounds = slices.Max(append(chains, 0)), roundsOf(calls)
	p.Timeline = timelineOf(calls, took)
	return p
}

func roundsOf(calls []Call) (most int) {
	rounds := map[uint64]int{}
	for i, c := range calls {
		if c.Method != lookup || rounds[c.Sought] > 0 {
			continue
		}
		round := 1
		for _, before := range calls[:i] {
			if before.Method == lookup && before.Answered > 0 && before.Answered <= c.From {
				round = max(round, rounds[before.Sought]+1)
			}
		}
		rounds[c.Sought], most = round, max(most, round)
	}
	return most
}
