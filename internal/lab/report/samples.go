package report

import (
	"cmp"
	"maps"
	"slices"

	"github.com/murmur-search/murmur/internal/lab/history"
)

// Stores describes the storing peers' stores as they were last seen.
type Stores struct {
	Unit    Unit   `json:"unit"` // MB, or postings if their bytes are not known
	Mean    Number `json:"mean"`
	Fullest Number `json:"fullest"`

	sizes []Number // largest first
}

func measureStores(record *history.Record) *Stores {
	last := map[int]history.Store{}
	for _, sample := range slices.SortedStableFunc(slices.Values(record.Stores), func(a, b history.Stores) int { return cmp.Compare(a.At, b.At) }) {
		for _, store := range sample.Peers {
			last[store.Peer] = store
		}
	}
	if len(last) == 0 {
		return nil
	}
	stores := slices.Collect(maps.Values(last))
	s := &Stores{Unit: "postings"}
	if slices.ContainsFunc(stores, func(store history.Store) bool { return store.Bytes > 0 }) {
		s.Unit = megabytes
	}
	for _, store := range stores {
		size := Number(store.Postings)
		if s.Unit == megabytes {
			size = Number(store.Bytes) / 1e6
		}
		s.sizes = append(s.sizes, size)
	}
	s.sizes = descending(s.sizes)
	s.Mean, s.Fullest = mean(s.sizes), s.sizes[0]
	return s
}

// Gauge sums up the readings of one gauge, on all machines, while the traffic ran.
type Gauge struct {
	Name history.GaugeName `json:"name"`
	Unit Unit              `json:"unit,omitempty"`
	Mean Number            `json:"mean"`
	Max  Number            `json:"max"`
}

var shareGauges = []history.GaugeName{
	history.SilentReplicas, history.AbsentReplicas, history.FirstContacts, history.MachineLoad, history.HaveWidths,
}

func measureGauges(record *history.Record) []Gauge {
	readings := map[history.GaugeName][]Number{}
	for _, g := range record.Gauges {
		if g.At >= 0 && g.At <= record.Run.Duration && Number(g.Value).finite() {
			readings[g.Name] = append(readings[g.Name], Number(g.Value))
		}
	}
	var gauges []Gauge
	for _, name := range slices.Sorted(maps.Keys(readings)) {
		g := Gauge{Name: name, Mean: mean(readings[name]), Max: slices.Max(readings[name])}
		if slices.Contains(shareGauges, name) {
			g.Unit = share
		}
		gauges = append(gauges, g)
	}
	return gauges
}

func mean(values []Number) Number {
	var sum Number
	for _, v := range values {
		sum += v
	}
	return ratio(sum, Number(len(values)))
}

func descending(values []Number) []Number {
	slices.Sort(values)
	slices.Reverse(values)
	return values
}
