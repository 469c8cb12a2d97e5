package report

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/murmur-search/murmur/internal/lab/check"
	"github.com/murmur-search/murmur/internal/lab/history"
	"github.com/murmur-search/murmur/internal/lab/plan"
)

// onsetSpan is the start of an event, in which its tag has no relays yet.
const onsetSpan = 3 * time.Second

var useNames = [history.NumUses]string{
	history.FirstLookup: "first lookup", history.FirstRead: "first read", history.MoreLookups: "more lookups",
	history.MoreReads: "more reads", history.Computing: "computing", history.Sending: "sending", history.Held: "held",
	history.Resending: "resending", history.Refusal: "refusal", history.Silence: "silence", history.Pause: "pause",
}

// searchGroup has its searches in the order of their waits.
type searchGroup struct {
	name     string
	searches []*check.Outcome
}

// between returns those from one thousandth of the order to another.
func (g searchGroup) between(from, to int) []*check.Outcome {
	return g.searches[len(g.searches)*from/1000 : len(g.searches)*to/1000]
}

// WriteTime shows where the time of searches and of peers went. The waits are raw: a gap is not infinite.
func (r *Report) WriteTime(w io.Writer) error {
	groups := r.searchGroups()
	if !slices.ContainsFunc(groups[0].searches, func(out *check.Outcome) bool { return out.Path.Trips > 0 }) {
		_, err := fmt.Fprintln(w, "No search's calls were seen. That takes peers in the lab's own process.")
		return err
	}
	return writeTables(w, []table{r.phaseTable(groups), useTable(groups), r.lastTable(groups), r.peerTimeTable()})
}

// searchGroups begins with all timed searches, and goes on by class and by period.
func (r *Report) searchGroups() []searchGroup {
	var all []*check.Outcome
	for i := range r.result.Answers {
		if out := &r.result.Answers[i]; out.Class != "" {
			all = append(all, out)
		}
	}
	slices.SortStableFunc(all, func(a, b *check.Outcome) int { return cmp.Compare(a.Wait, b.Wait) })
	groups := []searchGroup{{"all", all}}
	class := func(out *check.Outcome) string { return string(out.Class) }
	for _, key := range []func(*check.Outcome) string{class, r.period} {
		parts := groupBy(all, key)
		for _, name := range slices.Sorted(maps.Keys(parts)) {
			groups = append(groups, searchGroup{name, parts[name]})
		}
	}
	return groups
}

func (r *Report) period(out *check.Outcome) string {
	name := "outside events"
	for _, e := range r.record.Events {
		if e.From <= out.Due && out.Due < e.From+onsetSpan {
			return "in an event's first 3 s"
		} else if e.From <= out.Due && out.Due < e.To {
			name = "later in an event"
		}
	}
	return name
}

func (r *Report) phaseTable(groups []searchGroup) table {
	t := table{Head: []string{"Done by", "count", "half", "90%", "99%", "99.9%", "the last"}}
	add := func(s Spread) {
		cells := []string{s.Name, fmt.Sprint(s.Count)}
		for _, thousandths := range []int{500, 900, 990, 999, 1000} {
			cells = append(cells, millis.format(s.at(thousandths)))
		}
		t.add(false, cells...)
	}
	phase := func(name string, g searchGroup, end func(*check.Outcome) time.Duration) {
		var ends []time.Duration
		for _, out := range g.searches {
			if at := end(out); at > 0 {
				ends = append(ends, at)
			}
		}
		add(spreadOf(name, ends))
	}
	phase("first route", groups[0], func(out *check.Outcome) time.Duration { return out.Path.Timeline.Routed })
	phase("first page", groups[0], func(out *check.Outcome) time.Duration { return out.Path.Timeline.Paged })
	for _, g := range groups {
		phase("answer, "+g.name, g, func(out *check.Outcome) time.Duration { return out.Wait })
	}
	add(r.SaveWaits())
	return t
}

func meanUses(searches []*check.Outcome) (means [history.NumUses]time.Duration) {
	for _, out := range searches {
		for use, spent := range out.Path.Timeline.Spent {
			means[use] += spent
		}
	}
	for use := range means {
		means[use] /= time.Duration(max(1, len(searches)))
	}
	return means
}

func useTable(groups []searchGroup) table {
	t := table{Head: append([]string{"Mean ms on the critical path", "in all"}, useNames[:]...)}
	for _, g := range groups {
		add := func(band string, searches []*check.Outcome) {
			var cells []string
			var sum time.Duration
			for _, mean := range meanUses(searches) {
				cells, sum = append(cells, fmt.Sprintf("%.1f", inMillis(mean))), sum+mean
			}
			t.add(false, append([]string{g.name + ", " + band, fmt.Sprintf("%.1f", inMillis(sum))}, cells...)...)
		}
		add("quickest 90%", g.between(0, 900))
		add("next 9%", g.between(900, 990))
		add("slowest 1%", g.between(990, 1000))
	}
	return t
}

// lastTable puts each of a group's slowest under the use on which it lost most against the quickest 90% of all.
func (r *Report) lastTable(groups []searchGroup) table {
	t := table{Head: []string{"The slowest 1%, by worst use", "count", "reader's delay", "flagged", "silent peers"}}
	usual, tracer := meanUses(groups[0].between(0, 900)), r.newTracer()
	for _, g := range groups {
		last := g.between(990, 1000)
		byUse := groupBy(last, func(out *check.Outcome) (worst int) {
			spent := out.Path.Timeline.Spent
			for use := range spent {
				if spent[use]-usual[use] > spent[worst]-usual[worst] {
					worst = use
				}
			}
			return worst
		})
		for _, use := range slices.Sorted(maps.Keys(byUse)) {
			var delays []time.Duration
			for _, out := range byUse[use] {
				delays = append(delays, tracer.members[out.Peer].Delay)
			}
			t.add(false, g.name+", "+useNames[use], fmt.Sprintf("%d (%.0f%%)", len(delays), 100*ratio(len(delays), len(last))),
				millis.format(spreadOf("", delays).P50), countOf(byUse[use], func(out *check.Outcome) bool { return out.Partial }),
				tracer.describeSilent(byUse[use]))
		}
	}
	return t
}

// describeSilent gives each search one vote, which its silent peers share.
func (t tracer) describeSilent(searches []*check.Outcome) string {
	votes, voters := map[string]Number{}, Number(0)
	for _, out := range searches {
		silent := out.Path.Timeline.Silent
		for _, peer := range silent {
			votes[cmp.Or(t.trouble(int(peer), out.Due), "sound")] += 1 / Number(len(silent))
		}
		voters += Number(min(1, len(silent)))
	}
	var parts []string
	for _, state := range slices.Sorted(maps.Keys(votes)) {
		parts = append(parts, fmt.Sprintf("%s %.0f%%", state, 100*votes[state]/voters))
	}
	return strings.Join(parts, ", ")
}

// peerTimeTable covers honest peers during the traffic, while they did not nap, unless that left only time for a burst.
func (r *Report) peerTimeTable() table {
	type usage struct{ bytes, syncing, span Number }
	peers, napping := map[int32]usage{}, struckBy(r.record, history.Nap)
	for _, sample := range r.record.Uploads {
		for _, sent := range sample.Peers {
			if sample.At > 0 && sample.At <= r.Run.Duration && !napping(int(sent.Peer), sample.At-sample.Span/2) {
				u := peers[sent.Peer]
				u.bytes += Number(sent.Total())
				u.syncing += Number(sent.Syncing.Seconds())
				u.span += Number(sample.Span.Seconds())
				peers[sent.Peer] = u
			}
		}
	}
	t := table{Head: []string{"Peers' time", "count", "mean", "median", "90th", "99th", "99.9th", "most"}}
	for _, role := range []string{"members", "clients"} {
		chosen := peersWhere(r.record, func(m history.Member) bool {
			return !isHostile(m) && m.ClientOnly == (role == "clients")
		})
		add := func(name string, unit Unit, of func(usage) Number) {
			var all []Number
			for peer, u := range peers {
				if chosen[peer] && u.span >= Number(uploadWindow.Seconds()) {
					all = append(all, of(u)/u.span)
				}
			}
			if len(all) > 0 {
				t.add(false, append([]string{role + ", " + name, fmt.Sprint(len(all))}, describeNumbers(all, unit)...)...)
			}
		}
		add("upload", kbits, func(u usage) Number { return 8 * u.bytes / 1000 })
		add("uplink busy", share, func(u usage) Number { return 8 * u.bytes / plan.UpSpeed })
		add("disk busy", share, func(u usage) Number { return u.syncing })
	}
	return t
}

func describeNumbers(all []Number, unit Unit) []string {
	slices.Sort(all)
	var sum Number
	for _, n := range all {
		sum += n
	}
	cells := []string{unit.format(sum / Number(len(all)))}
	for _, thousandths := range []int{500, 900, 990, 999, 1000} {
		cells = append(cells, unit.format(all[(len(all)-1)*thousandths/1000]))
	}
	return cells
}
