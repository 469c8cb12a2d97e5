package report

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/lab/check"
	"github.com/murmur-search/murmur/internal/lab/history"
)

// leadUp is how long before a violation its holders' states are told.
const leadUp = 90 * time.Second

// violationTable gives what the holders of each violation's shards were doing.
func (r *Report) violationTable() table {
	l, duties := r.newSetLister()
	if l.ranges == 0 || len(duties) == 0 {
		return table{}
	}
	l.Head = []string{"Violations, with their shards' members. From each second on, one (r)eads, (f)lags and (w)rites."}
	places := map[int]int{}
	for _, d := range duties {
		places[d.Peer] = d.Range
	}
	byPlace := func(a, b int) int { return places[a] - places[b] }
	for _, v := range r.Violations {
		l.add(false, fmt.Sprintf("%s: %s", v.Kind, v.Op))
		l.listCalls(v.Calls)
		var listed []int
		isListed := func(place int) bool {
			return slices.ContainsFunc(listed, func(of int) bool { return (place-of+l.ranges)%l.ranges < history.Holders })
		}
		list := func(of int, what string) {
			if !slices.Contains(listed, of) {
				l.list(outage{of, v.At - leadUp, v.At + check.Deadline}, fmt.Sprintf("range %d, %s", of, what))
				listed = append(listed, of)
			}
		}
		if author, err := posting.ParseKey(v.Author); err == nil {
			list(r.rangeOf(shard.Author(author, shard.Claims)), "the author's gate")
			list(r.rangeOf(shard.Author(author, shard.Posts)), "the author's shard")
		}
		for _, site := range v.Sites {
			home := fmt.Sprintf("the home of %.24q, of which %v took part", site.Term, site.Peers)
			list(r.rangeOf(shard.Word(site.Term).Shard), home)
			// Lanes, children and lists of people lie elsewhere.
			for _, peer := range slices.SortedFunc(slices.Values(site.Peers), byPlace) {
				if place, placed := places[peer]; placed && !isListed(place) {
					list((place+l.ranges-1)%l.ranges, fmt.Sprintf("just before peer %d", peer))
				}
			}
		}
	}
	return l.table
}

// listCalls gives when each was made and answered, in ms from the start of its search.
func (l *setLister) listCalls(calls []history.Call) {
	for row := range slices.Chunk(calls, 6) {
		var trips []string
		for _, c := range row {
			trips = append(trips, fmt.Sprintf("%s of %s: %s", c.Method, l.name(c.To), timesOf(c)))
		}
		l.add(false, "  "+strings.Join(trips, ", "))
	}
}

func (l *setLister) name(peer int) string {
	return strings.TrimSpace(fmt.Sprint(peer, " ", l.hostile[peer]))
}
