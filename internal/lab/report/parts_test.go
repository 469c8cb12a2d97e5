package report

import (
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/lab/check"
	"github.com/murmur-search/murmur/internal/lab/history"
	"github.com/murmur-search/murmur/internal/lab/workload"
)

func TestTheEstimateWeighsRungsByTheirShares(t *testing.T) {
	for slowFrom, wantP99 := range map[int]Number{100_000: 900, 300_000: 100} { // 1.4% and 0.35% of searches
		answers := []check.Outcome{{Class: check.OneWord, Wait: 100 * ms}, {Class: check.People, Wait: 100 * ms}}
		for _, s := range workload.Samples {
			out := check.Outcome{Class: check.Class(s.Name), Wait: 100 * ms}
			if s.Postings >= slowFrom {
				out.Wait = 900 * ms
			}
			answers = append(answers, slices.Repeat([]check.Outcome{out}, 50)...)
		}
		rows := measureFullSize(answers)
		if got := rows[len(rows)-1]; got.Name != estimate || got.P99 != wantP99 || math.Abs(float64(got.Weight-1)) > 1e-9 {
			t.Errorf("slow from %d postings: %+v, want a p99 of %v", slowFrom, got, wantP99)
		}
		if rows := measureFullSize(answers[:200]); rows[len(rows)-1].Name == estimate {
			t.Error("there is an estimate without the top rungs")
		}
	}
}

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
