package main

import (
	"cmp"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/murmur-search/murmur/internal/lab/history"
)

// writeFaults lists what was done to the network, in order, and who the peers
// were: the first thing to read when a run fails.
func writeFaults(path string, record *history.Record) error {
	var b strings.Builder
	faults := slices.SortedStableFunc(slices.Values(record.Faults), func(a, b history.Fault) int { return cmp.Compare(a.At, b.At) })
	for _, f := range faults {
		until := ""
		if f.Until > f.At {
			until = fmt.Sprintf("to %.3fs", f.Until.Seconds())
		}
		fmt.Fprintf(&b, "%9.3fs %-12s %-18s %v %s\n", f.At.Seconds(), until, f.Kind, f.Peers, f.Detail)
	}
	fmt.Fprintf(&b, "\nTimes count from %s.\n\n", record.Run.Epoch.UTC().Format("2006-01-02 15:04:05.000 MST"))
	members := slices.SortedStableFunc(slices.Values(record.Members), func(a, b history.Member) int { return cmp.Compare(a.Peer, b.Peer) })
	for _, m := range members {
		fmt.Fprintf(&b, "peer %d, generation %d: %s %s\n", m.Peer, m.Generation, m.ID, m.Hostile)
	}
	return os.WriteFile(path, []byte(b.String()), 0o644)
}
