package overlay

import (
	"net/netip"
	"testing"
	"time"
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
