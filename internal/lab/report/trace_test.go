package report

import (
	"maps"
	"strings"
	"testing"

	"github.com/murmur-search/murmur/internal/lab/check"
	"github.com/murmur-search/murmur/internal/lab/history"
)

func TestTheTraceNamesTheSlowestAndWhyTheyArePartial(t *testing.T) {
	record := goodRun()
	record.Add(history.Member{Peer: 7, ClientOnly: true, Delay: 63 * ms})
	flag := func(i int, next string, shards ...history.Shard) {
		a := &record.Searches[i].Answer
		a.Partial, a.Next, a.Shards = true, next, append(a.Shards, shards...)
	}
	flag(1, "", history.Shard{Term: "snow", State: history.Missing, Covered: true})
	flag(2, "", history.Shard{Term: "snow", State: history.Missing})
	flag(3, "more")
	flag(4, "more", history.Shard{Term: "snow", State: history.Missing, Covered: true})
	record.Searches[1].Peer, record.Searches[1].End, record.Searches[1].Answer.Took = 7, 1900*ms, 1750*ms
	r := New(record)

	if want := map[check.Cause]int{check.MissingCovered: 1, check.MissingShard: 1, check.RanOut: 2}; !maps.Equal(r.Answers.Causes, want) {
		t.Errorf("the causes are %v, want %v", r.Answers.Causes, want)
	}
	tables := strings.Split(strings.TrimSpace(output(t, r.WriteTrace)), "\n\n")
	searches := strings.Split(tables[0], "\n")[1:]
	const want = `0.100s 7 63 ms NAT 1800 ms 0 ms 1750 ms one word 1 missing and covered "rain" "rain" responded (5), "snow" missing and covered (0)`
	if got := strings.Join(strings.Fields(searches[0]), " "); got != want || len(searches) != tracedSearches {
		t.Errorf("%d searches are listed, and the first is %s", len(searches), got)
	}
	if publishes := tables[len(tables)-1]; !strings.Contains(publishes, "300 ms") {
		t.Errorf("the publish is not listed:\n%s", publishes)
	}
}
