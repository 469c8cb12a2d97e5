package jury

import "time"

const (
	// grievanceLasts outlasts the longest pause between a writer's tries.
	grievanceLasts = 30 * time.Second
	// patience is how long a replica may hold up writes before its neighbours are troubled. Most overloads are shorter.
	patience = 5 * time.Second
)

// Grievance is a writer's memory of a replica that has held up its writes. What the replica
// serves meanwhile does not end it, since it may ignore just one word or author.
type Grievance struct{ first, last time.Time }

// With notes a round that has ended without a quorum, and without the replica's answer.
func (g Grievance) With(now time.Time) Grievance {
	if now.Sub(g.last) > grievanceLasts {
		g.first = now
	}
	g.last = now
	return g
}

// Ripe reports whether requests are to go through the replica's neighbours too.
func (g Grievance) Ripe(now time.Time) bool {
	return now.Sub(g.last) <= grievanceLasts && g.last.Sub(g.first) >= patience
}
