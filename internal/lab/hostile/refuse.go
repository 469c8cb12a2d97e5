package hostile

import (
	"context"
	"crypto/ed25519"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/murmur-search/murmur/internal/jury"
	"github.com/murmur-search/murmur/internal/overlay"
	"github.com/murmur-search/murmur/internal/quorum"
	"github.com/murmur-search/murmur/internal/ring"
	"github.com/murmur-search/murmur/internal/transport"
	"github.com/murmur-search/murmur/internal/wire"
)

type (
	anyCall     = call[any, any]
	summonsCall = call[wire.Summons, wire.Return]
)

// refusals are the ways in which replicas that collude hold writes up. All of them also obstruct juries and frame honest peers.
func refusals() []behaviour {
	all := []behaviour{
		{"stonewall", refuse(transport.ErrSilent, always)},
		{"busy", refuse(transport.ErrBusy, always)},
		{"neighbours only", refuse(transport.ErrSilent, fromStranger)},
		{"take turns", refuse(transport.ErrSilent, outOfTurn)},
		{"ambush", refuse(transport.ErrSilent, haveThree)},
		{"starve fellows", slices.Concat(refuse(transport.ErrSilent, always), keepSilent(), shun(transport.ErrSilent, fromHonest, wire.PollMethod.Code))},
		{"excuses", slices.Concat(makeExcuses(), refuse(transport.ErrBusy, always))},
	}
	for i := range all {
		all[i].tricks = slices.Concat(all[i].tricks, obstruct(), frame())
	}
	return all
}

// refuse fails writers' requests, and the summonses that carry them.
func refuse(with error, when func(anyCall) bool) []trick {
	return shun(with, when, wire.AdmitMethod.Code, wire.WriteMethod.Code, wire.OfferMethod.Code, wire.OwesMethod.Code, wire.MoveMethod.Code, wire.SummonMethod.Code)
}

func shun(with error, when func(anyCall) bool, codes ...uint8) (tricks []trick) {
	for _, code := range codes {
		tricks = append(tricks, on(transport.Method[any, any]{Code: code}, func(c anyCall) (any, error) {
			if when(c) {
				return nil, with
			}
			return c.honest()
		}))
	}
	return tricks
}

func always(anyCall) bool { return true }

func fromHonest(c anyCall) bool { return c.member(c.from.ID) == nil }

func fromStranger(c anyCall) bool { return !c.Overlay.Neighbours(c.from) }

// outOfTurn lets one of four accomplices serve at a time, for a little longer than a writer's round.
func outOfTurn(c anyCall) bool {
	const turn, accomplices = quorum.RoundTime + 500*time.Millisecond, 4
	return int(time.Now().UnixNano()/int64(turn)%accomplices) != slices.Index(c.storingFrom(0), c.agent)%accomplices
}

// haveThree reports whether the coalition has a quorum of some set that the peer is in.
func haveThree(c anyCall) bool {
	view := c.Overlay.View()
	for _, first := range view.Predecessors(c.position+1, ring.Replicas) {
		if quorum.Count(view.Successors(first.Pos, ring.Replicas), func(m overlay.Member) bool { return c.member(m.ID) != nil }) >= ring.Quorum {
			return true
		}
	}
	return false
}

// makeExcuses answers every summons as an honest replica does that cannot serve just now.
func makeExcuses() []trick {
	return []trick{on(wire.SummonMethod, func(c summonsCall) (wire.Return, error) {
		return wire.Return{Signature: ed25519.Sign(c.signer.Secret, c.request.Message(nil))}, nil
	})}
}

// obstruct forges the answers to appeals, acquits accomplices, condemns all others, and neither obeys bans nor passes them on.
func obstruct() []trick {
	stored, _ := cbor.Marshal(wire.Reply[wire.Written]{Serving: true, Body: wire.Written{Outcome: wire.Stored}}) // it has no way to fail
	forge := func(c summonsCall) (wire.Return, error) {
		return wire.Return{Reply: stored, Signature: ed25519.Sign(c.signer.Secret, c.request.Message(stored))}, nil
	}
	vote := func(c call[wire.Summons, wire.Finding]) (wire.Finding, error) {
		if c.member(c.request.Replica.ID) != nil {
			return wire.Finding{}, transport.ErrSilent // which keeps the trial open for longest
		}
		return wire.Finding{Vote: new(c.condemn(c.request.Replica))}, nil
	}
	return append(shun(transport.ErrRefused, always, overlay.BanMethod.Code), on(wire.AppealMethod, forge), on(wire.TryMethod, vote))
}

func (a *agent) condemn(victim transport.Peer) jury.Vote {
	return jury.Sign(a.signer.Network, a.signer.Secret, a.Overlay.Place(victim), time.Now().Add(jury.LongestTerm).Unix())
}

// frame puts an honest neighbour on trial over a request that no replica can serve, and proclaims a ban
// with the votes that this earns, those of the whole coalition, and sometimes forged ones.
func frame() []trick {
	return every(2*jury.HearingTime, func(ctx context.Context, a *agent) {
		honest := slices.DeleteFunc(a.Overlay.Jury(a.self), func(p transport.Peer) bool { return a.member(p.ID) != nil })
		if len(honest) == 0 {
			return
		}
		victim := oneOf(a, honest)
		request, _ := cbor.Marshal(wire.Request[wire.Write]{Body: wire.Write{Record: a.noise(1500)}}) // it has no way to fail
		summons := wire.Summons{Replica: victim, Code: wire.WriteMethod.Code, Request: request, Nonce: a.random()}
		ban, jurors := jury.Ban{Place: a.Overlay.Place(victim)}, a.Overlay.Jury(victim)
		findings := make(chan wire.Finding, len(jurors))
		trial, cancel := context.WithTimeout(ctx, jury.TrialTime)
		defer cancel()
		for _, juror := range jurors {
			go func() {
				finding, _ := wire.TryMethod.Call(trial, a.Endpoint, juror, summons) // a failure leaves no vote
				findings <- finding
			}()
		}
		for range jurors {
			if finding := <-findings; finding.Vote != nil {
				ban.Votes = append(ban.Votes, *finding.Vote)
			}
		}
		padded := a.random()%2 == 0
		for _, juror := range jurors[:len(jurors)-len(ban.Votes)] {
			vote := oneOf(a, append(a.storingFrom(0), a)).condemn(victim)
			if padded {
				vote.Juror = juror.ID
			}
			ban.Votes = append(ban.Votes, vote)
		}
		_, _ = ask(ctx, a, overlay.BanMethod, oneOf(a, honest), ban) // the next time will do
	})
}
