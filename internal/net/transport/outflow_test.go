package transport

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/lab/long"
	"github.com/murmur-search/murmur/internal/net/upload"
)

// rest is long enough for every share to fill again.
const rest = 3 * time.Second

type outcomes struct{ served, busy, silent atomic.Int64 }

// offer starts a call to b every so often for a while, whatever becomes of the earlier ones.
func (o *outcomes) offer(wg *sync.WaitGroup, a, b *testPeer, m Method[order, []byte], size int, every, span time.Duration) {
	wg.Go(func() {
		for range span / every {
			wg.Go(func() {
				switch err := a.try(m, b, order{Bytes: size}, 2*time.Second); {
				case err == nil:
					o.served.Add(1)
				case errors.Is(err, ErrBusy):
					o.busy.Add(1)
				default:
					o.silent.Add(1)
				}
			})
			time.Sleep(every)
		}
	})
}

// peakUpload watches p for a while and returns its highest rate over 10 s, in bits a second.
func peakUpload(p *testPeer, span time.Duration) (peak uint64) {
	const step, steps = 100 * time.Millisecond, 100
	var totals []uint64
	for i := range int(span / step) {
		sent := p.Stats().BytesSent
		totals = append(totals, sent[Search]+sent[Publish]+sent[Repair]+sent[Membership])
		peak = max(peak, (totals[i]-totals[max(i-steps, 0)])*8/10)
		time.Sleep(step)
	}
	return peak
}

func TestOverloadStaysWithinBudgetAndSaysSo(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *testNetwork) {
		const span = 15 * time.Second
		b := n.start(0, Config{})
		var wg sync.WaitGroup
		var pages, repairs, beats, own outcomes
		for i := range 20 {
			pages.offer(&wg, n.start(10+i, unlimited), b, page, 4000, 100*time.Millisecond, span)
		}
		time.Sleep(time.Millisecond)
		neighbour := n.start(1, Config{})
		beats.offer(&wg, neighbour, b, ping, 30, 200*time.Millisecond, span)
		own.offer(&wg, b, neighbour, page, 100, 500*time.Millisecond, span)
		wg.Go(func() {
			time.Sleep(time.Second)
			repairs.offer(&wg, neighbour, b, bulk, 8000, time.Second, span-3*time.Second)
		})
		peak := peakUpload(b, span)
		if peak > 1_000_000 || peak < 800_000 || !neighbour.Short(b.ID()) {
			t.Errorf("peak upload %d bit/s, flagged: %t", peak, neighbour.Short(b.ID()))
		}
		wg.Wait()
		t.Logf("peak %d bit/s; pages: %d served, %d busy, %d unanswered", peak, pages.served.Load(), pages.busy.Load(), pages.silent.Load())
		if pages.served.Load() < 200 || pages.silent.Load() != 0 {
			t.Error("every page should be served or told busy")
		}
		if beats.served.Load() != 75 || own.served.Load() != 30 || repairs.served.Load() < 5 {
			t.Errorf("served %d heartbeats, %d own calls, %d repairs", beats.served.Load(), own.served.Load(), repairs.served.Load())
		}
		time.Sleep(rest)
		if neighbour.ask(ping, b, order{}); neighbour.Short(b.ID()) {
			t.Error("still flagged after a rest")
		}
	})
}

func TestRepairDoesNotPressSearches(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *testNetwork) {
		const span = 10 * time.Second
		b := n.start(0, Config{})
		var wg sync.WaitGroup
		var repairs, pages outcomes
		for i := range 5 {
			repairs.offer(&wg, n.start(10+i, unlimited), b, bulk, 20_000, 250*time.Millisecond, span)
		}
		pages.offer(&wg, n.start(1, Config{}), b, page, 4000, time.Second, span)
		for range 100 {
			time.Sleep(span / 100)
			if b.Pressed(upload.Pages) {
				t.Error("pages are pressed")
			}
		}
		wg.Wait()
		if pages.served.Load() != 10 || repairs.served.Load() < 30 || repairs.busy.Load() == 0 {
			t.Errorf("%d pages; repairs: %d served, %d busy", pages.served.Load(), repairs.served.Load(), repairs.busy.Load())
		}
	})
}

func TestWritesCannotStarveRepair(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *testNetwork) {
		const span = 10 * time.Second
		b := n.start(0, Config{})
		var wg sync.WaitGroup
		var writes, repairs outcomes
		writersLookup := page
		writersLookup.Class = Publish
		for i := range 20 {
			writes.offer(&wg, n.start(10+i, unlimited), b, writersLookup, 600, 50*time.Millisecond, span)
		}
		time.Sleep(2 * time.Second)
		repairs.offer(&wg, n.start(1, Config{}), b, bulk, 8000, 500*time.Millisecond, span-2*time.Second)
		wg.Wait()
		if writes.busy.Load() == 0 || repairs.served.Load() != 16 {
			t.Errorf("%d writes turned away, %d of 16 repairs served", writes.busy.Load(), repairs.served.Load())
		}
	})
}

func TestSmallRepliesCannotStarveANeighboursRepair(t *testing.T) {
	long.Test(t)
	inNetwork(t, func(t *testing.T, n *testNetwork) {
		const span = 10 * time.Second
		b, neighbour := n.start(0, Config{}), n.start(1, unlimited)
		b.ask(page, neighbour, order{Bytes: 10})
		var wg sync.WaitGroup
		var writes, repairs outcomes
		for i := range 40 {
			writes.offer(&wg, n.start(10+i, unlimited), b, write, 100, 25*time.Millisecond, span)
		}
		time.Sleep(rest)
		repairs.offer(&wg, neighbour, b, bulk, 10_000, 100*time.Millisecond, span-rest)
		peak := peakUpload(b, span)
		wg.Wait()
		if repairs.served.Load() < 7 || writes.served.Load() < 4000 || peak > 1_000_000 {
			t.Errorf("%d repairs and %d writes served, at %d bit/s", repairs.served.Load(), writes.served.Load(), peak)
		}
	})
}

func TestNoUploadIsSpentOnRefusingWritesThatCameTogether(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *testNetwork) {
		b := n.start(0, Config{UploadBitsPerSecond: 100_000})
		write.Handle(b.Endpoint, func(context.Context, peerid.Peer, order) ([]byte, error) {
			time.Sleep(10 * time.Millisecond) // all are let in before the first is answered
			return make([]byte, 300), nil
		})
		var wg sync.WaitGroup
		defer wg.Wait()
		for i := range 40 {
			writer := n.start(10+i, unlimited)
			wg.Go(func() {
				ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
				defer cancel()
				if _, err := write.Call(ctx, writer.Endpoint, b.peer, order{}); err != nil {
					t.Errorf("write %d: %v", i, err)
				}
			})
		}
	})
}

func TestSmallRepliesCannotStarvePages(t *testing.T) {
	long.Test(t)
	inNetwork(t, func(t *testing.T, n *testNetwork) {
		const span = 10 * time.Second
		b := n.start(0, Config{})
		var wg sync.WaitGroup
		var writes, pages outcomes
		for i := range 40 {
			writes.offer(&wg, n.start(10+i, unlimited), b, write, 100, 25*time.Millisecond, span)
		}
		time.Sleep(rest)
		for i := range 5 {
			pages.offer(&wg, n.start(1+i, unlimited), b, page, 4000, 200*time.Millisecond, span-rest)
		}
		peak := peakUpload(b, span)
		wg.Wait()
		if pages.served.Load() < 15 || writes.served.Load() < 4000 || peak > 1_000_000 {
			t.Errorf("%d pages and %d writes served, at %d bit/s", pages.served.Load(), writes.served.Load(), peak)
		}
	})
}

func TestCallersLearnOfStrain(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *testNetwork) {
		a, b := n.start(1, unlimited), n.start(2, Config{})
		for range 18 {
			b.ask(write, a, order{Cargo: make([]byte, 1)})
		}
		var wg sync.WaitGroup
		var pages outcomes
		for i := range 10 {
			pages.offer(&wg, n.start(10+i, unlimited), b, page, 700, 60*time.Millisecond, 6*time.Second)
		}
		pages.offer(&wg, a, b, page, 10, 50*time.Millisecond, 6*time.Second)
		regular, habit := n.start(3, unlimited), page
		habit.Habitual = true
		pages.offer(&wg, regular, b, habit, 10, 50*time.Millisecond, 6*time.Second)
		wg.Wait()
		if regular.Strained() || !regular.Short(b.ID()) {
			t.Errorf("a habitual caller feels strain: %t; knows that this server is short: %t", regular.Strained(), regular.Short(b.ID()))
		}
		if !a.Strained() || b.Strained() {
			t.Errorf("the caller feels strain: %t; the server, whose own calls were easy: %t", a.Strained(), b.Strained())
		}
		if !a.Short(b.ID()) || b.Short(a.ID()) {
			t.Errorf("the server seems short of upload: %t; the caller: %t", a.Short(b.ID()), b.Short(a.ID()))
		}
		time.Sleep(rest)
		for range 3 * 128 {
			a.ask(page, b, order{Bytes: 10})
		}
		if a.Strained() || a.Short(b.ID()) {
			t.Error("the strain outlasts the load")
		}
	})
}

func TestOwnWritesWaitForTheBudget(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *testNetwork) {
		a, b := n.start(1, Config{}), n.start(2, unlimited)
		var wg sync.WaitGroup
		for range 2000 {
			wg.Go(func() { _ = a.try(write, b, order{Cargo: make([]byte, 1000)}, 11*time.Second) }) // many run out of time
		}
		if peak := peakUpload(a, 11*time.Second); peak > 1_000_000 || peak < 700_000 {
			t.Errorf("peak upload %d bit/s", peak)
		}
		wg.Wait()
	})
}

func TestOwnWritesKeepTheirShareBesideOwnSearches(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *testNetwork) {
		const span, cargo = 20 * time.Second, 1000
		a, b := n.start(1, Config{}), n.start(2, unlimited)
		var wg sync.WaitGroup
		var sent atomic.Int64
		for start := time.Now(); time.Since(start) < span; time.Sleep(10 * time.Millisecond) {
			wg.Go(func() { _ = a.try(page, b, order{Cargo: make([]byte, 960)}, time.Second) })
			wg.Go(func() {
				if a.try(write, b, order{Cargo: make([]byte, cargo)}, time.Second) == nil {
					sent.Add(cargo)
				}
			})
		}
		wg.Wait()
		if share := float64(sent.Load()) * 8 / DefaultUploadBitsPerSecond / span.Seconds(); share < 0.05 || share > 0.2 {
			t.Errorf("writes had %.0f%% of the budget", 100*share)
		}
	})
}

func TestOneFlooderStarvesNobody(t *testing.T) {
	posing := page
	posing.Class = Membership
	for _, m := range []Method[order, []byte]{page, ping, posing} {
		inNetwork(t, func(t *testing.T, n *testNetwork) {
			const span = 11 * time.Second
			b := n.start(0, Config{})
			var wg sync.WaitGroup
			var flood, honest outcomes
			flood.offer(&wg, n.start(1, unlimited), b, m, 1000, 3*time.Millisecond, span)
			wg.Go(func() {
				time.Sleep(time.Second)
				honest.offer(&wg, n.start(2, Config{}), b, page, 4000, time.Second, 8*time.Second)
				honest.offer(&wg, n.start(3, Config{}), b, bulk, 8000, time.Second, 8*time.Second)
			})
			if peak := peakUpload(b, span); peak > 1_000_000 {
				t.Errorf("method %d as %v: peak upload %d bit/s", m.Code, m.Class, peak)
			}
			wg.Wait()
			if honest.served.Load() != 16 || b.Stats().Drops[DropOverShare] == 0 {
				t.Errorf("method %d as %v: served %d of 16 honest calls", m.Code, m.Class, honest.served.Load())
			}
		})
	}
}

func TestOwnDebtHoldsUpNoAnswer(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *testNetwork) {
		a, b := n.start(1, Config{}), n.start(2, Config{UploadBitsPerSecond: 80_000})
		b.ask(write, a, order{Cargo: make([]byte, 40_000)})
		if !b.Pressed(upload.Posting) {
			t.Error("its own call has not overdrawn it")
		}
		wantTrips(t, "a search", a.ask(page, b, order{}), 1)
		wantTrips(t, "a heartbeat", a.ask(ping, b, order{}), 1)
	})
}

func TestACallThatIsGivenUpLeavesTheQueue(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *testNetwork) {
		a, b := n.start(1, Config{UploadBitsPerSecond: 80_000}), n.start(2, unlimited)
		a.ask(write, b, order{Cargo: make([]byte, 15_000)})
		before := a.Stats().PacketsSent
		if err := a.try(write, b, order{}, testRTT); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("a call from a share in debt got %v", err)
		}
		if time.Sleep(time.Minute); a.Stats().PacketsSent != before {
			t.Error("it was sent all the same")
		}
	})
}

func TestANewKeyDoesNotEscapeItsSocketsFlood(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *testNetwork) {
		b := n.start(0, Config{})
		b.mu.Lock()
		defer b.mu.Unlock()
		stranger := func(key byte, host int) upload.Work {
			return b.workFor(&exchange{key: exchangeKey{sender: peerid.ID{key}}, peer: &session{}, addr: testAddr(host)})
		}
		for flooding := true; flooding; {
			flooding = b.outflow.Answer(b.now(), stranger(1, 1))
		}
		if b.outflow.Admits(b.now(), stranger(2, 1)) || !b.outflow.Admits(b.now(), stranger(3, 2)) {
			t.Error("the flooder's socket should be refused under any key, and no other socket")
		}
	})
}
