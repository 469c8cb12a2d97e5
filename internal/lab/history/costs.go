package history

import "time"

// Costs is what one machine's peers sent while the traffic ran, and the work that it was for.
type Costs struct {
	Searches int64 // every page, probe and read of a profile
	Writes   int64 // posts, deletes and changes of profile
	PeerTime time.Duration
	Lines    []CostLine
}

// CostLine is the traffic of one method for one purpose.
type CostLine struct {
	Purpose Purpose
	Method  string
	Cost
}

// Cost includes the headers of IP and UDP, and resends.
type Cost struct{ Calls, Packets, RequestBytes, ReplyBytes int64 }

// Purpose is what a call is for. It follows from the class that its caller gives it, unless the caller is hostile.
type Purpose uint8

// The purposes of calls.
const (
	ForSearch Purpose = iota
	ForWrite
	ForRepair
	ForMembership
	ForHostile
	NumPurposes = iota
)

// Call is one that a peer made for a search. Its times count from the search's start.
type Call struct {
	Method   string
	Sought   uint64 // the position, if it is a lookup
	To       int    // the lab's number for the peer, or -1 for an address that none has
	From     time.Duration
	Answered time.Duration // zero if no reply had come when the search ended
	Ended    time.Duration // answered or given up; zero if it was still running
	Sends    int           // zero if it was still running
	Busy     bool
	// Trip is what the two access links add to a round trip, and Sending what bytes added to the last packet of the reply.
	Trip, Sending time.Duration
}

func (e Costs) addTo(r *Record) { r.Costs = append(r.Costs, e) }
