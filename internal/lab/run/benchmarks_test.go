package run

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/lab/check"
	"github.com/murmur-search/murmur/internal/lab/history"
	"github.com/murmur-search/murmur/internal/lab/report"
	"github.com/murmur-search/murmur/internal/lab/scenario"
)

func mustJudge(t *testing.T, record *history.Record, names ...string) {
	t.Helper()
	targets := report.New(record).Targets
	for _, name := range names {
		if !slices.ContainsFunc(targets, func(target report.Target) bool { return strings.Contains(target.Name, name) }) {
			t.Errorf("the target %q was not measured", name)
		}
	}
}

func TestTheLadderIsReadToItsEnds(t *testing.T) {
	t.Parallel()
	record := mustPass(t, small(t, "calm", "peers=30", "for=20s", "idle=0s", "data=2", "ladder=10000"))
	spans := map[check.Class]int{}
	for _, out := range check.Run(record).Answers {
		if strings.HasPrefix(string(out.Class), "list of") {
			if spans[out.Class] = out.Span; len(out.Search.Answer.Results) != 10 {
				t.Errorf("%q found %d posts, want 10", out.Search.Query, len(out.Search.Answer.Results))
			}
		}
	}
	if len(spans) != 3 || spans["list of 1,000"] != 1000 || spans["list of 10,000"] != 10000 {
		t.Errorf("the rungs span %v", spans)
	}
}

func TestPairsAreTimedApart(t *testing.T) {
	t.Parallel()
	s := small(t, "pairs", "for=5s", "warmup=10s", "settle=20s", "surges=common10 -5s 5s 2 4, common30 -5s 5s 8 4")
	mustJudge(t, mustPass(t, s), "pair, 30th word: p99")
}

func TestEachPartOfTheTailIsCheckedAndWeighed(t *testing.T) {
	t.Parallel()
	var searches []report.SampledSearch
	for _, part := range scenario.Parts {
		record := mustPass(t, small(t, "tail-"+part, "peers=40", "nat=0%", "hostile=0%", "stalls=0%", "sleepers=0%",
			"full-peers=2000", "full-past=100000", "long-list=500", "warmup=3s", "for=6s", "load=4", "suggestions=off",
			"extras=0%"))
		searches = append(searches, report.New(record).SampledSearches()...)
	}
	rows := report.PoolTail(searches).Rows()
	if len(rows) != 6 {
		t.Fatalf("some class is missing: %+v", rows)
	}
	for _, row := range rows {
		if row.P50 < 50 || row.P50 > 400 || row.Kilobytes < 5 || row.OneRound < 0.7 {
			t.Errorf("%+v", row)
		}
	}
}

func TestExtrasSendASamplesLoadAndDeathsAreTimedApart(t *testing.T) {
	t.Parallel()
	s := small(t, "tail-common", "peers=40", "hostile=0%", "stalls=0%", "sleepers=0%", "full-peers=2000",
		"full-past=100000", "long-list=500", "warmup=3s", "for=6s", "blackout=30%", "blackout-at=3s")
	record := mustPass(t, s)
	writers := map[int]bool{}
	for _, p := range record.Publishes {
		writers[p.Peer] = true
	}
	if len(writers) == 0 || len(writers) > 8 {
		t.Errorf("%d peers posted, and there are 8 extras", len(writers))
	}
	for _, search := range record.Searches {
		if search.Weight.Rate > 0 && writers[search.Peer] {
			t.Errorf("an extra made the timed search %q", search.Query)
		}
	}
	searches, stricken := report.New(record).SampledSearches(), 0
	for _, search := range searches {
		if !search.Dying || search.Due < 3 {
			t.Errorf("%+v is not of the time after the deaths", search)
		}
		if search.Stricken {
			stricken++
		}
	}
	if stricken == 0 || stricken == len(searches) {
		t.Errorf("%d of %d searches met a range without its majority", stricken, len(searches))
	}
}

func TestSuggestionsFollowAnEmptyAnswer(t *testing.T) {
	t.Parallel()
	cost := func(setting string) (mostLookups int, bytes report.Number) {
		s := small(t, "calm", "peers=30", "for=10s", "idle=0s", "data=2", "words=4", "load=4", "audit=off", "cold=on",
			setting)
		record := mustPass(t, s)
		for _, search := range record.Searches {
			mostLookups = max(mostLookups, search.Answer.Path.Lookups)
		}
		return mostLookups, report.New(record).Ledger.Search.Bytes
	}
	lookups, bytes := cost("suggestions=on")
	if bare, bareBytes := cost("suggestions=off"); lookups >= 2*bare || bytes < 1.5*bareBytes {
		t.Errorf("with suggestions, up to %d lookups and %.0f bytes; without, %d and %.0f", lookups, bytes, bare, bareBytes)
	}
}

func TestABlackoutIsJudgedDuringAndAfter(t *testing.T) {
	t.Parallel()
	record := mustPass(t, small(t, "blackout", "peers=30", "nat=0%", "data=2", "warmup=10s", "blackout=20%",
		"event-from=1s", "blackout-at=5s", "blackout-for=80s", "for=155s"))
	running := func(at time.Duration) int {
		return len(record.Uploads[slices.IndexFunc(record.Uploads, func(u history.Uploads) bool { return u.At == at })].Peers)
	}
	// Some of the six are asleep.
	if lost := running(4*time.Second) - running(7*time.Second); lost < 4 || lost > 6 {
		t.Errorf("%d peers vanished", lost)
	}
	mustJudge(t, record, "ranges that kept their majority", "after the return, answers flagged")
}

func TestWholeGroupsAreCutOffRestartedAndDestroyed(t *testing.T) {
	t.Parallel()
	record := mustPass(t, small(t, "machines", "peers=20", "nat=0%", "data=2", "warmup=5s", "lead-in=0s", "for=45s",
		"sleepers=0%", "hostile=0%", "churn=0%"))
	struck := map[string]int{}
	for _, f := range record.Faults {
		struck[f.Kind] += len(f.Peers)
	}
	if struck["cut-groups"] != 3 || struck["power-groups"] != 2 || struck["kill-groups"] != 2 {
		t.Errorf("the faults struck %v", struck)
	}
}

func TestPhonesAreJudgedByTheirLinks(t *testing.T) {
	t.Parallel()
	s := small(t, "phones", "peers=80", "data=2", "warmup=15s", "for=80s", "jumping-links=40%", "settle=1s")
	mustJudge(t, mustPass(t, s), "on ordinary links, one word", "first search after it opens", "round trip of 700 ms",
		"on slow links", string(history.QuietWatch), string(history.AuthorsWatch), string(history.BurstDelay))
}

// It need not look its gate up first, which saves about 65 ms at the median.
func TestAPostFromAnAuthorsOwnDeviceIsSavedSooner(t *testing.T) {
	t.Parallel()
	median := func(setting string) report.Number {
		s := small(t, "calm", "peers=30", "for=15s", "idle=0s", "data=20", "load=10", "cold=on", "audit=off", setting)
		return report.New(mustPass(t, s)).SaveWaits().P50
	}
	own, fresh := median("own-devices=on"), median("own-devices=off")
	if t.Logf("%.0f ms from its author's own device, and %.0f from a new one", own, fresh); own > fresh-25 {
		t.Error("that is hardly sooner")
	}
}
