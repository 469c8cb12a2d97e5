package overlay

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/lab/simnet"
)

func TestOneWrongSeedDoesNotSetAJoinersTime(t *testing.T) {
	simulate(t, 10, func(w *world) {
		w.grow(6, false)
		seed := w.device(false)
		seed.skew.Store(int64(-time.Hour))
		seed.start()
		w.await("all tables", time.Minute, func() error { return agreeFully(w.peers) })

		for range 8 {
			client := w.device(true)
			client.config = func(c *Config) { c.ClientOnly, c.Seeds = true, []netip.AddrPort{seed.host.Addr()} }
			for client.start(); !client.Joined(); {
				time.Sleep(time.Millisecond)
			}
			if off := time.Since(client.clock.Now()).Abs(); off > time.Second {
				t.Fatalf("it has joined with a time that is %v off", off)
			}
		}
	})
}

func TestPeersThatShareAWrongClockDoNotConfirmItInACut(t *testing.T) {
	simulate(t, 11, func(w *world) {
		others, twins, client := w.twinsAndAClient()
		twins = append(twins, client)
		rightOrInDoubt := func() error { return isRightOrInDoubt(twins...) }

		heal := w.cut(twins, others)
		w.hold("the time in a cut", 2*time.Minute, rightOrInDoubt)
		for _, p := range twins {
			if off := time.Since(p.clock.Now()).Abs(); off > time.Second {
				t.Errorf("the time that it knew is lost, by %v", off)
			}
			p.kill()
			p.start()
		}
		w.hold("the time after a restart in a cut", time.Minute, rightOrInDoubt)
		heal()
		w.hold("the time after the cut", time.Minute, rightOrInDoubt)
		if !twins[0].clock.Confirmed() {
			t.Error("the time stays in doubt")
		}
	})
}

func TestAnIdleClientEndsItsDoubtOfTheTime(t *testing.T) {
	simulate(t, 12, func(w *world) {
		members := w.grow(3, false)
		w.await("all tables", time.Minute, func() error { return agreeFully(w.peers) })
		client := w.device(true)
		client.config = func(c *Config) { c.ClientOnly, c.Seeds = true, []netip.AddrPort{members[0].host.Addr()} }
		client.start()
		time.Sleep(5 * time.Minute)
		client.kill()
		var heals []func()
		for i := range members {
			heals = append(heals, w.cut(members[:i], members[i:]))
		}
		time.Sleep(time.Minute)
		client.start()
		time.Sleep(10 * time.Second)
		if client.clock.Confirmed() {
			t.Fatal("members that are cut off have confirmed the time")
		}

		for _, heal := range heals {
			heal()
		}
		w.await("the time", 30*time.Second, func() error { return isConfirmed(client) })
	})
}

func TestASideOfASplitKeepsTheNetworksTime(t *testing.T) {
	simulate(t, 13, func(w *world) {
		right, fast := w.grow(7, false), []*peer{w.device(false), w.device(false), w.device(false)}
		for _, p := range fast {
			p.skew.Store(int64(time.Hour))
			p.start()
		}
		w.await("all tables", time.Minute, func() error { return agreeFully(w.peers) })
		time.Sleep(time.Minute)

		w.cut(slices.Concat(fast, right[:2]), right[2:])
		w.hold("the time in a split", 3*time.Minute, func() error {
			for _, p := range w.peers {
				if off := time.Since(p.clock.Now()).Abs(); off > time.Second {
					return fmt.Errorf("a peer that is %v is %v off", p.Standing().Level, off)
				}
			}
			return nil
		})
	})
}

// twinsAndAClient starts seven members, and two more and a client on a machine whose clock is an hour slow.
func (w *world) twinsAndAClient() (others, twins []*peer, client *peer) {
	others, twins, client = w.grow(7, false), []*peer{w.device(false), w.device(false)}, w.device(true)
	for _, p := range twins {
		p.skew.Store(int64(-time.Hour))
		p.start()
	}
	w.await("all tables", time.Minute, func() error { return agreeFully(slices.Concat(others, twins)) })
	client.skew.Store(int64(-time.Hour))
	client.config = func(c *Config) { c.ClientOnly = true }
	client.start()
	time.Sleep(time.Minute)
	return others, twins, client
}

func isConfirmed(p *peer) error {
	if !p.clock.Confirmed() {
		return errors.New("it is in doubt")
	}
	return nil
}

func isRightOrInDoubt(peers ...*peer) error {
	for _, p := range peers {
		if off := time.Since(p.clock.Now()).Abs(); off > time.Second && p.clock.Confirmed() {
			return fmt.Errorf("a time that is %v off is confirmed", off)
		}
	}
	return nil
}

func TestMembersThatAreNotAskedKeepTheirSayOnTheTime(t *testing.T) {
	simulate(t, 14, func(w *world) {
		_, twins, client := w.twinsAndAClient()
		for range 180 {
			for _, p := range twins {
				_, _ = client.ping(context.Background(), p.peer(), time.Second)
			}
			w.hold("the client's time", time.Second, func() error { return isRightOrInDoubt(client) })
		}
	})
}

func TestTwoOfNineConfirmNoTimeToAClientThatStartsInACut(t *testing.T) {
	simulate(t, 15, func(w *world) {
		others, twins, client := w.twinsAndAClient()
		w.cut(append(twins, client), others)
		client.kill()
		client.start()
		for _, p := range twins {
			_, _ = client.ping(context.Background(), p.peer(), time.Second)
		}
		w.hold("the client's time", time.Minute, func() error { return isRightOrInDoubt(client) })
	})
}

func TestVisitorsThatHaveLeftSetNobodysTime(t *testing.T) {
	simulate(t, 16, func(w *world) {
		stayers, client := w.grow(5, false), w.device(true)
		client.config = func(c *Config) { c.ClientOnly = true }
		stayers = append(stayers, client.start())
		for i := range 12 {
			visitor := w.device(false)
			visitor.skew.Store(int64(-10 * time.Minute))
			visitor.start()
			time.Sleep(20 * time.Second)
			_, _ = client.ping(context.Background(), visitor.peer(), time.Second)
			if i%2 == 0 {
				visitor.Resign()
			}
			w.hold("the time with a visitor", 5*time.Second, func() error { return isRightOrInDoubt(stayers...) })
			visitor.kill()
			w.hold("the time after a visitor", 20*time.Second, func() error { return isRightOrInDoubt(stayers...) })
		}
	})
}

func TestAClientOnASlowLinkConfirmsTheTime(t *testing.T) {
	simulate(t, 17, func(w *world) {
		w.grow(12, false)
		w.await("all tables", time.Minute, func() error { return agreeFully(w.peers) })
		client := w.device(true)
		client.host.SetLink(simnet.Link{Delay: 600 * time.Millisecond, NAT: true})
		client.config = func(c *Config) { c.ClientOnly = true }
		client.start()
		w.await("the time", 30*time.Second, func() error { return isConfirmed(client) })
	})
}
