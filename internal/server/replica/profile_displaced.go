package replica

import (
	"context"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/disk/store"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// duty is that of taking a tombstone or a rename to the shards of the version that it displaces.
type duty struct {
	loser posting.Sum
	// foremost is set at the author's first three replicas, which do it without asking whether another will.
	foremost bool
}

// displacements remembers what has been established about displaced records.
type displacements struct {
	// owed holds the displaced versions whose shards the courier has been told to clear, and whether the duty is foremost.
	owed *lru.Cache[posting.Sum, bool]
	// finishers holds the fellows that have shown a finished tombstone which this peer doubts.
	finishers *lru.Cache[finisher, struct{}]
}

func newDisplacements() displacements {
	owed, _ := lru.New[posting.Sum, bool](1024) // fails only for a size below 1
	finishers, _ := lru.New[finisher, struct{}](4096)
	return displacements{owed, finishers}
}

// meet returns what an entry and the stored version come to, and takes on the duty for each that this displaces.
func (r *Replica) meet(w store.Writer, e *shard.Entry, stored *posting.Record, m *merged) (*shard.Entry, error) {
	winner := e
	if both := posting.Merge(stored, e.Record); both != e.Record {
		winner = &shard.Entry{Shard: e.Shard, Record: both}
	}
	for _, loser := range []*posting.Record{stored, e.Record} {
		if loser == winner.Record {
			continue
		}
		owed, err := r.noteDisplaced(w, winner, loser, winner.Record != stored)
		if err != nil {
			return nil, err
		} else if owed != nil {
			m.displaced = append(m.displaced, owed)
		}
	}
	return winner, nil
}

// noteDisplaced gives that duty to every holder of an author's shard at which two versions meet, in case the author's
// device never knew of both. After a cut any of them may have had the only copy of the loser. It returns nil if there
// is none. isNew is false if the store had the winner already.
func (r *Replica) noteDisplaced(w store.Writer, e *shard.Entry, loser *posting.Record, isNew bool) (*duty, error) {
	winner := e.Record
	if !e.IsAtAuthor() || winner.Kind == loser.Kind && winner.SameNames(loser) && !winner.IsEdit() {
		return nil, nil
	}
	// Once is enough, however often a neighbour brings the old version back.
	if !isNew && r.displaced.owed.Contains(loser.Sum) {
		return nil, nil
	}
	rank := ring.Replicas
	if s := r.table.Load().at(e.Shard.Position()); s != nil && s.Named.Replicas().Has(r.self) {
		rank = s.Named.Rank(r.self)
	}
	return &duty{loser.Sum, rank < ring.Quorum}, r.Courier.Owe(w, winner, loser, rank)
}

// beginDuties follows the sync of the update that noted them.
func (r *Replica) beginDuties(duties []*duty) {
	for _, d := range duties {
		r.displaced.owed.Add(d.loser, d.foremost)
	}
	if len(duties) > 0 {
		r.Courier.Wake()
	}
}

func (r *Replica) serveOwes(_ context.Context, _ peerid.Peer, request wire.Request[wire.Owes]) (wire.Reply[bool], error) {
	role := r.RoleAt(request.Body.At)
	foremost, _ := r.displaced.owed.Peek(request.Body.Loser)
	cleared := foremost && len(r.Courier.Uncleared(request.Body.ID)) == 0
	return reply(role, request.Named, role.Writes, cleared), r.checkStore()
}

func (r *Replica) serveCleared(_ context.Context, _ peerid.Peer, cleared wire.Cleared) (struct{}, error) {
	r.Courier.Excuse(&cleared)
	return struct{}{}, nil
}
