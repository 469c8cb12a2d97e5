package run

import (
	"testing"
	"time"
)

func TestPeerProcessesCountTowardsHowBusyAMachineIs(t *testing.T) {
	const lasting, killed, ending, started = 1, 2, 3, 4
	before := effort{cpu: 5, processes: map[int]time.Duration{lasting: 50, killed: 70, ending: 90}}
	now := effort{cpu: 6, processes: map[int]time.Duration{lasting: 60, ending: 0, started: 100}}
	if used := now.cpuSince(before); used != 111 {
		t.Errorf("the lab and its peers used %d", used)
	}
}
