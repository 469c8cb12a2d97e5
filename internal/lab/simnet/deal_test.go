package simnet

import (
	"math"
	"testing"
)

func TestASlowMachineGetsFewerHostsAndAFastOneNoMoreThanItsMemoryHolds(t *testing.T) {
	deal := DealBySpeed([]float64{1, 2, 2, 100})
	for machine, want := range []float64{0.14, 0.28, 0.28, 0.3} {
		if got := deal.Share(machine); math.Abs(got-want) > 0.005 || deal.MachineOf(machine) != machine {
			t.Errorf("machine %d has %g, want %g and one of the first hosts", machine, got, want)
		}
	}
}
