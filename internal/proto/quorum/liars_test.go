package quorum

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/dht/overlay"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// Peers 1 and 2 are contacts, replicas, standbys and relays as they please, and name what they please. No other peer answers.
func TestTwoPeersMakeNoQuorumInAnyRoles(t *testing.T) {
	for seed := range uint64(3000) {
		rng := rand.New(rand.NewPCG(seed, 1))
		members, liars := 4+rng.IntN(8), setOf(1, 2)
		someOf := func() (numbers []int) {
			if rng.IntN(2) == 0 {
				return append([]int{1, 2}, rng.Perm(members)[:rng.IntN(3)]...)[:1+rng.IntN(2)]
			}
			return rng.Perm(members)[:1+rng.IntN(min(members, overlay.RoutePeers))]
		}
		var c Canvass[int]
		if rng.IntN(2) == 0 {
			c.Records = func(Target) bool { return true }
		}
		e := Event[int]{At: time.Now(), Link: Link{Self: idOf(99), Members: members, Distrusted: func(peerid.ID) bool { return false }}}
		c.Step(e)
		var calls []Target
		contacts := slices.Clone(liars)
		for range 30 {
			e = Event[int]{At: e.At.Add(time.Duration(rng.IntN(200)) * time.Millisecond), Link: e.Link}
			switch choice := rng.IntN(8); {
			case choice < 2 && len(contacts) > 0:
				e.Route = new(routeTo(someOf()...))
				e.Route.From, contacts = contacts[0], contacts[1:]
			case choice == 2:
				e.LookupOver, contacts = true, nil
			case choice == 3:
				c.AskStandbys()
			case choice == 4:
				c.AskRelay(Target{Peer: liars[rng.IntN(2)], Role: wire.AsRelay + wire.Role(rng.IntN(2))})
			case len(calls) > 0:
				e.Result, calls = &Result[int]{To: calls[0], Reply: wire.Reply[int]{Serving: true, Set: setOf(someOf()...)}}, calls[1:]
			}
			if c.Step(e); e.Route != nil {
				c.Follow(*e.Route)
			}
			calls = append(calls, slices.DeleteFunc(c.Actions().Calls, func(to Target) bool { return !liars.Has(to.ID) })...)
			for _, group := range [][]Answer[int]{c.Answers(), c.Relayed()} {
				if c.Convincing(group, len(group)) {
					t.Fatalf("seed %d: %d answers are a quorum among %d members", seed, len(group), members)
				}
			}
		}
	}
}

func TestOneContactIsNotBelievedAboutANetworkThatIsKnownToBeLarger(t *testing.T) {
	r := roster{members: 9}
	r.addRoute(routeTo(1, 2, 3, 4))
	if r.close(); r.vouchesFor(idOf(1)) {
		t.Error("one contact has named a replica")
	}
}
