package simnet

import (
	"testing"
	"time"
)

func TestThePeakDoesNotDependOnWhenItIsRead(t *testing.T) {
	inBubble(t, Link{}, Link{}, func(t *testing.T, _ *Network, a, b *Conn) {
		const packet = 1000
		want := func(packets int64, what string) {
			t.Helper()
			if got := a.Host().TakePeak(); got != packets*packet {
				t.Errorf("%s: a peak of %d bytes, want %d", what, got, packets*packet)
			}
		}
		for range 100 {
			send(a, b, 1, packet-HeaderBytes)
			time.Sleep(300 * ms)
		}
		want(34, "a steady rate, read late")
		time.Sleep(time.Minute)
		want(33, "what the last 10 s held at that reading")
		want(0, "silence")

		send(a, b, 50, packet-HeaderBytes)
		time.Sleep(PeakSpan - ms)
		want(50, "a burst")
		send(a, b, 20, packet-HeaderBytes)
		time.Sleep(2 * ms)
		send(a, b, 5, packet-HeaderBytes)
		time.Sleep(time.Minute)
		want(70, "two bursts just within 10 s, with a reading between")
	})
}
