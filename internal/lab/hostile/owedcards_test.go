package hostile

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/network"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/lab/fleet"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/node"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// fetchWhileCardIsOwed asks for a post as the first release left it, with no card. Its author's replicas have
// yet to get that through to the card's replicas, which owe none themselves. The peers in upgraded are of that release.
// Newcomers join one by one, each ahead of the card's first holders.
func (w *world) fetchWhileCardIsOwed(upgraded func(author posting.Key) []*device, newcomers int) error {
	post := w.plantPast(1, func(int) string { return word })[0]
	var takesCards atomic.Bool
	card := shard.CardOf(post.ID.Author()).Shard.Position()
	holders := w.from(card)[:7]
	if newcomers > 0 { // others would bring the card long before the last has joined
		holders = w.from(card)
	}
	for _, d := range holders {
		d.rash = true // the card is owed from the start
	}
	w.corrupt(holders, shun(transport.ErrBusy, func(c anyCall) bool {
		return posting.KindOf(c.request.(wire.Request[wire.Write]).Body.Record) == posting.Card && !takesCards.Load()
	}, wire.WriteMethod.Code), shun(transport.ErrBusy, func(anyCall) bool { return !takesCards.Load() },
		wire.SummonMethod.Code, wire.AppealMethod.Code, wire.TryMethod.Code, wire.OfferMethod.Code))
	for _, d := range upgraded(post.Author) {
		d.upgraded = true
	}
	w.start()
	var denied error
	fetch := func(times int) {
		for range times {
			if answer := must(w.reader.Post(w.ctx, post.ID.String())); !answer.Partial && len(answer.Results) == 0 {
				denied = errors.New("a whole answer says that a saved post does not exist")
			}
			time.Sleep(time.Second / 2)
		}
	}
	fetch(20)
	for range newcomers {
		d := w.joinBefore(holders[0], card)
		for began := time.Now(); must(d.Status(w.ctx)).Role != api.Storing; fetch(20) {
			if time.Since(began) > 5*time.Minute {
				w.Fatal("a newcomer does not come to store")
			}
		}
	}
	if newcomers > 0 {
		fetch(120)
		if len(must(w.reader.Post(w.ctx, post.ID.String())).Results) > 0 {
			w.Fatal("the card was no longer owed")
		}
	}
	takesCards.Store(true)
	time.Sleep(time.Minute)
	if later := must(w.reader.Post(w.ctx, post.ID.String())); len(later.Results) != 1 {
		w.Fatal("the card never came")
	}
	return denied
}

// joinBefore starts a peer with an empty store. It has a member's tricks, and a place between a position and that one.
func (w *world) joinBefore(member *device, at ring.Position) *device {
	d := w.add(true)
	w.corrupt([]*device{d}, member.tricks)
	var source [32]byte
	for sources := seeded(d); ; {
		must(sources.Read(source[:]))
		d.Key = must(network.NewKey(w.ctx, rand.NewChaCha8(source), w.rules.Work))
		if w.rules.Position(d.peer())-at < w.rules.Position(member.peer())-at {
			break
		}
	}
	conn, seeds := d.host.Listen(), []netip.AddrPort{member.host.Addr()}
	config := node.Config{Store: d.store, Conn: conn, Rand: rand.NewChaCha8(source), Join: seeds}
	captive := &fleet.Captive{Peer: len(w.all) - 1, Config: &config, Conn: conn, Key: d.Key, Rules: w.rules}
	d.agent = w.coalition.enlist(captive, d.tricks)
	d.agent.rash = true
	if d.Node = must(node.Start(w.ctx, config)); d.Client().Endpoint.ID() != d.peer().ID {
		w.Fatal("the newcomer has drawn another key")
	}
	w.misbehaving.Go(func() { d.agent.run(w.ctx, d.Node) })
	return d
}

func TestALargeUpgradedNetworkDeniesNoPostWhoseCardIsOwed(t *testing.T) {
	for _, members := range []int{24, 136} {
		t.Run(fmt.Sprint(members), func(t *testing.T) {
			simulate(t, members, func(w *world) {
				w.rules.Sparse = true
				w.check(w.fetchWhileCardIsOwed(func(posting.Key) []*device { return w.members }, 0))
				if must(w.reader.Post(w.ctx, posting.FirstAt(1).String())).Partial {
					w.Error("an unknown id is still flagged a minute after the last card")
				}
			})
		})
	}
}

// The card's replicas were never of the first release, as if they had joined since the upgrade.
func TestNewcomersToAnUpgradedNetworkDenyNoPostWhoseCardIsOwed(t *testing.T) {
	simulate(t, 24, func(w *world) {
		w.check(w.fetchWhileCardIsOwed(func(posting.Key) []*device { return honestOf(w.members) }, 0))
		if must(w.reader.Post(w.ctx, posting.FirstAt(1).String())).Partial {
			w.Error("an unknown id is still flagged a minute after the last card")
		}
	})
}

// Twelve real joins leave the card's range to peers that know of the migration only from their fellows.
func TestPeersThatJoinAnUpgradedNetworkDenyNoPostWhoseCardIsOwed(t *testing.T) {
	simulate(t, 24, func(w *world) {
		w.check(w.fetchWhileCardIsOwed(func(posting.Key) []*device { return w.members }, 12))
		if must(w.reader.Post(w.ctx, posting.FirstAt(1).String())).Partial {
			w.Error("an unknown id is still flagged a minute after the last card")
		}
	})
}
