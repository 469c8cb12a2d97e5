package run

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/lab/fleet"
	"github.com/murmur-search/murmur/internal/lab/history"
	"github.com/murmur-search/murmur/internal/lab/plan"
)

// surveyRate is how many ranges are drawn in a second, for each peer.
const surveyRate = 0.01

// blackOut kills the victims that return. The plan has those that do not among its departures.
func (r *runner) blackOut() {
	s := &r.Settings
	span := cmp.Or(s.BlackoutFor, s.For-s.BlackoutAt)
	r.rec.Add(history.Phase{Name: history.Blackout, From: s.BlackoutAt, To: s.BlackoutAt + span})
	if r.first != nil {
		r.requests.Go(func() { r.survey(s.BlackoutAt + span) })
	}
	if s.BlackoutFor > 0 && r.now() < s.BlackoutAt+span {
		dark := &strike{runner: r, Fault: plan.Fault{Kind: plan.PowerMany, At: s.BlackoutAt, Span: span}}
		dark.kill(r.fleet.Select(func(p *fleet.Peer) bool { return p.Dark }))
	}
}

// survey reads ranges that kept their majority. An answer does not say which ranges it needed,
// so it searches for words that no post has: each needs only its home.
func (r *runner) survey(until time.Duration) {
	rng := r.plan.Rand("survey", r.Machine)
	gap := time.Duration(float64(time.Second) / surveyRate / float64(len(r.fleet.Peers)))
	for r.sleep(gap) && r.now() < until {
		word, due := fmt.Sprint("survey", rng.Uint32()), r.now()
		c, ok := r.member(rng.Uint64())
		if ok && r.plan.KeepsMajority(r.first.Successors(shard.Word(word).Shard.Position())) {
			c.occasion = history.KeptMajority
			r.requests.Go(func() { c.search(due, api.Request{Query: word}, "") })
		}
	}
}

// pathOf also notes, in a sample with a blackout, whether the search looked up a range that may have lost its majority.
func (r *runner) pathOf(op history.Op, calls []history.Call) history.Path {
	path := history.PathOf(calls, op.End-op.Start)
	if r.first != nil && r.Settings.IsSample() {
		path.Stricken = slices.ContainsFunc(calls, func(c history.Call) bool {
			return c.Sought != 0 && !r.plan.KeepsMajority(r.first.Successors(ring.Position(c.Sought)))
		})
	}
	return path
}
