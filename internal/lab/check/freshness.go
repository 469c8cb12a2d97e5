package check

import (
	"time"

	"github.com/murmur-search/murmur/internal/lab/history"
)

// finds times each probed post from when its publish was due until the end of
// the first search that held it.
func (s *searchChecker) finds() []time.Duration {
	found := map[string]time.Duration{}
	for i := range s.Searches {
		probe := &s.Searches[i]
		if probe.Probe == "" || probe.Own != history.Awake {
			continue
		}
		if _, ok := found[probe.Probe]; !ok {
			found[probe.Probe] = Never
		}
		if holdsID(probe.Answer.Results, probe.Probe) {
			found[probe.Probe] = min(found[probe.Probe], probe.End)
		}
	}
	var finds []time.Duration
	for _, publish := range s.Publishes {
		if at, probed := found[publish.Receipt.ID]; probed && s.isTimed(publish) {
			finds = append(finds, since(publish.Due, at))
		}
	}
	return finds
}

// hotAges gives, for each first page of a tag that is being written to, how long
// before it arrived its newest result was sent. Until the event's first post is
// saved there is nothing to be late with.
func (s *searchChecker) hotAges(outcomes []Outcome) []time.Duration {
	var ages []time.Duration
	for _, event := range s.Events {
		q := s.queries[event.Tag]
		if q == nil || !event.Written {
			continue
		}
		firstSent, firstSaved := Never, Never
		for _, place := range q.lists[0] {
			if p := s.posts.at(place); p.sent >= event.From && p.saved < firstSaved {
				firstSent, firstSaved = p.sent, p.saved
			}
		}
		for i := range s.Searches {
			search := &s.Searches[i]
			if outcomes[i].Class != HotTag || search.Query != event.Tag || search.Cursor != "" ||
				search.Start < firstSaved || search.Due >= event.To {
				continue
			}
			newest := firstSent
			for _, result := range search.Answer.Results {
				if place := s.results[result].place; place >= 0 {
					newest = max(newest, s.posts.at(place).sent)
				}
			}
			ages = append(ages, search.End-newest)
		}
	}
	return ages
}

func since(from, to time.Duration) time.Duration {
	if to == Never {
		return Never
	}
	return to - from
}
