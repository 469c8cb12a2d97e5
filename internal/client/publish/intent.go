package publish

import (
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/dht/overlay"
	"github.com/murmur-search/murmur/internal/proto/quorum"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// A post must not show under a term unless a purge on another device can find it, even if this one is lost. So its
// terms wait for its author's shard. That can take a new post's intent during the admission, which saves a round trip.

// intend returns nil unless the post is new. It otherwise sends its intent, along the routes of the author's shard that
// are put on the channel, and closes the ticket's intended once a quorum has taken that.
func (j *job) intend(deliveries []*delivery, t *ticket) (routes chan overlay.Route) {
	intent := wire.Intent{ID: j.subject.ID, Unheard: j.unheard(j.subject)}
	for _, d := range deliveries[1:] {
		if d.term.Shard.Content() == shard.Posts {
			intent.Homes = append(intent.Homes, d.term.Shard.Home)
		}
	}
	signer, signs := j.Signer(j.subject.Author)
	if !signs || !j.unheardOf || len(intent.Homes) > wire.MaxIntentTerms || j.mustYield(len(deliveries)) {
		return nil
	}
	intent.Claim = signer.Endorse(intent.Sum())
	routes, remembered := make(chan overlay.Route, overlay.MaxUsualRoutes), j.known.Author
	j.lingering.Go(func() {
		ctx, stop := j.ForRound(t.attempt)
		defer stop()
		round := quorum.Start(ctx, j.Client, routes, quorum.Call(j.Client, wire.IntendMethod, intent))
		defer round.Close()
		round.Follow(overlay.Route{Peers: remembered})
		for round.Next() {
			answers := round.Answers()
			taken := quorum.Agreeing(answers, func(a quorum.Answer[bool]) bool { return a.Body })
			if quorum.Saves(taken) {
				close(t.intended)
				return
			}
			if len(answers)-len(taken) >= ring.Quorum {
				return
			}
		}
	})
	return routes
}

// hasLiveIntent reports whether a round at one of the post's terms may begin before its author's shard has it.
func (j *job) hasLiveIntent() bool {
	return j.Verifier.Now().Sub(j.subject.ID.Time()) < wire.IntentLife
}
