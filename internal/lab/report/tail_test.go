package report

import (
	"bytes"
	"math"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/murmur-search/murmur/internal/lab/check"
)

func TestTheTailFollowsWeightsAndNotCountsOrSeeds(t *testing.T) {
	for slowWeight, wantP99 := range map[float64]Number{0.5: 100, 2: 900} {
		searches := []SampledSearch{{Part: "rare", Class: check.OneWord, Weight: 100 - slowWeight, Wait: 100, Rounds: 1}}
		for seed := range uint64(5) {
			slow := SampledSearch{
				Part: "people", Seed: seed, Class: check.People, Weight: slowWeight / 10, Wait: 900, Rounds: 2, Bytes: 1e5,
			}
			searches = append(searches, slices.Repeat([]SampledSearch{slow}, 10)...)
		}
		all := PoolTail(searches).Rows()[0]
		isNear := func(got Number, want float64) bool { return math.Abs(float64(got)-want) < 1e-9 }
		if all.P50 != 100 || all.P99 != wantP99 || !isNear(all.OneRound, 1-slowWeight/100) ||
			!isNear(all.Kilobytes, slowWeight) {
			t.Errorf("with %g%% slow: %+v", slowWeight, all)
		}
	}
}

func TestTheTailCountsAGapAsInfiniteAndNamesMissingParts(t *testing.T) {
	searches := []SampledSearch{
		{Part: "words", Stratum: "some", Class: check.OneWord, Weight: 98, Wait: 100, Cause: latePeers},
		{Part: "words", Stratum: "some", Class: check.OneWord, Weight: 2, Wait: 90, Lacking: true, Cause: twoRounds},
	}
	var file, text bytes.Buffer
	if err := WriteSampledSearches(&file, searches); err != nil {
		t.Fatal(err)
	}
	read, err := ReadSampledSearches(&file)
	if err != nil || !reflect.DeepEqual(read, searches) {
		t.Fatalf("read back %+v, %v", read, err)
	}
	if err := PoolTail(read).WriteText(&text, 400); err != nil {
		t.Fatal(err)
	}
	for _, want := range []string{"words 1, tag MISSING", "all 2 100.00 100 infinite", "some 2.00 0.00 2.00 0.00"} {
		if !strings.Contains(strings.Join(strings.Fields(text.String()), " "), want) {
			t.Errorf("no %q in\n%s", want, &text)
		}
	}
	if _, err := ReadSampledSearches(strings.NewReader(`{"text": "a post"}`)); err == nil {
		t.Error("a file of posts was taken for searches")
	}
}

func TestDeepSearchesAndThoseAfterDeathsArePooledApart(t *testing.T) {
	searches := []SampledSearch{
		{Part: "rare", Class: check.OneWord, Weight: 1, Wait: 100},
		{Part: "deep", Class: check.SeveralWords, Weight: 3, Wait: 800},
		{Part: "deep", Class: check.SeveralWords, Weight: 1, Wait: 1500, Flagged: true},
		{Part: "rare", Class: check.OneWord, Weight: 1, Wait: 500, Dying: true},
		{Part: "rare", Class: check.OneWord, Weight: 1, Wait: 1200, Dying: true, Stricken: true},
	}
	var text bytes.Buffer
	if err := PoolTail(searches).WriteText(&text, 400); err != nil {
		t.Fatal(err)
	}
	for _, want := range []string{"p50 / p99 100 / 100", "postings, of 2 75.00", "three replicas were left 500 600"} {
		if !strings.Contains(strings.Join(strings.Fields(text.String()), " "), want) {
			t.Errorf("no %q in\n%s", want, &text)
		}
	}
}
