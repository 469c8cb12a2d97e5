package overlay

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/lab/long"
	"github.com/murmur-search/murmur/internal/net/transport"
)

func TestAMemberBelievesInItsEvictionOnlyOnTheWordOfThreeMembers(t *testing.T) {
	long.Test(t)
	const outsider = 10
	outsiders := []int{outsider, outsider + 1, outsider + 2}
	for name, c := range map[string]struct {
		voters, informants []int
		believed           bool
	}{
		"made-up votes from two":      {outsiders, []int{1, 2, 1}, false},
		"the liar's own vote thrice":  {[]int{1, 1, 1}, []int{1, 1}, false},
		"the liar and its other keys": {[]int{1, outsider, outsider + 1}, []int{1, outsider}, false},
		"three members' votes":        {[]int{1, 2, 3}, []int{1}, true},
		"unknown voters, from three":  {outsiders, []int{1, 2, 3}, true},
	} {
		for state, running := range map[string]time.Duration{"new": time.Second, "steady": troubleMemory + time.Second} {
			t.Run(name+", "+state, func(t *testing.T) {
				simulate(t, 37, func(w *world) {
					var eviction atomic.Pointer[Fact]
					w.intercept = func(*peer) transport.Interceptor { return addingToExchanges(&eviction) }
					w.prepared(outsider, len(outsiders))
					time.Sleep(running)
					victim := w.peers[0]
					var voters []*peer
					for _, i := range c.voters {
						voters = append(voters, w.peers[i])
					}
					before := victim.Standing().Breaks
					for _, i := range c.informants {
						w.peers[i].host.SetLink(w.link(false))
						eviction.Store(new(w.votes(victim, voters...)))
						if _, err := victim.syncNear(w.t.Context(), w.peers[i].peer()); err != nil {
							w.t.Fatal(err)
						}
					}
					if believed := victim.Standing().Breaks != before || !victim.IsMember(); believed != c.believed {
						w.t.Errorf("believed: %t", believed)
					}
				})
			})
		}
	}
}

// addingToExchanges shows a fact to its subject, once.
func addingToExchanges(fact *atomic.Pointer[Fact]) transport.Interceptor {
	return func(_ context.Context, _ uint8, from peerid.Peer, _ any, next func() (any, error)) (any, error) {
		honest, err := next()
		reply, isExchange := honest.(ExchangeReply)
		if f := fact.Load(); isExchange && f != nil && f.Record.Peer.ID == from.ID && fact.CompareAndSwap(f, nil) {
			reply.Facts = append(reply.Facts, *f)
			return reply, err
		}
		return honest, err
	}
}
