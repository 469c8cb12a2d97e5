package publish

import (
	"cmp"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/proto/quorum"
)

// noteHindrance keeps what holds up a round that is late. That stays until the next one is.
func noteHindrance[T any](p *Publisher, round *quorum.Round[T], at api.Place, into *api.Obstacle) {
	if cause, late := round.Hindrance(); late {
		p.mu.Lock()
		defer p.mu.Unlock()
		into.At, into.Cause = at, string(cause)
	}
}

// placeOf says what a shard is to a post. term is the one from which the write set out.
func placeOf(s, term shard.Shard, isAuthors bool) api.Place {
	switch {
	case isAuthors:
		return api.AtAuthor
	case term.Content() == shard.People:
		return api.AtCard
	case s.IsHome():
		return api.AtHome
	}
	return api.AtChild
}

// obstacles lists what a pending post waits for. It needs Publisher.mu.
func (j *job) obstacles() (all []api.Obstacle) {
	if !j.hasPass {
		return []api.Obstacle{{At: api.AtGate, Cause: cmp.Or(j.atGate.Cause, api.NotLate)}}
	}
	for i, d := range j.progress {
		if d.hasQuorum() {
			continue
		}
		at := cmp.Or(d.obstacle.At, placeOf(d.term.Shard, d.term.Shard, i == 0))
		obstacle := api.Obstacle{At: at, Cause: cmp.Or(d.obstacle.Cause, api.NotLate)}
		if i == 0 {
			return []api.Obstacle{obstacle} // the others wait for this one
		}
		if at != api.AtCard {
			obstacle.Term = d.term.Name
		}
		all = append(all, obstacle)
	}
	return all
}
