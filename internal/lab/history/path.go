package history

import "slices"

// Path sums up the calls of one search.
type Path struct {
	// Trips is the longest chain of answered calls of which each began after the answer to the last.
	Trips, Lookups int
	// Relays says that some were asked, and Busy that a peer refused.
	Relays, Busy bool
}

// PathOf takes the calls in the order in which they began.
func PathOf(calls []Call) (p Path) {
	chains := make([]int, len(calls))
	for i, c := range calls {
		if c.Method == "lookup" {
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
	p.Trips = slices.Max(append(chains, 0))
	return p
}
