package report

import (
	"strings"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/lab/check"
	"github.com/murmur-search/murmur/internal/lab/history"
)

// strained is a good run on 50 machines, of which the last has one more second.
func strained(s history.Strain) *history.Record {
	record := goodRun()
	for machine := range 49 {
		record.Add(history.Strain{At: s.At, Stage: s.Stage, Machine: machine, Packets: 100, Datagrams: 100})
	}
	s.Machine, s.Packets, s.Datagrams = 49, 100, 100
	record.Add(s)
	return record
}

func TestOneStarvedMachineInAnyStageMakesARunInvalid(t *testing.T) {
	for strain, starved := range map[history.Strain]bool{
		{Stage: history.Traffic, Waited: 100 * ms}:        false,
		{Stage: history.Traffic, Waited: 100 * 10 * ms}:   true,
		{Stage: history.Traffic, VeryLate: 5}:             true,
		{Stage: history.Traffic, Lost: 1}:                 true,
		{Stage: history.Starting, Waited: 100 * 500 * ms}: false,
		{Stage: history.WarmUp, Waited: 100 * 500 * ms}:   true,
		{Stage: history.Recovery, VeryLate: 2}:            false,
		{Stage: history.Recovery, VeryLate: 6}:            true,
		{Stage: history.Audit, Waited: 100 * 30 * ms}:     true,
	} {
		r := New(strained(strain))
		named := strings.Contains(r.Summary(), "INVALID (starved in the "+string(strain.Stage)) &&
			strings.Contains(r.Starved, "machines [49]")
		if r.Passed(false) == starved || named != starved {
			t.Errorf("%+v: %s: %s", strain, r.Summary(), r.Starved)
		}
	}
}

func TestARunNamesItsRealCutsAndStaysValid(t *testing.T) {
	r := New(strained(history.Strain{Stage: history.Traffic, Outages: 3}))
	if notes := strings.Join(r.Notes, " "); !r.Passed(false) || !strings.Contains(notes, "3 times the real network") {
		t.Errorf("%s: %s", r.Summary(), notes)
	}
}

func TestStarvationExcusesOnlyWaitsThatFollowIt(t *testing.T) {
	for at, lateIsBroken := range map[time.Duration]int{10 * time.Second: 0, 110 * time.Second: 1} {
		record := strained(history.Strain{At: at, Stage: history.Recovery, VeryLate: 50})
		record.Searches[500].End += 3 * time.Second
		record.Searches[600].Answer.Results = nil
		r := New(record)
		if r.Broken[check.SilentGap] != 1 || r.Broken[check.Late] != lateIsBroken || r.Unproven[check.Late] == lateIsBroken {
			t.Errorf("starved at %v: %s", at, r.Summary())
		}
	}
}
