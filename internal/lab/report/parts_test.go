package report

import (
	"strings"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/lab/history"
)

func TestAStuckPostCountsThoughItsPeerSleepsLater(t *testing.T) {
	record, due := goodRun(), 16*time.Minute
	record.Run.Duration = 20 * time.Minute
	record.Add(
		history.Phase{Name: history.Blackout, To: record.Run.Duration},
		history.Publish{Op: history.Op{Due: due, Peer: 3}, Receipt: history.Receipt{ID: "s", State: history.Pending}},
		history.Fault{Kind: history.Nap, At: due + time.Minute, Until: due + 2*time.Minute, Peers: []int{3}},
		history.Poll{Op: history.Op{Peer: 3, Own: history.Away}, Receipt: history.Receipt{ID: "s"}},
	)
	if got := missedBy(record); got != "posts saved within 30 s, from 15 min after the loss" {
		t.Errorf("missed %q", got)
	}
}

func TestASlowLinkIsHeldOnlyToItsOwnTargets(t *testing.T) {
	record := goodRun()
	record.Phases, record.Losses = nil, nil
	record.Add(history.Member{Peer: 3, SlowTrip: 700 * ms},
		history.Fault{Kind: history.SlowLink, Until: time.Minute, Peers: []int{3}})
	withhold(record, 100, true)
	for i := range 100 {
		record.Searches[i].Peer = 3
	}
	if got := missedBy(record); got != "whole answers, from a jump to a round trip of 700 ms on" {
		t.Errorf("missed %q", got)
	}
}

func missedBy(record *history.Record) string {
	var names []string
	for _, t := range only(New(record).Targets, func(t Target) bool { return !t.Met }) {
		names = append(names, t.Name)
	}
	return strings.Join(names, "; ")
}
