package upload

import "time"

// Share is a kind of traffic with its own part of the budget.
type Share uint8

// The shares.
const (
	Upkeep    Share = iota // membership and leases, both ways
	Asking                 // this peer's own searches
	Pages                  // answers to readers
	Crowds                 // relayed pages for readers, which other relays can send too
	Relaying               // answers to relays, for each of which a crowd waits
	Posting                // this peer's own writes
	Guiding                // lookups and admissions for writers
	Storing                // acknowledgements, and passing on to fellows what was acknowledged
	Vital                  // repair that a lease or a quorum waits for
	Needed                 // repair that brings a range back to five copies
	Spare                  // copies that no set waits for
	Signals                // refusals, word of progress, and answers to strangers
	NumShares = iota
)

// terms are what a share is promised. The percentages add up to 100.
var terms = [NumShares]struct {
	percent float64
	// burst is what it can send at once whatever the others have done, as time at the budget's rate.
	burst time.Duration
	// patience is the longest that an answer may expect to wait. After that its caller has turned to others.
	patience time.Duration
}{
	Upkeep:   {18, 100 * ms, 1000 * ms},
	Asking:   {18, 250 * ms, 0},
	Pages:    {24, 200 * ms, 200 * ms},
	Crowds:   {4, 60 * ms, 100 * ms},
	Relaying: {7, 90 * ms, 400 * ms},
	Posting:  {6, 100 * ms, 0},
	Guiding:  {5, 70 * ms, 200 * ms},
	Storing:  {9, 100 * ms, 1000 * ms},
	Vital:    {4, 10 * ms, 1000 * ms},
	Needed:   {2, 5 * ms, 1000 * ms},
	Spare:    {0.5, 5 * ms, 1000 * ms},
	Signals:  {2.5, 10 * ms, 200 * ms},
}

const (
	ms = time.Millisecond
	// pooled is a further burst for whichever share comes first, and allBursts the sum of them all.
	pooled, allBursts = 700 * ms, 1700 * ms
)

// Work is something to be sent.
type Work struct {
	Share Share
	// Own work is this peer's. It waits for as long as its caller does, and is never turned away.
	Own bool
	// Sender is who asked for it. Senders divide a share evenly.
	Sender uint64
	// Topic, if set, makes all who ask for it count as one sender, so that a crowd leaves room for other readers.
	Topic uint64
	Bytes int
}
