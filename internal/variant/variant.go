// Package variant switches between designs of a search, so that one program can measure them all.
package variant

import "os"

var chosen = os.Getenv("MURMUR_VARIANT")

// The designs. With none of them set, a search is as shipped.
var (
	// EveryTerm asks every term's shard at once.
	EveryTerm = chosen == "every-term"
	// NeverForward has no contact search for the reader.
	NeverForward = chosen == "never-forward"
	// AlwaysForward has contacts search for every reader, who asks the replicas only as a hedge.
	AlwaysForward = chosen == "always-forward"
	// FixedHedges uses delays that suit the storm's median reader.
	FixedHedges = chosen == "fixed-hedges"
	// NoParity leaves every lost piece to a resend.
	NoParity = chosen == "no-parity"
	// Twice also sends every lone datagram of a search twice.
	Twice = chosen == "twice"
)
