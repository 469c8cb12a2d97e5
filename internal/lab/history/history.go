// Package history is the record of a lab run: what clients sent and got back,
// what was done to the network, and what was measured. It is all that the
// checker and the report know about a run.
//
// Every time.Duration that names a moment counts from Run.Epoch on the lab's
// own clock, never a peer's. Keys and peer ids are lower-case hex.
package history

import "time"

// Run says what a run was.
type Run struct {
	Scenario string        `json:"scenario"`
	Seed     uint64        `json:"seed"`
	Peers    int           `json:"peers"`
	Load     float64       `json:"load"`
	Epoch    time.Time     `json:"epoch"`       // when the traffic starts; the same on every machine
	Duration time.Duration `json:"duration_ns"` // of the traffic, without the audit after it
	Mode     string        `json:"mode"`        // how the peers ran, in words
	Virtual  bool          `json:"virtual"`     // time was simulated, so computing took none
	Paced    bool          `json:"paced"`       // the clocks were slowed
	Cold     bool          `json:"cold"`
	// Part names the sample of a full-size network's searches that the run has, if it has one.
	Part string `json:"part,omitempty"`

	// Rate and Period are the network's limit for each identity.
	Rate   int           `json:"rate"`
	Period time.Duration `json:"period_ns"`

	DelaysDoubled bool `json:"delays_doubled"`
	// Naps is set if peers stall or sleep, which widens repair's allowance.
	Naps bool `json:"naps"`
	// BeyondPromise is set if three or more replicas of a shard may have been
	// lost for good. The audit then accepts a gap that is flagged partial.
	BeyondPromise bool `json:"beyond_promise"`
	// NeedsRanges and NeedsLanes are set if the run is a test of that kind of hand-over.
	NeedsRanges bool `json:"needs_ranges"`
	NeedsLanes  bool `json:"needs_lanes"`

	// Machine is the writer's place among Machines. Zero Machines means one.
	Machine  int `json:"-"`
	Machines int `json:"machines"`
}

// Member ties the lab's number for a peer to its id. A peer that starts on an
// empty or an older DIR is a new generation, and so a new client.
type Member struct {
	Peer, Generation int
	ID               string
	ClientOnly       bool          // it is behind NAT
	Delay            time.Duration // of its access link, one way
	Thin             bool          // its link uploads 128 kbit/s
	SlowTrip         time.Duration // the round trip that its link has during a SlowLink fault
	Hostile          string        // its kind of misbehaviour; empty if honest
}

// Fault is something done to the network.
type Fault struct {
	At, Until time.Duration // Until is zero for a fault with no set end
	Kind      string
	Peers     []int
	Detail    string
}

// The kinds of Fault that targets depend on.
const (
	Nap      = "nap"
	Stall    = "stall"
	SlowLink = "slow link"
)

// Event is a span in which a hashtag is hot.
type Event struct {
	Tag      string // with its #
	From, To time.Duration
	Doubled  time.Duration // when its rates doubled; zero if they never did
	// Read and Written say whether it is searched for and posted to.
	Read, Written bool
}

// Phase names a span that a target needs to tell from the rest of the run.
type Phase struct {
	Name     PhaseName
	From, To time.Duration
}

// PhaseName is the meaning of a Phase.
type PhaseName string

// The phases that targets are measured in.
const (
	Idle     PhaseName = "idle"     // no client traffic: upkeep is measured
	Steady   PhaseName = "steady"   // traffic without churn, to compare Churn with
	Churn    PhaseName = "churn"    // the same traffic while peers leave
	Blackout PhaseName = "blackout" // many peers are away that vanished at once
	Whole    PhaseName = "whole"    // after a fault, no cut is left and every peer that will return has
)

// Record is a whole history in memory. Equal results share one *Post or *Profile.
type Record struct {
	Run Run
	// Lost lists the machines whose history is absent or was cut short.
	Lost []int
	// Others has the Writes of the other machines, if this is the record of just one.
	Others []Record

	Members []Member
	Faults  []Fault
	Events  []Event
	Phases  []Phase

	Past      Past
	Publishes []Publish
	Polls     []Poll
	Deletes   []Delete
	Edits     []Edit
	Follows   []Follow
	Listings  []Listing
	Updates   []Update
	Searches  []Search
	Lookups   []Lookup

	Uploads   []Uploads
	Stores    []Stores
	Tables    []Tables
	Copies    []Copies
	Losses    []Loss
	Processes []Process
	Gauges    []Gauge
	Strains   []Strain
	Costs     []Costs
	Handovers []Handover
	Ring      Ring
	Duties    []Duty
	Excuses   []Excuse
	Levels    []Level
}

// Entry is anything that a Recorder takes: a Past, a Ring, or a value of one of the element
// types of Record's slices.
type Entry interface{ addTo(*Record) }

// Add appends entries to the record.
func (r *Record) Add(entries ...Entry) {
	for _, e := range entries {
		e.addTo(r)
	}
}

func (e Member) addTo(r *Record)   { r.Members = append(r.Members, e) }
func (e Fault) addTo(r *Record)    { r.Faults = append(r.Faults, e) }
func (e Event) addTo(r *Record)    { r.Events = append(r.Events, e) }
func (e Phase) addTo(r *Record)    { r.Phases = append(r.Phases, e) }
func (e Past) addTo(r *Record)     { r.Past = e }
func (e Publish) addTo(r *Record)  { r.Publishes = append(r.Publishes, e) }
func (e Poll) addTo(r *Record)     { r.Polls = append(r.Polls, e) }
func (e Delete) addTo(r *Record)   { r.Deletes = append(r.Deletes, e) }
func (e Edit) addTo(r *Record)     { r.Edits = append(r.Edits, e) }
func (e Follow) addTo(r *Record)   { r.Follows = append(r.Follows, e) }
func (e Listing) addTo(r *Record)  { r.Listings = append(r.Listings, e) }
func (e Update) addTo(r *Record)   { r.Updates = append(r.Updates, e) }
func (e Search) addTo(r *Record)   { r.Searches = append(r.Searches, e) }
func (e Lookup) addTo(r *Record)   { r.Lookups = append(r.Lookups, e) }
func (e Uploads) addTo(r *Record)  { r.Uploads = append(r.Uploads, e) }
func (e Stores) addTo(r *Record)   { r.Stores = append(r.Stores, e) }
func (e Tables) addTo(r *Record)   { r.Tables = append(r.Tables, e) }
func (e Copies) addTo(r *Record)   { r.Copies = append(r.Copies, e) }
func (e Loss) addTo(r *Record)     { r.Losses = append(r.Losses, e) }
func (e Process) addTo(r *Record)  { r.Processes = append(r.Processes, e) }
func (e Handover) addTo(r *Record) { r.Handovers = append(r.Handovers, e) }
func (e Gauge) addTo(r *Record)    { r.Gauges = append(r.Gauges, e) }
