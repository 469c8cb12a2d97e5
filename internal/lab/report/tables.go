package report

import (
	"fmt"
	"maps"
	"slices"
	"sort"
	"time"

	"github.com/murmur-search/murmur/internal/lab/history"
)

// Tables compares the members' routing tables with the true ring, at the last sample before the traffic.
type Tables struct {
	Members int `json:"members"`
	// Exact counts the tables that list all members of their arcs and no others.
	Exact int `json:"exact"`
	// Listed and Due are the mean number of members in an arc: by its table, and in truth.
	Listed Number `json:"listed"`
	Due    Number `json:"due"`
	// JoinedAfter is the time from the first sample until there were that many members, and ExactAfter until that many tables were exact.
	JoinedAfter time.Duration `json:"joined_after_ns"`
	ExactAfter  time.Duration `json:"exact_after_ns"`
}

func (t *Tables) String() string {
	return fmt.Sprintf("%d members after %v; %d tables exact after %v; they list %.1f of %.1f members",
		t.Members, t.JoinedAfter, t.Exact, t.ExactAfter, t.Listed, t.Due)
}

// measureTables leaves out runs with naps, in which no table stays true for long.
func measureTables(record *history.Record) *Tables {
	samples := map[time.Duration][]history.Table{}
	for _, tables := range record.Tables {
		samples[tables.At] = append(samples[tables.At], tables.Members...)
	}
	times := slices.Sorted(maps.Keys(samples))
	if record.Run.Naps || len(times) == 0 || len(samples[times[len(times)-1]]) == 0 {
		return nil
	}
	last := compareTables(samples[times[len(times)-1]])
	for _, at := range slices.Backward(times) {
		then := compareTables(samples[at])
		if then.Members < last.Members {
			break
		}
		if last.JoinedAfter = at - times[0]; then.Exact >= last.Exact {
			last.ExactAfter = last.JoinedAfter
		}
	}
	return &last
}

func compareTables(tables []history.Table) Tables {
	places := make([]uint64, len(tables))
	for i, table := range tables {
		places[i] = table.Place
	}
	slices.Sort(places)
	sums := make([]uint64, len(places)+1)
	for i, place := range places {
		sums[i+1] = sums[i] + place
	}
	upTo := func(place uint64) int { return sort.Search(len(places), func(i int) bool { return places[i] > place }) }

	result := Tables{Members: len(tables)}
	for _, table := range tables {
		from, to := upTo(table.From), upTo(table.To)
		due, sum := to-from, sums[to]-sums[from]
		if table.To <= table.From { // the arc passes zero
			due, sum = due+len(places), sum+sums[len(places)]
		}
		if table.Listed == due && table.Sum == sum {
			result.Exact++
		}
		result.Listed += Number(table.Listed) / Number(len(tables))
		result.Due += Number(due) / Number(len(tables))
	}
	return result
}
