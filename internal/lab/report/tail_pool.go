package report

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/murmur-search/murmur/internal/data/text"
	"github.com/murmur-search/murmur/internal/lab/check"
	"github.com/murmur-search/murmur/internal/lab/scenario"
)

// Tail is the searches of a full-size network, from runs of any of the benchmark's parts and seeds.
type Tail struct {
	searches []SampledSearch
	seeds    map[string]map[uint64]bool // by part
	total    float64
	// deep and dying are the searches through a million postings, and those after a blackout. Each is pooled apart.
	deep, dying *Tail
}

// TailRow describes some of them.
type TailRow struct {
	Name  string
	Count int
	// Share is of all the searches. The other shares are of these.
	Share, Flagged, Lacking, OneRound Number
	P50, P99                          Number
	// ShallowP99 leaves out the deep ones, as the reports of whole networks do.
	ShallowP99 Number
	Kilobytes  Number
}

// PoolTail gives each part the same weight, however many seeds it has.
func PoolTail(searches []SampledSearch) *Tail {
	t := pool(only(searches, func(s SampledSearch) bool { return s.Part != scenario.Deep && !s.Dying }))
	t.deep = pool(only(searches, func(s SampledSearch) bool { return s.Part == scenario.Deep }))
	t.dying = pool(only(searches, func(s SampledSearch) bool { return s.Dying }))
	return t
}

func pool(searches []SampledSearch) *Tail {
	t := &Tail{searches: slices.Clone(searches), seeds: map[string]map[uint64]bool{}}
	for _, s := range searches {
		if t.seeds[s.Part] == nil {
			t.seeds[s.Part] = map[uint64]bool{}
		}
		t.seeds[s.Part][s.Seed] = true
	}
	for i, s := range searches {
		t.searches[i].Weight /= float64(len(t.seeds[s.Part]))
		t.total += t.searches[i].Weight
	}
	slices.SortStableFunc(t.searches, func(a, b SampledSearch) int { return cmp.Compare(a.wait(), b.wait()) })
	return t
}

func (s *SampledSearch) wait() Number {
	if s.Lacking {
		return infinite
	}
	return Number(s.Wait)
}

type searchTest = func(*SampledSearch) bool

func anySearch(*SampledSearch) bool { return true }

// weigh adds up the weights of the searches that pass every test.
func (t *Tail) weigh(tests ...searchTest) (sum Number) {
	for i := range t.searches {
		if s := &t.searches[i]; !slices.ContainsFunc(tests, func(passes searchTest) bool { return !passes(s) }) {
			sum += Number(s.Weight)
		}
	}
	return sum
}

// percentile is the least wait that a share of the weight does not exceed.
func (t *Tail) percentile(part Number, among searchTest) (wait Number) {
	left := part * t.weigh(among)
	for i := 0; i < len(t.searches) && left > 0; i++ {
		if s := &t.searches[i]; among(s) {
			wait, left = s.wait(), left-Number(s.Weight)
		}
	}
	return wait
}

func (t *Tail) row(name string, among searchTest) TailRow {
	weight := t.weigh(among)
	shareOf := func(test searchTest) Number { return ratio(t.weigh(among, test), weight) }
	row := TailRow{
		Name: name, Share: ratio(weight, Number(t.total)), P50: t.percentile(0.5, among), P99: t.percentile(0.99, among),
		ShallowP99: t.percentile(0.99, func(s *SampledSearch) bool { return among(s) && !s.Deep }),
		Flagged:    shareOf(func(s *SampledSearch) bool { return s.Flagged }),
		Lacking:    shareOf(func(s *SampledSearch) bool { return s.Lacking }),
		OneRound:   shareOf(func(s *SampledSearch) bool { return s.Rounds <= 1 }),
	}
	for i := range t.searches {
		if s := &t.searches[i]; among(s) {
			row.Count++
			row.Kilobytes += Number(s.Bytes*s.Weight) / weight / 1000
		}
	}
	return row
}

// group is some searches with a name.
type group struct {
	name string
	has  searchTest
}

func (t *Tail) classes() []group {
	groups := []group{{"all", anySearch}}
	for _, class := range []check.Class{check.OneWord, check.SeveralWords, check.HotTag, check.HotPlusWord, check.People} {
		if has := func(s *SampledSearch) bool { return s.Class == class }; t.weigh(has) > 0 {
			groups = append(groups, group{string(class), has})
		}
	}
	return groups
}

func (t *Tail) strata() (groups []group) {
	names := map[string]bool{}
	for _, s := range t.searches {
		names[s.Stratum] = true
	}
	// Spans of ranks begin alike, and the shorter name is then the commoner.
	for _, name := range slices.SortedFunc(maps.Keys(names), func(a, b string) int {
		return cmp.Or(cmp.Compare(a[:min(len(a), 3)], b[:min(len(b), 3)]), len(a)-len(b), cmp.Compare(a, b))
	}) {
		groups = append(groups, group{text.Printable(name), func(s *SampledSearch) bool { return s.Stratum == name }})
	}
	return groups
}

// Rows describes all the searches, and then each class.
func (t *Tail) Rows() []TailRow { return t.rows(t.classes()) }

func (t *Tail) rows(groups []group) (rows []TailRow) {
	for _, g := range groups {
		rows = append(rows, t.row(g.name, g.has))
	}
	return rows
}

func percent(n Number) string { return fmt.Sprintf("%.2f", 100*n) }

func (t *Tail) waitTable(title string, groups []group) table {
	tab := table{Head: []string{title, "count", "share", "p50", "p99", "not deep", "flagged", "lack", "1 round", "kB"}}
	for _, r := range t.rows(groups) {
		tab.add(false, r.Name, fmt.Sprint(r.Count), percent(r.Share), plain.format(r.P50), plain.format(r.P99),
			plain.format(r.ShallowP99), percent(r.Flagged), percent(r.Lacking), percent(r.OneRound), plain.format(r.Kilobytes))
	}
	return tab
}

// causeTable gives shares of all searches, so that its cells add up to the tail.
func (t *Tail) causeTable(over Number, groups []group) table {
	tab := table{Head: slices.Concat([]string{fmt.Sprintf("Over %.0f ms", over), "all"}, causesOfWaits)}
	isSlow := func(s *SampledSearch) bool { return s.wait() > over }
	for _, g := range groups {
		cells := []string{g.name, percent(t.weigh(isSlow, g.has) / Number(t.total))}
		for _, cause := range causesOfWaits {
			has := func(s *SampledSearch) bool { return s.Cause == cause }
			cells = append(cells, percent(t.weigh(isSlow, g.has, has)/Number(t.total)))
		}
		tab.add(false, cells...)
	}
	return tab
}

// Basis says which parts and how many seeds the figures rest on.
func (t *Tail) Basis() string {
	var parts []string
	for _, part := range scenario.Parts {
		if seeds := len(t.seeds[part]); seeds > 0 {
			parts = append(parts, fmt.Sprint(part, " ", seeds))
		} else {
			parts = append(parts, part+" MISSING")
		}
	}
	return fmt.Sprintf("Seeds: %s. They stand for %.0f searches a second.", strings.Join(parts, ", "), t.total)
}

// goalTable sets the figures beside the goals for them. It leaves out those that no run measured.
func (t *Tail) goalTable() table {
	tab := table{Head: []string{"At full size", "measured", "must reach", "goal"}}
	if t.total > 0 {
		rows := t.Rows()
		all, slowest := rows[0], slices.MaxFunc(rows[1:], func(a, b TailRow) int { return cmp.Compare(a.P99, b.P99) })
		tab.add(false, "all searches, p50 / p99", plain.format(all.P50)+" / "+plain.format(all.P99), "150 / 380", "140 / 300")
		tab.add(false, "the slowest class, p99: "+slowest.Name, plain.format(slowest.P99), "450", "400")
		tab.add(false, "with one round of lookups", percent(all.OneRound), "99", "")
		tab.add(false, "flagged", percent(all.Flagged), "0.3", "0.1")
		tab.add(false, "a search, kB", plain.format(all.Kilobytes), "50", "30")
	}
	if deep := t.deep; deep.total > 0 {
		whole := deep.weigh(func(s *SampledSearch) bool { return !s.Flagged && !s.Lacking }) / Number(deep.total)
		tab.add(false, fmt.Sprintf("whole through a million postings, of %d", len(deep.searches)), percent(whole), "99", "")
	}
	if t.dying.total > 0 {
		tab.add(false, "after the deaths, p99 if "+keptThree.name, plain.format(t.dying.percentile(0.99, keptThree.has)),
			"600", "")
	}
	return tab
}

var keptThree = group{"three replicas were left", func(s *SampledSearch) bool { return !s.Stricken }}

// WriteText writes the figures by stratum and by class, and divides the searches that took over so many ms by cause.
func (t *Tail) WriteText(w io.Writer, over Number) error {
	fmt.Fprintln(w, "Waits are in ms. Shares are in %, and those of slow searches are of all searches.")
	var tables []table
	if t.total > 0 {
		fmt.Fprintln(w, t.Basis())
		tables = append(tables, t.waitTable("By stratum", t.strata()), t.causeTable(over, t.strata()),
			t.waitTable("By class", t.classes()), t.causeTable(over, t.classes()))
	}
	if d := t.dying; d.total > 0 {
		fmt.Fprintln(w, "After the deaths.", d.Basis())
		groups := append(d.classes(), keptThree)
		tables = append(tables, d.waitTable("After the deaths", groups), d.causeTable(over, groups))
	}
	return writeTables(w, append(tables, t.goalTable()))
}
