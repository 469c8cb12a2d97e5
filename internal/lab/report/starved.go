package report

import (
	"fmt"

	"github.com/murmur-search/murmur/internal/lab/history"
)

// A search waits for about four packets in turn. Within these limits on their lateness, the machine adds
// less than a tenth to its median and its p99.
const (
	maxMeanLateness Number = 4 // ms
	maxVeryLate     Number = 0.01
)

// starvation says how the machines failed to keep up with the traffic. It is empty if they did keep up.
func starvation(gauges []Gauge) string {
	var mean, very Number
	for _, g := range gauges {
		switch g.Name {
		case history.PacketLateness:
			mean = g.Mean
		case history.VeryLatePackets:
			very = g.Mean
		}
	}
	if mean <= maxMeanLateness && very <= maxVeryLate {
		return ""
	}
	return fmt.Sprintf("packets waited %s for the machine on average, and %s of them 20 ms or more", millis.format(mean), share.format(very))
}
