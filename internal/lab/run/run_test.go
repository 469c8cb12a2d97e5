package run

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/murmur-search/murmur/internal/lab/check"
	"github.com/murmur-search/murmur/internal/lab/history"
	"github.com/murmur-search/murmur/internal/lab/plan"
	"github.com/murmur-search/murmur/internal/lab/report"
	"github.com/murmur-search/murmur/internal/lab/scenario"
)

// runVirtually does a run that lasts no longer than limit, and returns its record and history.
func runVirtually(t *testing.T, s scenario.Settings, limit time.Duration) (record *history.Record, raw []byte, runErr error) {
	t.Helper()
	if err := s.Check(); err != nil {
		t.Fatal(err)
	}
	var file bytes.Buffer
	synctest.Test(t, func(*testing.T) {
		ctx, cancel := context.WithTimeout(context.Background(), limit)
		defer cancel()
		runErr = Run(ctx, Config{Settings: s, History: &file, Adversary: adversaryOf(s)})
	})
	record, err := history.Read(bytes.NewReader(file.Bytes()))
	if err != nil {
		t.Fatal(errors.Join(runErr, err))
	}
	return record, file.Bytes(), runErr
}

// mustPass fails with the report, and keeps the history, unless the run keeps every promise.
func mustPass(t *testing.T, s scenario.Settings) *history.Record {
	t.Helper()
	record, raw, err := runVirtually(t, s, 24*time.Hour)
	if r := report.New(record); err != nil || !r.Passed(false) {
		var text strings.Builder
		_ = r.WriteText(&text)
		kept, keepErr := os.CreateTemp("", fmt.Sprintf("murmur-%s-%d-*.history", s.Name, s.Seed))
		if keepErr != nil {
			t.Fatal(keepErr)
		}
		defer kept.Close()
		_, keepErr = kept.Write(raw)
		t.Fatalf("seed %d failed, and its history is %s: %v\n%s", s.Seed, kept.Name(), errors.Join(err, keepErr), &text)
	}
	return record
}

func small(t *testing.T, name string, assignments ...string) scenario.Settings {
	t.Helper()
	s, err := scenario.Load(name)
	// The tests' limits were set for the harsher workload, with a new device for each post, and free keys.
	usual := []string{"mode=virtual", "peers=20", "for=30s", "audit-searches=20", "own-devices=off", "key-time=0s"}
	usual = append(usual, "all-requests=off")
	for _, assignment := range append(usual, assignments...) {
		err = errors.Join(err, s.Assign(assignment))
	}
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func TestASampleOfFaultSchedules(t *testing.T) {
	for seed := uint64(1); seed <= 4; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			if record := mustPass(t, plan.Schedule(seed)); len(record.Faults) == 0 {
				t.Error("no fault struck")
			}
		})
	}
}

func TestASmallStormIsFullyRecorded(t *testing.T) {
	t.Parallel()
	r := mustPass(t, small(t, "storm", "peers=40", "data=10", "load=5", "churn=2000%"))
	for what, n := range map[string]int{
		"past posts": r.Past.Posts, "past profiles": r.Past.Profiles, "publishes": len(r.Publishes),
		"searches": len(r.Searches), "lookups": len(r.Lookups), "events": len(r.Events), "joiners": len(r.Members) - 40,
		"uploads": len(r.Uploads), "stores": len(r.Stores), "copies": len(r.Copies), "losses": len(r.Losses),
	} {
		if n <= 0 {
			t.Errorf("no %s were recorded", what)
		}
	}
}

func TestASmallStormKeepsItsEditsFollowsAndForms(t *testing.T) {
	t.Parallel()
	r := mustPass(t, small(t, "storm", "peers=40", "data=10", "load=10", "for=45s", "all-requests=on"))
	if n := check.Run(r).Changes; min(n.Edits, n.Follows, n.Unfollows, n.Lists) == 0 {
		t.Errorf("too little was checked: %+v", n)
	}
	// The checker must object to the real peers' answers if the record says otherwise.
	for kind, spoil := range map[check.Kind]func(*history.Record){
		check.Forged:      func(r *history.Record) { r.Edits = nil },
		check.NotMatching: func(r *history.Record) { r.Follows = nil },
		check.UnfollowLost: func(r *history.Record) {
			const later = 20 * time.Second
			for _, f := range r.Follows {
				f.Followed, f.Due, f.Start, f.End = false, f.Due+later, f.Start+later, f.End+later
				r.Follows = append(slices.Clip(r.Follows), f)
			}
		},
	} {
		spoiled := *r
		if spoil(&spoiled); check.Run(&spoiled).Counts[kind] == 0 {
			t.Errorf("no %q in a spoiled record", kind)
		}
	}
}

func TestAnInterruptedRunLeavesASoundHistory(t *testing.T) {
	t.Parallel()
	record, _, err := runVirtually(t, small(t, "faults", "data=5", "load=5", "fault-gap=2s"), 25*time.Second)
	if r := report.New(record); !errors.Is(err, ErrInterrupted) || len(record.Lost) > 0 || !r.Passed(false) {
		t.Errorf("error %v, lost %v: %s", err, record.Lost, r.Summary())
	}
}

func TestAnInterruptedRunTimesItsSlowPosts(t *testing.T) {
	t.Parallel()
	storm := small(t, "storm", "data=5", "load=20", "stalls=20%", "warmup=10s", "for=5m")
	record, _, _ := runVirtually(t, storm, time.Minute)
	late := func(p history.Poll) bool { return p.Own == history.Awake && p.Receipt.State == history.Saved }
	if !slices.ContainsFunc(record.Polls, late) {
		t.Fatal("no post was saved after its first reply")
	}
	if waits := report.New(record).SaveWaits(); waits.P95 <= 2100 {
		t.Errorf("the slow posts are left out: %+v", waits.P95)
	}
}

func TestThreeOldDisksCostAFlagAndNoSilentGap(t *testing.T) {
	t.Parallel()
	r := mustPass(t, small(t, "faults", "peers=16", "data=10", "load=40", "for=1m", "faults=disk-old-three", "beyond=on", "fault-gap=1m"))
	if !slices.ContainsFunc(r.Searches, func(s history.Search) bool { return s.Audit && s.Answer.Partial }) {
		t.Error("no range was left in doubt")
	}
}
