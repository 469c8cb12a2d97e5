package summons

import (
	"context"
	"time"

	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/dht/jury"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// spareVotesTime is the wait for more votes than a ban needs, since other tables may not count every juror.
const spareVotesTime = time.Second

// prosecute has a replica's jury try it, and proclaims their votes.
func (c *Court) prosecute(s wire.Summons) {
	if !c.Overlay.Present(c.ctx, s.Replica) {
		return // if that lasts, it is evicted as silent
	}
	ctx, cancel := context.WithTimeout(c.ctx, jury.TrialTime)
	defer cancel()
	jurors := c.Overlay.Jury(s.Replica)
	votes := async.FanOut(c.work.TryGo, jurors, func(juror peerid.Peer) *jury.Vote {
		finding, _ := wire.TryMethod.Call(ctx, c.Endpoint, juror, s) // a failure leaves no vote
		if finding.Vote != nil && finding.Vote.Juror != juror.ID {
			return nil
		}
		return finding.Vote
	})
	ban := jury.Ban{Place: c.Overlay.Place(s.Replica)}
	for range jurors {
		if v := <-votes; v != nil && c.Overlay.Signed(*v, ban.Place) {
			if ban.Votes = append(ban.Votes, *v); len(ban.Votes) == jury.Needed(len(jurors)) {
				time.AfterFunc(spareVotesTime, cancel)
			}
		}
	}
	c.Overlay.Proclaim(ban)
}

// serveTrial summons a replica until it answers or has earned this peer's vote.
func (c *Court) serveTrial(ctx context.Context, from peerid.Peer, s wire.Summons) (wire.Finding, error) {
	if !c.hasCase(&s) || !c.Overlay.Neighbours(c.Overlay.Caller(from)) {
		return wire.Finding{}, errNoCase
	}
	if !c.joined.allow(parties{from.ID, s.Replica.ID}) {
		return wire.Finding{}, transport.ErrBusy
	}
	var trial jury.Trial
	m, compelled := c.matterBefore(&s)
	admitted := c.followAdmission(ctx, m, compelled)
	// Hearings keep their distance whatever the replica does, so that a trial outlasts a brief trouble or a brief good turn.
	for next := time.Now(); trial.Verdict == jury.Open && async.Sleep(ctx, time.Until(next)); {
		if !c.heard.allow(parties{against: s.Replica.ID}) {
			return wire.Finding{}, transport.ErrBusy
		}
		next = time.Now().Add(jury.HearingTime)
		trial.Hear(c.hear(ctx, &s))
	}
	if trial.Verdict == jury.Guilty && (!trial.RestsOnExcuses() || admitted()) {
		if vote, ok := c.Overlay.Condemn(s.Replica); ok {
			return wire.Finding{Vote: &vote}, nil
		}
	}
	return wire.Finding{}, nil
}

// followAdmission checks the admission of a request under a precedent as its trial opens. The function that it
// returns checks again, and so reports whether an honest replica could have taken the record at every hearing.
func (c *Court) followAdmission(ctx context.Context, m Matter, compelled bool) (held func() bool) {
	if !compelled || m.Admitted == nil {
		return func() bool { return compelled }
	}
	check := func() bool {
		ctx, cancel := context.WithTimeout(ctx, jury.HearingTime)
		defer cancel()
		return m.Admitted(ctx)
	}
	atFirst := make(chan bool, 1)
	c.work.Go(func() { atFirst <- check() })
	return func() bool { return <-atFirst && check() }
}

// hear summons a replica once. One that does not answer gets its full time, and is pinged before and after.
func (c *Court) hear(ctx context.Context, s *wire.Summons) (h jury.Hearing) {
	began := time.Now()
	present := make(chan bool, 1)
	c.work.Go(func() { present <- c.Overlay.Present(ctx, s.Replica) })
	answer, answered := c.summon(ctx, s)
	h.Answered, h.Evaded = answered, answered && c.evades(s, answer.Reply)
	h.Present = answered && !h.Evaded || <-present
	if !answered && h.Present {
		h.Present = async.Sleep(ctx, jury.HearingTime-time.Since(began)) && c.Overlay.Present(ctx, s.Replica)
	}
	h.Took = time.Since(began)
	return h
}

// evades reports whether a reply is an excuse. It takes a precedent that still holds, and is from the set in this
// peer's view.
func (c *Court) evades(s *wire.Summons, reply []byte) bool {
	m, compelled := c.matterBefore(s)
	if !compelled {
		return false
	}
	_, named := c.replicasOf(m)
	return named && m.Weigh(reply, s.Replica.ID) == Excuse
}
