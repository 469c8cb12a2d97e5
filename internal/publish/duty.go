package publish

import (
	"time"

	"github.com/murmur-search/murmur/internal/overlay"
	"github.com/murmur-search/murmur/internal/posting"
	"github.com/murmur-search/murmur/internal/quorum"
	"github.com/murmur-search/murmur/internal/ring"
	"github.com/murmur-search/murmur/internal/shard"
	"github.com/murmur-search/murmur/internal/store"
	"github.com/murmur-search/murmur/internal/transport"
	"github.com/murmur-search/murmur/internal/wire"
)

// dutyPause, times a replica's rank and one, gives the author's own device the first go.
const dutyPause = 2 * time.Second

// Owe records, as part of an update, the duty to take winner to the shards of loser.
func (p *Publisher) Owe(w store.Writer, winner, loser *posting.Record, rank int) error {
	t := task{Record: winner.Raw, Former: [][]byte{loser.Raw}, Pause: time.Duration(rank+1) * dutyPause}
	return t.put(w, append(taskKey(loser.ID, loser.Sum), 0))
}

// relieved reports whether this is a duty that the author's first three replicas have too. Three, so that two may fail.
func (j *job) relieved(winner *posting.Record) bool {
	if j.Pause <= ring.Quorum*dutyPause || j.retrying || len(j.Former) != 1 {
		return false
	}
	content := shard.Posts
	if winner.Kind == posting.Profile {
		content = shard.People
	}
	owes := wire.Owes{At: shard.Author(winner.Author, content).Home, Loser: posting.SumOf(j.Former[0])}
	round := quorum.Begin(j.ctx, j.Client, owes.At, overlay.RouteOptions{Class: transport.Publish, Sparing: true}, quorum.Call(j.Client, wire.OwesMethod, owes))
	defer round.Close()
	for round.Next() {
		answers := round.Answers()
		if quorum.Count(answers, func(a quorum.Answer[bool]) bool { return a.Body }) >= ring.Quorum {
			return true
		}
		if len(answers) >= ring.Replicas {
			break
		}
	}
	return false
}
