package relay

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/client/search"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/hot"
)

// lanesPerTick is the number of lanes whose logs a root reads for one query in each tick. Any more take turns.
const lanesPerTick = 16

// laneLogs are a root's places in the logs of a term's lanes.
type laneLogs map[shard.Shard]*laneLog

type laneLog struct {
	// ended, if set, is closed after the turn that began at askedAt. Until then tail and turn are its own.
	ended   chan struct{}
	tail    *search.Tail
	turn    logTurn
	askedAt time.Time
	// handed and heardAt are those of the last turn that has ended.
	handed  uint64
	heardAt time.Time
}

// followLanes begins a turn at some of the lanes that a home names, and returns what all of them have brought.
// It reads a new one's log from some time on. A lane with silent holders keeps no other waiting.
func (r *Relay) followLanes(logs laneLogs, named []shard.Shard, filter shard.Filter, from time.Time) (turns []logTurn) {
	maps.DeleteFunc(logs, func(lane shard.Shard, _ *laneLog) bool { return !slices.Contains(named, lane) })
	for _, lane := range named {
		if logs[lane] == nil {
			logs[lane] = &laneLog{tail: r.Reader.NewTail(lane, filter, false, ring.Confirming, from), heardAt: time.Now()}
		}
	}
	idle := slices.DeleteFunc(slices.Clone(named), func(lane shard.Shard) bool { return logs[lane].ended != nil })
	slices.SortStableFunc(idle, func(a, b shard.Shard) int { return logs[a].askedAt.Compare(logs[b].askedAt) })
	for _, lane := range idle[:min(len(idle), lanesPerTick)] {
		l, holders := logs[lane], func() []peerid.Peer { return r.Reader.LookUpHolders(r.ctx, lane.Position()) }
		l.ended, l.askedAt = make(chan struct{}), time.Now()
		r.workers.Go(func() {
			l.turn = r.takeLogTurn(l.tail, holders)
			close(l.ended)
		})
	}
	patience := r.Endpoint.LateRTT()
	ctx, cancel := context.WithTimeout(r.ctx, patience)
	defer cancel()
	// A lane is not overdue while it waits for the others' turns.
	forOthers := time.Duration((len(named)-1)/lanesPerTick) * (hot.Tick + 2*patience)
	for _, lane := range named {
		l := logs[lane]
		changes := l.collect(ctx)
		turns = append(turns, logTurn{changes, l.handed, l.heardAt.Add(forOthers)})
	}
	return turns
}

// collect returns the changes of the turn that is under way, if that ends in time.
func (l *laneLog) collect(ctx context.Context) search.Changes {
	if l.ended == nil || !async.Ready(l.ended) && !async.Await(ctx, l.ended) {
		return search.Changes{}
	}
	turn := l.turn
	l.ended, l.turn, l.handed, l.heardAt = nil, logTurn{}, turn.handed, turn.heardAt
	return turn.Changes
}
