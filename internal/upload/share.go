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
	Guiding                // lookups for writers, which other contacts can answer too
	Storing                // admissions, acknowledgements, and passing on to fellows what was acknowledged
	Vital                  // repair that a lease or a quorum waits for
	Needed                 // repair that brings a range back to five copies
	Spare                  // copies that no set waits for
	Signals                // refusals, word of progress, and answers to strangers
	NumShares = iota
)

// terms are what a share is promised. Those that are short divide the budget by their weights.
var terms = [NumShares]struct {
	weight float64
	// burst is what it can send at once whatever the others have done, as time at the budget's rate.
	burst time.Duration
	// overdraft is how far its answers may run into debt, because a lease or work already done depends on them.
	overdraft time.Duration
}{
	Upkeep:   {15, 100 * ms, 200 * ms},
	Asking:   {15, 200 * ms, 0},
	Pages:    {20, 300 * ms, 0},
	Crowds:   {7, 100 * ms, 0},
	Relaying: {7, 120 * ms, 300 * ms},
	Posting:  {8, 100 * ms, 0},
	Guiding:  {6, 70 * ms, 0},
	Storing:  {10, 100 * ms, 300 * ms},
	Vital:    {4, 20 * ms, 0},
	Needed:   {2, 10 * ms, 0},
	Spare:    {1, 10 * ms, 0},
	Signals:  {5, 20 * ms, 0},
}

const ms = time.Millisecond

// Work is an answer to be sent.
type Work struct {
	Share Share
	// Sender is who asked for it. Senders divide a share evenly.
	Sender uint64
	// Topic, if set, makes all who ask for it count as one sender, so that a crowd leaves room for other readers.
	Topic uint64
	Bytes int
}
