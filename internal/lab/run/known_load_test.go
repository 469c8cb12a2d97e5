package run

import (
	"fmt"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/lab/check"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
	"github.com/murmur-search/murmur/internal/lab/report"
)

// judge does a short run with a small audit.
func judge(t *testing.T, name string, assignments ...string) *report.Report {
	t.Helper()
	record, _, err := runVirtually(t, small(t, name, append(assignments, "audit-posts=1", "audit-searches=1")...), time.Hour)
	if err != nil {
		t.Fatal(err)
	}
	return report.New(record)
}

// Less upload stands for a larger crowd. Without the stalls and naps, under 1% are flagged.
func TestKnownBugAHotTagIsFlaggedAmongStallsAndNaps(t *testing.T) {
	knownbug.InOneOf(t, 12, func(t *testing.T) error {
		return flagsUpTo(t, 25, judge(t, "flare", "seed=3", "peers=150", "upload=300", "for=14s", "load=0.05",
			"surges=#b01 1s 14s 150 10", "stalls=5%", "sleepers=15%", "nightfall=on",
			"full-tables=off", "data=0", "warmup=10s", "settle=1s"))
	})
}

// The lab's crowd, scaled down: a search a second for each peer, and just enough posts for lanes.
func TestKnownBugACrowdWithLanesIsFlaggedAmongStallsAndNaps(t *testing.T) {
	knownbug.InOneOf(t, 10, func(t *testing.T) error {
		return flagsUpTo(t, 10, judgeSmallCrowd(t))
	})
}

// A new tag's first searches find nothing, and each then searches again, while its home is swamped.
func TestSuggestionsDoNotSwampANewTag(t *testing.T) {
	with, without := judgeSmallCrowd(t, "suggestions=on"), judgeSmallCrowd(t, "suggestions=off")
	for kind, n := range with.Broken {
		if n > 0 {
			t.Errorf("%s: %d", kind, n)
		}
	}
	flagged, usual, all := with.Answers.Partial, without.Answers.Partial, with.Answers.Timed
	cost := with.Ledger.Search.Bytes / without.Ledger.Search.Bytes
	t.Logf("%d of %d answers are flagged, against %d, and a search costs %.2f times the bytes", flagged, all, usual, cost)
	// So few flags are noisy. Suggestions for the whole crowd show better in the bytes, to which they add a quarter.
	if 100*(flagged-usual) > 4*all || 100*flagged > 10*all || cost > 1.22 {
		t.Error("suggestions cost too much")
	}
}

func judgeSmallCrowd(t *testing.T, assignments ...string) *report.Report {
	t.Helper()
	return judge(t, "crowd", append(assignments, "seed=1", "peers=60", "for=8s", "surges=#b01 1s 8s 60 45",
		"full-tables=off", "warmup=5s", "settle=1s")...)
}

// flagsUpTo is overOnePercentFlagged, and fails the test on a wrong answer or over so many percent of flags.
func flagsUpTo(t *testing.T, percent int, r *report.Report) error {
	t.Helper()
	expectOnlyLateWrites(t, r)
	if 100*r.Answers.Partial > percent*r.Answers.Timed {
		t.Errorf("%d of %d answers are flagged", r.Answers.Partial, r.Answers.Timed)
	}
	return overOnePercentFlagged(r.Answers)
}

func expectOnlyLateWrites(t *testing.T, r *report.Report) {
	t.Helper()
	for kind, n := range r.Broken {
		if kind != check.StuckWrite && n > 0 {
			t.Errorf("%s: %d", kind, n)
		}
	}
}

// Less upload stands for more load. This passes without the faults, and with them at a sixth of the load.
func TestKnownBugABacklogOutlastsItsFaultsUnderLoad(t *testing.T) {
	knownbug.InOneOf(t, 3, func(t *testing.T) error {
		r := judge(t, "faults", "seed=1", "peers=30", "upload=200", "for=150s", "load=13",
			"faults=bad-packets,kill-half,cut", "fault-gap=10s", "data=30", "burst=off", "settle=60s")
		expectOnlyLateWrites(t, r)
		stuck := r.Broken[check.StuckWrite]
		if stuck > 500 {
			t.Errorf("%d writes are stuck, which is three times as many as usual", stuck)
		}
		if stuck > 0 {
			return fmt.Errorf("%d writes are pending over a minute after the last fault", stuck)
		}
		return nil
	})
}

// Newcomers must not push the members of a range's open sets so far behind that they report no more.
func TestAFoundingFlagsNextToNoAnswers(t *testing.T) {
	t.Parallel()
	answers := judge(t, "storm", "seed=77113", "peers=150", "start=join", "for=6s", "load=3", "warmup=10s", "lead-in=0s", "settle=1s",
		"data=0", "cold=off", "stand-ins=off", "hostile=0%", "stalls=0%", "sleepers=0%", "churn=0%", "event=none").Answers
	if err := overOnePercentFlagged(answers); err != nil || answers.Timed == 0 {
		t.Errorf("of %d answers: %v", answers.Timed, err)
	}
}

func overOnePercentFlagged(answers report.Answers) error {
	if answers.Partial > answers.Timed/100 {
		return fmt.Errorf("%d of %d answers are flagged", answers.Partial, answers.Timed)
	}
	return nil
}

// Each author's shard takes a lookup and a read, and a reader's upload has no room for 300 of those in time.
func TestKnownBugAFirstSearchForManyAuthorsIsFlagged(t *testing.T) {
	knownbug.InOneOf(t, 3, func(t *testing.T) error {
		r := judge(t, "calm", "seed=1", "peers=320", "links=storm", "cold=on", "data=5", "for=3s", "load=0.5",
			"authors-alone=100%", "followed=300", "warmup=2s", "settle=1s")
		expectOnlyLateWrites(t, r)
		return overOnePercentFlagged(r.Answers)
	})
}
