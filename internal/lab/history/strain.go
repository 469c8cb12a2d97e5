package history

import "time"

// Stage is a part of a run.
type Stage string

// The stages.
const (
	Starting Stage = "start"
	WarmUp   Stage = "warm-up"
	Traffic  Stage = "traffic"
	Recovery Stage = "recovery"
	Audit    Stage = "audit"
)

// Stages lists them in order.
var Stages = []Stage{Starting, WarmUp, Traffic, Recovery, Audit}

// Strain is how one machine kept up with its peers in the second up to At.
type Strain struct {
	At                    time.Duration
	Stage                 Stage
	Machine, Peers, Cores int
	// Real is the real time that the second took, and Paused the part of it in which the machine collected garbage.
	Real, Paused, CPU time.Duration
	// Stolen is the processor time that a virtual machine's host kept from it.
	Stolen time.Duration
	// Its peers read so many Packets, which had Waited for the machine so long in all. VeryLate ones waited 20 ms.
	Packets, VeryLate int64
	Waited            time.Duration
	// So many real Datagrams were sent to it, and some were Lost on the way or in a full socket.
	Datagrams, Lost int64
	// Outages counts the machines that were heard again after a cut. What those had sent meanwhile is left out.
	Outages   int64
	LiveBytes uint64
}

func (e Strain) addTo(r *Record) { r.Strains = append(r.Strains, e) }
