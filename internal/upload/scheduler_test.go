package upload

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"
	"time"
)

const (
	testBudget = 800_000
	testRate   = testBudget / 8
)

// peer drives a scheduler as the transport does, and notes what becomes of each piece of work.
type peer struct {
	Scheduler[*named]
	now        time.Duration
	transcript []string
	sent       map[string]int
	refused    map[string]int
	longest    map[string]time.Duration
	log        []datagram
}

type named struct {
	Work
	name  string
	since time.Duration
}

type datagram struct {
	at    time.Duration
	bytes int
}

func newPeer() *peer {
	return &peer{Scheduler: New[*named](testBudget), sent: map[string]int{}, refused: map[string]int{}, longest: map[string]time.Duration{}}
}

func (p *peer) offer(name string, w Work) *named {
	n := &named{w, name, p.now}
	if paid := p.Take(p.now, w); paid || !p.Admits(p.now, w) {
		p.resume(n, paid)
	} else {
		p.Queue(p.now, w, n)
	}
	return n
}

func (p *peer) resume(n *named, paid bool) {
	if !paid {
		p.refused[n.name]++
		p.transcript = append(p.transcript, fmt.Sprintf("%d refuse %s", p.now.Milliseconds(), n.name))
		return
	}
	p.transcript = append(p.transcript, fmt.Sprintf("%d send %s", p.now.Milliseconds(), n.name))
	p.sent[n.name] += n.Bytes
	p.longest[n.name] = max(p.longest[n.name], p.now-n.since)
	for left := n.Bytes; left > 0; left -= largestDatagram {
		if size := min(left, largestDatagram); p.Clears(p.now, n.Share, size) {
			p.Left(p.now, size)
			p.log = append(p.log, datagram{p.now, size})
		}
	}
}

// pass lets time go by, and wakes only when Pause says so.
func (p *peer) pass(d time.Duration) {
	for end := p.now + d; p.now < end; {
		pause, waiting := p.Pause(p.now)
		if !waiting {
			pause = d
		}
		p.now = min(p.now+pause, end)
		for n, paid, ok := p.Next(p.now); ok; n, paid, ok = p.Next(p.now) {
			p.resume(n, paid)
		}
	}
}

// drain leaves a share, and the pool, with nothing.
func (p *peer) drain(share Share) {
	p.Take(p.now, Work{Share: share, Bytes: int(p.credit.left(share))})
}

func TestTranscripts(t *testing.T) {
	page := func(sender, topic uint64) Work { return Work{Share: Pages, Sender: sender, Topic: topic, Bytes: 5000} }
	for name, c := range map[string]struct {
		story func(*peer)
		want  string
	}{
		"a short share waits, and refuses what would wait too long": {
			func(p *peer) {
				p.drain(Pages)
				for i := range uint64(6) {
					p.offer(fmt.Sprint("page", i), page(i, 0))
				}
			},
			"0 refuse page4, 0 refuse page5, 50 send page0, 100 send page1, 150 send page2, 200 send page3",
		},
		"a backlog takes no other share's burst": {
			func(p *peer) {
				p.offer("post", Work{Share: Posting, Own: true, Bytes: 100_000})
				p.offer("next post", Work{Share: Posting, Own: true, Bytes: 1000})
				p.offer("page", page(1, 0))
				p.offer("heartbeat", Work{Share: Upkeep, Sender: 2, Bytes: 100})
			},
			"0 send post, 0 send page, 0 send heartbeat, 261 send next post",
		},
		"a new sender goes before a flooder's backlog": {
			func(p *peer) {
				p.drain(Pages)
				for range 4 {
					p.offer("flood", page(1, 0))
				}
				p.offer("page", page(2, 0))
			},
			"50 send flood, 100 send page, 150 send flood, 200 send flood, 250 send flood",
		},
		"a small answer does not wait for a page": {
			func(p *peer) {
				p.drain(Pages)
				p.offer("page", page(1, 0))
				p.pass(20 * time.Millisecond)
				p.offer("lookup", Work{Share: Pages, Sender: 2, Bytes: 300})
			},
			"20 send lookup, 53 send page",
		},
		"a crowd counts as one sender": {
			func(p *peer) {
				p.drain(Pages)
				for i := range uint64(4) {
					p.offer("hot", page(i, 7))
				}
				p.offer("rare", page(9, 8))
			},
			"50 send hot, 100 send rare, 150 send hot, 200 send hot, 250 send hot",
		},
		"a flooder does not use up its topic's turns": {
			func(p *peer) {
				p.drain(Pages)
				for range 4 {
					p.offer("flood", page(1, 7))
				}
				p.offer("reader", page(2, 7))
			},
			"50 send flood, 100 send flood, 150 send reader, 200 send flood, 250 send flood",
		},
		"what is given up is not sent": {
			func(p *peer) {
				p.drain(Posting)
				first := p.offer("given up", Work{Share: Posting, Own: true, Bytes: 5000})
				p.offer("post", Work{Share: Posting, Own: true, Bytes: 5000})
				p.Cancel(Posting, first)
			},
			"50 send post",
		},
		"what others have kept waiting is refused after all": {
			func(p *peer) {
				p.drain(Pages)
				p.offer("large", Work{Share: Pages, Sender: 1, Bytes: 60_000})
				p.offer("larger", Work{Share: Pages, Sender: 2, Bytes: 60_001})
				p.offer("small", Work{Share: Pages, Sender: 3, Bytes: 100})
				p.offer("overtaken", Work{Share: Pages, Sender: 4, Bytes: 50_000})
			},
			"0 refuse larger, 4 send small, 251 send overtaken, 651 refuse large",
		},
		"a quiet peer's deep search does not wait": {
			func(p *peer) {
				for range 3 {
					p.offer("read", Work{Share: Asking, Own: true, Bytes: 250_000})
				}
			},
			"0 send read, 0 send read, 0 send read",
		},
	} {
		p := newPeer()
		c.story(p)
		p.pass(time.Second)
		if got := strings.Join(p.transcript, ", "); got != c.want {
			t.Errorf("%s:\n got %s\nwant %s", name, got, c.want)
		}
	}
}

func TestTheTermsAddUp(t *testing.T) {
	percent, bursts := 0.0, pooled
	for _, share := range terms {
		percent, bursts = percent+share.percent, bursts+share.burst
	}
	if percent != 100 || bursts != allBursts {
		t.Errorf("the shares come to %v%%, and their bursts to %v", percent, bursts)
	}
}

// Whichever shares want more than there is, and however much more, they get all of it by their percentages.
func TestMoreLoadNeverMeansLessWork(t *testing.T) {
	const span, step = 20 * time.Second, 10 * time.Millisecond
	for seed := range uint64(30) {
		rng, p := rand.New(rand.NewPCG(seed, 1)), newPeer()
		sizes, wanted := map[Share]int{}, 0.0
		for _, share := range []Share{Upkeep, Pages, Relaying, Guiding, Storing, Vital, Needed, Spare, Signals} {
			if rng.IntN(2) == 0 || share == Pages {
				sizes[share], wanted = 1000+rng.IntN(1000), wanted+terms[share].percent
			}
		}
		overload := 1 + rng.IntN(5)
		for range span / step {
			for share := range Share(NumShares) {
				for range overload * min(sizes[share], 1) {
					p.offer(fmt.Sprint(share), Work{Share: share, Sender: rng.Uint64N(50), Bytes: sizes[share]})
				}
			}
			if p.pass(step); p.now == span/4 {
				clear(p.sent)
			}
		}
		for share, size := range sizes {
			name := fmt.Sprint(share)
			fair := (span - span/4).Seconds() * testRate * terms[share].percent / wanted
			if got := float64(p.sent[name]); math.Abs(got-fair) > fair/20+2*float64(size) {
				t.Errorf("seed %d: share %d sent %.0f bytes, want %.0f", seed, share, got, fair)
			}
			sending := time.Duration(float64(size) / (testRate * terms[share].percent / 100) * float64(time.Second))
			if p.longest[name] > 2*terms[share].patience+sending+ceilingSlot {
				t.Errorf("seed %d: share %d kept an answer waiting for %v", seed, share, p.longest[name])
			}
		}
	}
}

func TestNoSpanPassesTheCeilingAndPressureEndsWithItsCause(t *testing.T) {
	for seed := range uint64(30) {
		rng, p := rand.New(rand.NewPCG(seed, 2)), newPeer()
		var own []*named
		for range 3000 {
			share := Share(rng.IntN(NumShares))
			w := Work{Share: share, Own: share == Asking || share == Posting, Sender: rng.Uint64N(5), Bytes: 1 + rng.IntN(1<<rng.IntN(17))}
			if n := p.offer("", w); w.Own {
				own = append(own, n)
			}
			p.pass(time.Duration(rng.IntN(1<<rng.IntN(8))) * time.Millisecond)
		}
		first, sum := 0, 0
		for _, d := range p.log {
			for sum += d.bytes; d.at-p.log[first].at > ceilingSpan; first++ {
				sum -= p.log[first].bytes
			}
			if sum*8/10 > 1_000_000 {
				t.Fatalf("seed %d: %d bit/s in the span up to %v", seed, sum*8/10, d.at)
			}
		}
		for _, n := range own {
			p.Cancel(n.Share, n)
		}
		p.pass(ceilingSpan)
		for share := range Share(NumShares) {
			if p.Short(p.now, share) {
				t.Errorf("seed %d: share %d is still short", seed, share)
			}
		}
	}
}

func TestWorkThatHasBegunCountsUntilItIsSentOrLapses(t *testing.T) {
	p, begun := newPeer(), 0
	for p.Begin(p.now, Posting, 3000) == 0 {
		begun += 3000
	}
	if burst := int(p.credit.left(Posting)); begun < burst || begun > burst+3000 {
		t.Errorf("%d bytes began at once, with a burst of %d", begun, burst)
	}
	if p.pass(p.Begin(p.now, Posting, 3000)); p.Begin(p.now, Posting, 3000) != 0 {
		t.Error("work that was never sent still holds the share")
	}
}
