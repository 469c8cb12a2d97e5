package turnstile

import (
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/lab/long"
)

var start = time.Unix(1e9, 0)

func TestTranscripts(t *testing.T) {
	// At a time in ms, some searches end that took so long, and then some ask to begin.
	type step struct{ at, end, took, ask, admitted int }
	for name, steps := range map[string][]step{
		"an idle peer takes a burst, up to a bound": {{ask: 1000, admitted: most}, {at: 10, end: 6, took: 10, ask: 10, admitted: 6}},
		"slow searches short of a crowd are no overload": {
			{ask: crowd, admitted: crowd},
			{at: 1500, end: crowd, took: 1500, ask: 200, admitted: 200},
		},
		"a quick crowd is no overload": {{ask: 200, admitted: 200}, {at: 400, end: 200, took: 400, ask: 200, admitted: 200}},
		"after a slow crowd only a few go at once": {
			{ask: 200, admitted: 200},
			{at: 1100, end: 140, took: 1100, ask: 10, admitted: 0},
			{at: 1200, end: 54, took: 1200, ask: 100, admitted: few - 6},
		},
		"quick answers do not make room faster than their rate": {
			{ask: 250, admitted: 250},
			{at: 900, end: 140, took: 900},
			{at: 1100, end: 110, took: 1100, ask: 100, admitted: 33},
			{at: 1101, end: 33, took: 1, ask: 100, admitted: 0},
			{at: 1200, ask: 100, admitted: 10},
		},
		"it is wary for as long as it refuses, and little longer": {
			{ask: 200, admitted: 200},
			{at: 1500, end: 200, took: 1500},
			{at: 3400, ask: 100, admitted: few},
			{at: 5300, end: few, took: 1900, ask: 100, admitted: few},
			{at: 7300, end: few, took: 2000, ask: 100, admitted: 100},
		},
	} {
		t.Run(name, func(t *testing.T) {
			var gate Turnstile
			for _, s := range steps {
				now, admitted := start.Add(time.Duration(s.at)*time.Millisecond), 0
				for range s.end {
					gate.Leave(now.Add(-time.Duration(s.took)*time.Millisecond), now)
				}
				for range s.ask {
					if gate.Enter(now) {
						admitted++
					}
				}
				if admitted != s.admitted {
					t.Fatalf("%+v: admitted %d", s, admitted)
				}
			}
		})
	}
}

// sharedPeer divides its capacity among the searches under way, so that too many all run out of time.
type sharedPeer struct {
	Turnstile
	capacity float64
	// alone is what a search takes on an idle peer.
	alone    time.Duration
	now      time.Time
	searches []sharedSearch
}

type sharedSearch struct {
	began time.Time
	left  float64
}

func (p *sharedPeer) offer(rate float64, seconds int) (whole, refused int) {
	const tick, deadline = time.Millisecond, 1250 * time.Millisecond
	due := 0.0
	for range seconds * int(time.Second/tick) {
		p.now = p.now.Add(tick)
		for i := range p.searches {
			p.searches[i].left -= tick.Seconds() * min(p.capacity/float64(len(p.searches)), 1/p.alone.Seconds())
		}
		p.searches = slices.DeleteFunc(p.searches, func(s sharedSearch) bool {
			if s.left <= 0 {
				whole++
			} else if p.now.Sub(s.began) < deadline {
				return false
			}
			p.Leave(s.began, p.now)
			return true
		})
		for due += rate * tick.Seconds(); due >= 1; due-- {
			if p.Enter(p.now) {
				p.searches = append(p.searches, sharedSearch{p.now, 1})
			} else {
				refused++
			}
		}
	}
	return whole, refused
}

func TestMoreLoadIsNeverMuchLessWorkAndPassesAtOnce(t *testing.T) {
	long.Test(t)
	const seconds = 30
	for _, capacity := range []float64{33, 80, 200, 1000} {
		// A smaller overload of a slow peer makes no crowd.
		for _, load := range []float64{max(1.2, crowd/capacity), 3, 20} {
			p := &sharedPeer{capacity: capacity, alone: 150 * time.Millisecond, now: start}
			if _, refused := p.offer(0.9*capacity, seconds); refused > 0 {
				t.Errorf("capacity %v: %d refused below it", capacity, refused)
			}
			if whole, _ := p.offer(load*capacity, seconds); float64(whole) < 0.8*capacity*seconds {
				t.Errorf("capacity %v, load %v: %d whole answers a second", capacity, load, whole/seconds)
			}
			p.offer(capacity/2, 1)
			if _, refused := p.offer(capacity/2, seconds); refused > 0 {
				t.Errorf("capacity %v, load %v: %d refused over a second after it", capacity, load, refused)
			}
		}
	}
}

func TestASlowLinkIsNoOverload(t *testing.T) {
	p := &sharedPeer{capacity: 1000, alone: 900 * time.Millisecond, now: start}
	if _, refused := p.offer(100, 30); refused > 0 {
		t.Errorf("%d refused", refused)
	}
}

func TestTheRateIsBackSoonAfterAStall(t *testing.T) {
	p := &sharedPeer{capacity: 200, alone: 10 * time.Millisecond, now: start}
	p.offer(600, 20)
	p.capacity = 0
	p.offer(600, 6)
	p.capacity = 200
	if whole, _ := p.offer(600, 3); whole < 3*200*7/10 {
		t.Errorf("%d whole answers in 3 s", whole)
	}
}

func TestACutIsNoOverload(t *testing.T) {
	p := &sharedPeer{capacity: 0, alone: time.Millisecond, now: start}
	if whole, refused := p.offer(75, 30); whole+refused > 0 {
		t.Errorf("%d whole, %d refused", whole, refused)
	}
}

func TestQuickBurstsDoNotKeepAPeerWary(t *testing.T) {
	for _, c := range []struct{ burst, atOnce int }{{30, 1}, {500, 1}, {40, 20}, {150, 150}} {
		var gate Turnstile
		stallEnds := start.Add(1500 * time.Millisecond)
		for range 2 * crowd {
			gate.Enter(start)
		}
		for range 2 * crowd {
			gate.Leave(start, stallEnds)
		}
		for second := range 10 {
			now, refused := stallEnds.Add(time.Duration(second)*time.Second), 0
			for range c.burst / c.atOnce {
				admitted := 0
				for range c.atOnce {
					if gate.Enter(now) {
						admitted++
					}
				}
				for range admitted {
					gate.Leave(now, now.Add(time.Millisecond))
				}
				now, refused = now.Add(time.Millisecond), refused+c.atOnce-admitted
			}
			if refused > 0 && second > 3 {
				t.Fatalf("%+v: %d refused %d s after the overload", c, refused, second)
			}
		}
	}
}

func TestBurstsOnASlowLinkDoNotKeepAPeerWary(t *testing.T) {
	for _, burst := range []int{30, 60, 90} {
		for _, took := range []time.Duration{400 * time.Millisecond, 900 * time.Millisecond} {
			const every = 1500 * time.Millisecond
			var gate Turnstile
			for range 2 * crowd {
				gate.Enter(start)
			}
			for range 2 * crowd {
				gate.Leave(start, start.Add(every))
			}
			for screen := 1; screen < 20; screen++ {
				now, admitted := start.Add(time.Duration(screen)*every), 0
				for range burst {
					if gate.Enter(now) {
						admitted++
					}
				}
				for range admitted {
					gate.Leave(now, now.Add(took))
				}
				if admitted < burst && screen > 5 {
					t.Fatalf("%d of %d reads of %v are admitted, %v after the stall", admitted, burst, took, now.Sub(start))
				}
			}
		}
	}
}
