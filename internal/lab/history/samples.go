package history

import "time"

// Uploads is what a machine's peers sent in the Span, about a second, up to At.
// It lists every running peer, also one that sent nothing.
type Uploads struct {
	At, Span time.Duration
	Peers    []Upload
}

// Upload is one peer's bytes by kind of traffic, headers included.
type Upload struct {
	Peer                                int32
	Search, Publish, Repair, Membership uint32
	// Peak is the most bytes in any 10 s that ended since the peer's last sample.
	Peak int64
	// Syncing is how long its disk was busy, if that is simulated.
	Syncing time.Duration
}

// Total is the bytes of every kind.
func (u Upload) Total() int64 {
	return int64(u.Search) + int64(u.Publish) + int64(u.Repair) + int64(u.Membership)
}

// Stores is the size of the stores of a machine's storing peers.
type Stores struct {
	At    time.Duration
	Peers []Store
}

// Store is the size of one peer's store. Bytes is zero if it is not known.
type Store struct {
	Peer            int
	Bytes, Postings int64
}

// Tables is what the routing tables of a machine's members list.
type Tables struct {
	At      time.Duration
	Members []Table
}

// Table is that of the member at Place. It covers the places after From up to To, or all if those are
// equal, and lists so many members there, whose places add up to Sum.
type Table struct {
	Place, From, To, Sum uint64
	Listed               int
}

// Copies counts the ranges of the ring by how many live, caught-up copies each
// has. Ranges[5] counts those with five or more. Machines' samples with the
// same At add up.
type Copies struct {
	At     time.Duration
	Ranges [6]int
}

// Loss is a storing peer that left for good.
type Loss struct {
	At    time.Duration
	Peer  int
	Bytes int64 // of the postings that it held
	// Took is how long its ranges were short of five copies, or, if they were
	// not Restored, for how long the lab watched them.
	Took     time.Duration
	Restored bool
}

// Handover is one that a term's home made during the run, as the disks show it after the audit.
type Handover struct {
	At      time.Duration // by when it had been made
	Term    string
	Lanes   int  // zero if the range went to one shard
	Rival   bool // it overlaps an earlier one
	Holders int  // the home's replicas that have it
	// Moved and Left count the range's records that a quorum holds, in the children and in the home.
	Moved, Left int
}

// Process is the cost of a peer that has a process to itself, over the traffic.
type Process struct {
	Peer       int
	DirtyBytes int64 // private dirty memory
	CPU, Span  time.Duration
}

// Gauge is a reading of one machine at one moment.
type Gauge struct {
	At    time.Duration
	Name  GaugeName
	Value float64
}

// GaugeName says what a Gauge reads. The report plots any name.
type GaugeName string

// The gauges that the report gives a meaning to.
const (
	SilentReplicas GaugeName = "share of replicas silent and not yet replaced" // 0 to 1
	AbsentReplicas GaugeName = "share of replicas silent, stalled ones aside"  // 0 to 1
	FirstContacts  GaugeName = "share of requests that were first contacts"    // 0 to 1, since the last reading
	HaveWidths     GaugeName = "share of awake peers with widths as the traffic starts"
	TableSize      GaugeName = "mean peers in a routing table"
	MachineLoad    GaugeName = "share of the machine's CPU in use" // 0 to 1
	Lateness       GaugeName = "lateness of the lab's timers, ms"
	PackedCPU      GaugeName = "CPU of a packed peer, ms a second"
	PackedMemory   GaugeName = "live memory of a packed peer, MB"
	PacketLateness GaugeName = "wait of a packet for the machine, ms"
)

// The gauges of clients that do only one thing. Each is read once, for the whole traffic.
const (
	IdleSilence  GaugeName = "longest silence of an idle client, s"
	QuietWatch   GaugeName = "a live search with no news, MB an hour"
	AuthorsWatch GaugeName = "a live search of 30 authors, MB an hour"
	BurstDelay   GaugeName = "p95 of the delay that a burst of posts adds to 1 Mbit/s, ms"
)
