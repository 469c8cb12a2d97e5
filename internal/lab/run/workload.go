package run

import (
	"cmp"
	"fmt"
	"time"

	"github.com/murmur-search/murmur/internal/base/network"
	"github.com/murmur-search/murmur/internal/lab/scenario"
	"github.com/murmur-search/murmur/internal/lab/workload"
)

func newWorkload(c *Config, rules network.Rules) (*workload.Workload, error) {
	s := &c.Settings
	config := workload.Config{
		Seed: s.Seed, Peers: s.Peers, Load: s.Load, From: s.TrafficFrom(), Duration: s.For, Epoch: c.Epoch, Corpus: c.Corpus,
		Network: rules.ID(), Work: s.Work, PostsPerPeer: s.Data, Imports: s.Import,
		Events: events(s), Words: s.Words, Surges: s.Surges, BareSurges: s.BareSurges, Comb: s.Comb,
		Ladder: s.Ladder, Pairs: s.Pairs, AllRequests: s.AllRequests,
		Operators: workload.Operators{Either: s.Either, Among: s.Among, Alone: s.Alone, Followed: s.Followed},
	}
	if s.IsSample() {
		config.Sampling = workload.Sampling{
			Part: s.Part, Peers: s.FullPeers, Posts: s.FullPast, Repeating: s.Repeating, Longest: s.LongList, Crowd: s.Crowd,
			FirstRank: s.FirstRank, LastRank: s.LastRank, DuringEvent: s.Blackout > 0,
		}
	}
	if config.Epoch.IsZero() {
		config.Epoch = time.Now()
	}
	if c.Deal != nil {
		config.Weight = c.Deal.Share(c.Machine) * float64(len(c.Hosts))
	}
	for i := range s.LongLists {
		config.LongLists = append(config.LongLists, workload.LongList{Word: fmt.Sprintf("longlist%d", i+1), Posts: s.LongList})
	}
	if rate, _, _ := network.ParseRate(s.Rate); s.Burst {
		config.Bursts = []workload.Burst{{At: s.For / 10, Posts: 3 * rate}}
	}
	return workload.New(config)
}

// events leaves the start of the traffic ordinary, so that the event comes without warning.
func events(s *scenario.Settings) []workload.Event {
	from := cmp.Or(s.EventFrom, s.For/3)
	switch s.Event {
	case scenario.StormEvent:
		return []workload.Event{workload.StormEvent(from, s.For)}
	case scenario.DoublingEvent:
		event := workload.StormEvent(from, s.For)
		event.DoubleAt = s.For * 2 / 3
		return []workload.Event{event}
	case scenario.AbsoluteEvent:
		return []workload.Event{workload.AbsoluteEvent(from, s.For)}
	case scenario.UntidyEvents:
		return workload.UntidyEvents(s.For)
	}
	return nil
}
