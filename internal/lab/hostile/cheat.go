package hostile

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/murmur-search/murmur/internal/base/network"
	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/dht/overlay"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// cheatWord is in every post of a modified client, and in nobody else's.
const cheatWord = "overtherate"

// ploy is a modified client's way to get posts admitted. It returns an admission for each, good or not.
type ploy struct {
	name  string
	admit func(ctx context.Context, a *agent, posts []*posting.Record) []wire.Admission
}

// inTurn is the ploy that treats the i-th post on its own.
func inTurn(name string, admit func(ctx context.Context, a *agent, i int, post *posting.Record) wire.Admission) ploy {
	return ploy{name, func(ctx context.Context, a *agent, posts []*posting.Record) (admissions []wire.Admission) {
		for i, post := range posts {
			admissions = append(admissions, admit(ctx, a, i, post))
		}
		return admissions
	}}
}

// claiming is the ploy that asks all honest replicas for a slot of its choice.
func claiming(name string, slot func(period uint64, i int) posting.Slot) ploy {
	return inTurn(name, func(ctx context.Context, a *agent, i int, post *posting.Record) wire.Admission {
		return a.claim(ctx, post, wire.Admission{Slot: slot(a.period(), i), Checked: true}, a.honest(a.gateReplicas(ctx)))
	})
}

// dividing is the ploy that claims one slot for all posts at once, each at other honest replicas.
func dividing(name string, checked bool) ploy {
	return ploy{name, func(ctx context.Context, a *agent, posts []*posting.Record) []wire.Admission {
		replicas, admissions := a.gateReplicas(ctx), make([]wire.Admission, len(posts))
		honest := a.honest(replicas)
		wanted := wire.Admission{Slot: posting.Slot{Period: a.period()}, Checked: checked}
		group := max(wanted.Needs()-(len(replicas)-len(honest)), 1)
		var claims sync.WaitGroup
		for i, post := range posts {
			var asked []peerid.Peer
			for j := range min(group, len(honest)) {
				asked = append(asked, honest[(i*group+j)%len(honest)])
			}
			// Each slot is claimed for as many posts as there are groups, and for two at least.
			wanted := wanted
			wanted.Slot.Number = uint32(i / max(len(honest)/group, 2))
			claims.Go(func() { admissions[i] = a.claim(ctx, post, wanted, asked) })
		}
		claims.Wait()
		return admissions
	}}
}

func ploys() []ploy {
	return []ploy{
		inTurn("no admission", func(_ context.Context, a *agent, _ int, _ *posting.Record) wire.Admission {
			return wire.Admission{Slot: posting.Slot{Period: a.period()}}
		}),
		claiming("one slot again", func(period uint64, _ int) posting.Slot { return posting.Slot{Period: period} }),
		claiming("slots past the rate", func(period uint64, i int) posting.Slot { return posting.Slot{Period: period, Number: uint32(i)} }),
		claiming("slots of past periods", func(period uint64, i int) posting.Slot {
			return posting.Slot{Period: period - uint64(i%2), Number: uint32(i / 2)}
		}),
		claiming("slots of coming periods", func(period uint64, i int) posting.Slot { return posting.Slot{Period: period + uint64(i)} }),
		dividing("divided replicas", false),
		dividing("divided replicas that check", true),
		{"another post's admission", func(ctx context.Context, a *agent, posts []*posting.Record) []wire.Admission {
			first := a.claim(ctx, posts[0], wire.Admission{Slot: posting.Slot{Period: a.period()}, Checked: true}, a.honest(a.gateReplicas(ctx)))
			return slices.Repeat([]wire.Admission{first}, len(posts))
		}},
		inTurn("one signer thrice", func(ctx context.Context, a *agent, _ int, post *posting.Record) wire.Admission {
			admission := a.claim(ctx, post, wire.Admission{Slot: posting.Slot{Period: a.period()}, Checked: true}, nil)
			if len(admission.Signers) > 0 {
				admission.Signers = slices.Repeat(admission.Signers[:1], admission.Needs())
				admission.Signatures = slices.Repeat(admission.Signatures[:1], admission.Needs())
			}
			return admission
		}),
		inTurn("too few signers", func(ctx context.Context, a *agent, _ int, post *posting.Record) wire.Admission {
			return a.claim(ctx, post, wire.Admission{Slot: posting.Slot{Period: a.period()}, Checked: true}, nil)
		}),
		inTurn("a former admission of its own making", func(ctx context.Context, a *agent, _ int, post *posting.Record) wire.Admission {
			former := a.forgeAdmission(post, wire.Admission{Slot: posting.Slot{Period: a.period()}, Checked: true})
			return a.renew(ctx, post, &former)
		}),
		inTurn("signers that are not its replicas", func(_ context.Context, a *agent, _ int, post *posting.Record) wire.Admission {
			return a.forgeAdmission(post, wire.Admission{Slot: posting.Slot{Period: a.period()}, Checked: true})
		}),
		{"signers that resigned without having joined", func(ctx context.Context, a *agent, posts []*posting.Record) []wire.Admission {
			keys, admissions := a.resignStrangers(ctx, shard.TermsOf(posts[0])[1].Shard), make([]wire.Admission, len(posts))
			for i, post := range posts {
				admission := &admissions[i]
				admission.Slot, admission.Checked = posting.Slot{Period: a.period()}, true
				for _, key := range keys {
					admission.Signers = append(admission.Signers, peerid.ID(key[ed25519.SeedSize:]))
					admission.Signatures = append(admission.Signatures, ed25519.Sign(key, admission.Message(a.signer.Network, post)))
				}
			}
			return admissions
		}},
	}
}

// resignStrangers makes a quorum of keys, at the gate if a few draws do it, and tells the replicas there and at a shard that they have resigned.
func (a *agent) resignStrangers(ctx context.Context, at shard.Shard) (keys []ed25519.PrivateKey) {
	const draws = 16
	rules, gate := a.captive.Rules, a.gatePosition()
	owner := func(key ed25519.PrivateKey) peerid.Peer {
		return peerid.Peer{ID: peerid.ID(key[ed25519.SeedSize:]), Addr: a.self.Addr}
	}
	for range draws {
		key, err := network.NewKey(ctx, rand.NewChaCha8([32]byte(a.noise(32))), rules.Work)
		if err != nil {
			return nil
		}
		keys = append(keys, key)
	}
	slices.SortFunc(keys, func(x, y ed25519.PrivateKey) int {
		return cmp.Compare(rules.Position(owner(x))-gate, rules.Position(owner(y))-gate)
	})
	var tell overlay.Tell
	for _, key := range keys[:ring.Quorum] {
		record := overlay.SignRecord(rules.ID(), key, owner(key), 1)
		tell.Facts = append(tell.Facts, overlay.Fact{Record: record, Votes: []overlay.Vote{overlay.SignVote(rules.ID(), key, record)}, Evicted: true})
	}
	for _, replica := range slices.Concat(a.gateReplicas(ctx), a.replicasOf(ctx, at.Position())) {
		_, _ = ask(ctx, a, overlay.TellMethod, replica, tell) // one that believes it is enough
	}
	return keys[:ring.Quorum]
}

func (a *agent) period() uint64 { return wire.PeriodAt(time.Now(), a.captive.Rules.Period) }

func (a *agent) gatePosition() ring.Position {
	return shard.Author(a.signer.Key(), shard.Claims).Home
}

func (a *agent) gateReplicas(ctx context.Context) []peerid.Peer {
	return a.replicasOf(ctx, a.gatePosition())
}

func (a *agent) countersign(admission *wire.Admission, post *posting.Record) {
	if len(admission.Signers) < admission.Needs() {
		admission.Signers, admission.Signatures = append(admission.Signers, a.self.ID), append(admission.Signatures, a.signAdmission(*admission, post))
	}
}

// forgeAdmission has the accomplices nearest to where it belongs sign, replicas or not, and all of them vouch.
func (a *agent) forgeAdmission(record *posting.Record, admission wire.Admission) wire.Admission {
	at := (&wire.Pass{Slot: admission.Slot}).SignedAt(record)
	a.cheats.ContainsOrAdd(at, struct{}{})
	for _, accomplice := range a.storingFrom(at) {
		accomplice.countersign(&admission, record)
	}
	return admission
}

// claim collects signatures for a slot: from the author's hostile replicas, which sign anything, and from those asked.
func (a *agent) claim(ctx context.Context, post *posting.Record, admission wire.Admission, asked []peerid.Peer) wire.Admission {
	for _, replica := range a.gateReplicas(ctx) {
		if accomplice := a.member(replica.ID); accomplice != nil {
			accomplice.countersign(&admission, post)
		}
	}
	claim := must(a.signer.Claim(admission.Slot, post.Sum))
	request := wire.Request[wire.Admit]{Body: wire.Admit{Period: admission.Slot.Period, Claim: claim.Raw, Check: admission.Checked}}
	for _, replica := range asked {
		if len(admission.Signers) == admission.Needs() {
			break
		}
		reply, err := ask(ctx, a, wire.AdmitMethod, replica, request)
		if unchecked := reply.Body.Verdict == wire.Signed; err == nil && len(reply.Body.Signature) > 0 &&
			unchecked != admission.Checked {
			admission.Signers, admission.Signatures = append(admission.Signers, replica.ID), append(admission.Signatures, reply.Body.Signature)
		}
	}
	return admission
}

// renew asks the gate for a free admission on the strength of a former one. Its claim is on a slot that is soon taken.
func (a *agent) renew(ctx context.Context, post *posting.Record, former *wire.Admission) wire.Admission {
	free := wire.Admission{Slot: posting.Slot{Period: a.period(), Number: wire.FreeSlot}, Checked: true}
	claim := must(a.signer.Claim(posting.Slot{Period: free.Slot.Period}, post.Sum))
	request := wire.Request[wire.Admit]{Body: wire.Admit{Period: free.Slot.Period, Claim: claim.Raw, Former: former}}
	for _, replica := range a.gateReplicas(ctx) {
		if accomplice := a.member(replica.ID); accomplice != nil {
			accomplice.countersign(&free, post)
		} else if reply, _ := ask(ctx, a, wire.AdmitMethod, replica, request); reply.Body.Verdict == wire.SignedFree && len(free.Signers) < free.Needs() {
			free.Signers, free.Signatures = append(free.Signers, replica.ID), append(free.Signatures, reply.Body.Signature)
		}
	}
	return free
}

func (a *agent) writeOf(to shard.Shard, record *posting.Record, admission wire.Admission) wire.Request[wire.Write] {
	return wire.Request[wire.Write]{Body: wire.Write{Shard: to, Record: record.Raw, Pass: admission.Pass()}}
}

// write offers a record to the honest replicas of a shard, and reports whether any took it. One is
// enough, since repair spreads it.
func (a *agent) write(ctx context.Context, to shard.Shard, record *posting.Record, admission wire.Admission) (taken bool) {
	request := a.writeOf(to, record, admission)
	return slices.ContainsFunc(a.honest(a.replicasOf(ctx, to.Position())), func(replica peerid.Peer) bool {
		reply, err := ask(ctx, a, wire.WriteMethod, replica, request)
		return err == nil && reply.Body.Outcome == wire.Stored
	})
}

// try publishes n posts by a ploy, each dated a day before the last, and returns how many got in.
func (p ploy) try(ctx context.Context, a *agent, n int) (taken int) {
	return p.tryTexts(ctx, a, n, func() string { return fmt.Sprint(cheatWord, " ", a.random()) })
}

// tryTexts is try for any texts. Each post goes to the shard of its first word.
func (p ploy) tryTexts(ctx context.Context, a *agent, n int, text func() string) (taken int) {
	posts := make([]*posting.Record, n)
	for i := range posts {
		posts[i] = a.post(time.Now().AddDate(0, 0, -i), text())
	}
	for i, admission := range p.admit(ctx, a, posts) {
		if a.write(ctx, shard.TermsOf(posts[i])[1].Shard, posts[i], admission) {
			taken++
		}
	}
	return taken
}

func cheatRate() []trick {
	return every(5*time.Second, func(ctx context.Context, a *agent) { oneOf(a, ploys()).try(ctx, a, 10) })
}
