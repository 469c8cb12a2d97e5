package simnet

const (
	// turnsAMachine makes a share exact to about 1%.
	turnsAMachine = 100
	// maxShare is the most hosts that a machine gets, as a multiple of the mean, since speed gives it no more memory.
	maxShare = 1.2
)

// Deal is the order in which machines take hosts, over and over.
type Deal []int

// EvenDeal has so many machines take hosts in turn.
func EvenDeal(machines int) Deal {
	deal := make(Deal, max(1, machines))
	for i := range deal {
		deal[i] = i
	}
	return deal
}

// DealBySpeed gives each machine hosts in proportion to its speed.
func DealBySpeed(speeds []float64) Deal {
	deal, turns := make(Deal, turnsAMachine*len(speeds)), make([]float64, len(speeds))
	for i := range deal {
		next := -1
		for m := range speeds {
			if turns[m] < maxShare*turnsAMachine && (next < 0 || turns[m]*speeds[next] < turns[next]*speeds[m]) {
				next = m
			}
		}
		deal[i] = next
		turns[next]++
	}
	return deal
}

// MachineOf says which machine has a host.
func (d Deal) MachineOf(host int) int { return d[host%len(d)] }

// Share is the part of all hosts that a machine has.
func (d Deal) Share(machine int) float64 {
	turns := 0
	for _, m := range d {
		if m == machine {
			turns++
		}
	}
	return float64(turns) / float64(len(d))
}
