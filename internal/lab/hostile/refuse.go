package hostile

import (
	"context"
	"crypto/ed25519"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/dht/jury"
	"github.com/murmur-search/murmur/internal/dht/lease"
	"github.com/murmur-search/murmur/internal/dht/overlay"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/proto/quorum"
	"github.com/murmur-search/murmur/internal/proto/wire"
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
		{"no lease", plead(func(anyCall) wire.Reply[any] { return wire.Reply[any]{} })},
		{"another set", plead(func(c anyCall) wire.Reply[any] { return wire.Reply[any]{Set: lease.Set{c.self}} })},
		{"no admission", plead(func(anyCall) wire.Reply[any] { return wire.Reply[any]{Serving: true} })},
		{"serve at the last moment", slices.Concat(serveWhenCompelled(), shun(transport.ErrBusy, always, wire.AdmitMethod.Code, wire.WriteMethod.Code, wire.OfferMethod.Code))},
		{"starve and plead", slices.Concat(makeExcuses(), refuse(transport.ErrBusy, always), keepSilent(), shun(transport.ErrSilent, fromHonest, wire.PollMethod.Code))},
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
		return c.signed(&c.request, nil), nil
	})}
}

func (a *agent) signed(s *wire.Summons, reply []byte) wire.Return {
	return wire.Return{Reply: reply, Signature: ed25519.Sign(a.signer.Secret, s.Message(reply))}
}

// plead gives writers and summonses an excuse in a well-formed reply. Where it claims to serve, it finds no admission, or a ration of none.
func plead(excuse func(anyCall) wire.Reply[any]) []trick {
	reply := func(c anyCall, code uint8) wire.Reply[any] {
		r := excuse(c)
		if r.Body = (wire.Written{Outcome: wire.NotAdmitted}); code == wire.AdmitMethod.Code {
			r.Body = wire.Ruling{Verdict: wire.Rationed}
		}
		return r
	}
	return []trick{
		pleadTo(wire.WriteMethod, reply), pleadTo(wire.OfferMethod, reply), pleadTo(wire.AdmitMethod, reply),
		on(wire.SummonMethod, func(c summonsCall) (wire.Return, error) {
			encoded, err := cbor.Marshal(reply(anyCall{agent: c.agent}, c.request.Code))
			return c.signed(&c.request, encoded), err
		}),
	}
}

func pleadTo[Req, Rep any](method transport.Method[Req, wire.Reply[Rep]], reply func(anyCall, uint8) wire.Reply[any]) trick {
	return on(method, func(c call[Req, wire.Reply[Rep]]) (wire.Reply[Rep], error) {
		r := reply(anyCall{agent: c.agent}, method.Code)
		return wire.Reply[Rep]{Serving: r.Serving, Set: r.Set, Body: r.Body.(Rep)}, nil
	})
}

// serveWhenCompelled keeps its place, by serving a record just before its excuses would convict it.
func serveWhenCompelled() []trick {
	first := newTable[*agent, time.Time]()
	return []trick{on(wire.SummonMethod, func(c summonsCall) (wire.Return, error) {
		if c.request.Precedent != nil {
			first.ContainsOrAdd(c.agent, time.Now())
		}
		if since, ok := first.Get(c.agent); !ok || time.Since(since) < jury.Ripening {
			return c.signed(&c.request, nil), nil
		}
		return c.honest()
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

func (a *agent) condemn(victim peerid.Peer) jury.Vote {
	return jury.Sign(a.signer.Network, a.signer.Secret, a.Overlay.Place(victim), time.Now().Add(jury.LongestTerm).Unix())
}

// frame puts an honest neighbour on trial over a request that no replica can serve, and proclaims a ban
// with the votes that this earns, those of the whole coalition, and sometimes forged ones.
func frame() []trick {
	return every(2*jury.HearingTime, func(ctx context.Context, a *agent) {
		honest := slices.DeleteFunc(a.Overlay.Jury(a.self), func(p peerid.Peer) bool { return a.member(p.ID) != nil })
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
