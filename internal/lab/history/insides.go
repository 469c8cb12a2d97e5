package history

import "time"

// Ring is the places of the first storing peers, in order. Range i ends at the i-th.
type Ring []uint64

// DutyRanges is how many ranges a Duty covers. A peer serves five, and more when those before it sleep.
const DutyRanges = 16

// Duty is what a storing peer does from a moment until its next Duty.
type Duty struct {
	At   time.Duration
	Peer int
	// Range is the last that ends at or before the peer's place. Bit i of the three masks is for the i-th before that.
	Range                int
	Reads, Flags, Writes uint16
	// State is why it is away, or else its role and its problems.
	State string
}

// Excuse is a replica's own account of why its acknowledgements have not counted for a range for some time.
type Excuse struct {
	At          time.Duration
	Peer, Range int
	Text        string
}

// Level is how some members around a hot tag's home fared in the second up to At, as one machine saw it.
type Level struct {
	At    time.Duration
	Level int
	// So many of the machine's honest Peers are there. They sent Bytes, and the busiest MostBytes.
	Peers            int
	Bytes, MostBytes int64
	// Calls are those that the machine's honest peers made to any member there for searches.
	Calls []Calls
}

// Calls sums up those of one method. Waited is the time that the Answered ones took.
type Calls struct {
	Method               string
	Made, Answered, Busy int64
	Waited               time.Duration
}

// Holders is how many members from a home on make up level 0: its replicas, standbys and sleepers.
const Holders = 10

// LevelEnds says how many members before the home each level reaches. Relays read from the levels before their own.
var LevelEnds = [...]int{0, 6, 15, 40, 100, 250, 600, 1500, 4000, 10_000, 25_000}

func (e Ring) addTo(r *Record)   { r.Ring = e }
func (e Duty) addTo(r *Record)   { r.Duties = append(r.Duties, e) }
func (e Excuse) addTo(r *Record) { r.Excuses = append(r.Excuses, e) }
func (e Level) addTo(r *Record)  { r.Levels = append(r.Levels, e) }
