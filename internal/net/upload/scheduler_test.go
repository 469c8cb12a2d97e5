package upload

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/lab/long"
)

const (
	testBudget = 800_000
	testRate   = testBudget / 8
)

// peer drives a scheduler as the transport does, and notes what becomes of each answer and call.
type peer struct {
	Scheduler[*named]
	now        time.Duration
	transcript []string
	sent       map[string]int
	log        []datagram
}

type named struct {
	name  string
	share Share
	bytes int
}

type datagram struct {
	at    time.Duration
	bytes int
}

func newPeer() *peer { return &peer{Scheduler: New[*named](testBudget), sent: map[string]int{}} }

func (p *peer) answer(name string, w Work) {
	if p.Answer(p.now, w) {
		p.send(&named{name, w.Share, w.Bytes})
	} else {
		p.transcript = append(p.transcript, fmt.Sprintf("%d refuse %s", p.now.Milliseconds(), name))
	}
}

func (p *peer) call(name string, share Share, bytes int) *named {
	n := &named{name, share, bytes}
	if p.Call(p.now, share, bytes, n) {
		p.send(n)
	}
	return n
}

func (p *peer) send(n *named) {
	p.transcript = append(p.transcript, fmt.Sprintf("%d send %s", p.now.Milliseconds(), n.name))
	for left := n.bytes; left > 0; left -= largestDatagram {
		if size := min(left, largestDatagram); p.Clears(p.now, n.share, size) {
			p.Left(p.now, size)
			p.log = append(p.log, datagram{p.now, size})
			p.sent[n.name] += size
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
		for n, ok := p.Next(p.now); ok; n, ok = p.Next(p.now) {
			p.send(n)
		}
	}
}

// leave takes the pool, and all of a share but some bytes.
func (p *peer) leave(share Share, bytes float64) { p.credit.spend(share, p.credit.left(share)-bytes) }

func TestTranscripts(t *testing.T) {
	page := func(sender, topic uint64) Work { return Work{Share: Pages, Sender: sender, Topic: topic, Bytes: 5000} }
	for name, c := range map[string]struct {
		story func(*peer)
		want  string
	}{
		"a short share refuses pages, and still answers lookups": {
			func(p *peer) {
				p.leave(Pages, 12_000)
				p.answer("page", page(1, 0))
				p.answer("page", page(2, 0))
				p.answer("lookup", Work{Share: Pages, Sender: 3, Bytes: 300})
				p.pass(50 * time.Millisecond)
				p.answer("page", page(2, 0))
			},
			"0 send page, 0 refuse page, 0 send lookup, 50 send page",
		},
		"a backlog waits, and takes no other share's burst": {
			func(p *peer) {
				p.leave(Posting, 1000)
				p.call("post", Posting, 21_000)
				p.call("next post", Posting, 1000)
				p.answer("page", page(1, 0))
				p.answer("heartbeat", Work{Share: Upkeep, Sender: 2, Bytes: 100})
			},
			"0 send post, 0 send page, 0 send heartbeat, 251 send next post",
		},
		"a flooder is refused before anyone else": {
			func(p *peer) {
				p.leave(Pages, 26_000)
				for range 3 {
					p.answer("flood", page(1, 0))
				}
				p.answer("page", page(2, 0))
			},
			"0 send flood, 0 send flood, 0 refuse flood, 0 send page",
		},
		"a crowd counts as one sender": {
			func(p *peer) {
				p.leave(Pages, 26_000)
				for i := range uint64(3) {
					p.answer("hot", page(i, 7))
				}
				p.answer("rare", page(9, 8))
			},
			"0 send hot, 0 send hot, 0 refuse hot, 0 send rare",
		},
		"a flooder does not use up its topic's part": {
			func(p *peer) {
				p.leave(Pages, 26_000)
				for range 3 {
					p.answer("flood", page(1, 7))
				}
				p.answer("reader", page(2, 7))
			},
			"0 send flood, 0 send flood, 0 refuse flood, 0 send reader",
		},
		"what a lease depends on may run into debt, which turns no writer away": {
			func(p *peer) {
				p.leave(Copying, 0)
				p.answer("pull", Work{Share: Copying, Sender: 1, Bytes: 5000})
				p.transcript = append(p.transcript, fmt.Sprint("a write of middle rank: ", p.AdmitsRank(p.now, Storing, 0.5)))
			},
			"0 send pull, a write of middle rank: true",
		},
		"acknowledgements have a second share only while readers are short": {
			func(p *peer) {
				p.leave(Copying, 0)
				p.transcript = append(p.transcript, fmt.Sprint("beside copies: ", p.AdmitsAck(p.now, 0.5)))
				p.leave(Pages, 0)
				p.transcript = append(p.transcript, fmt.Sprint("beside pages: ", p.AdmitsAck(p.now, 0.5)))
			},
			"beside copies: false, beside pages: true",
		},
		"a call that is given up is not sent": {
			func(p *peer) {
				p.leave(Posting, -1000)
				first := p.call("given up", Posting, 5000)
				p.call("post", Posting, 5000)
				p.Cancel(Posting, first)
			},
			"10 send post",
		},
		"a quiet peer's deep search does not wait": {
			func(p *peer) {
				for range 3 {
					p.call("read", Asking, 200_000)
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

// Whichever shares want more than there is, and however much more, they get all of it, and each its part.
func TestMoreLoadNeverMeansLessWork(t *testing.T) {
	long.Test(t)
	const span, step = 20 * time.Second, 10 * time.Millisecond
	for seed := range uint64(30) {
		rng, p := rand.New(rand.NewPCG(seed, 1)), newPeer()
		sizes, wanted := map[Share]int{}, 0.0
		for share := range Share(NumShares) {
			if share != Asking && share != Posting && rng.IntN(2) == 0 || share == Pages {
				sizes[share], wanted = 1000+rng.IntN(1000), wanted+terms[share].weight
			}
		}
		overload := 1 + rng.IntN(5)
		for range span / step {
			for share := range Share(NumShares) {
				for range overload * min(sizes[share], 1) {
					p.answer(fmt.Sprint(share), Work{Share: share, Sender: rng.Uint64N(50), Bytes: sizes[share]})
				}
			}
			if p.pass(step); p.now == span/4 {
				clear(p.sent)
			}
		}
		budget, total := (span-span/4).Seconds()*testRate, 0.0
		for share, size := range sizes {
			got, part := float64(p.sent[fmt.Sprint(share)]), budget*terms[share].weight/(wanted+terms[reserve].weight)
			if total += got; got < part*0.95-2*float64(size) {
				t.Errorf("seed %d: share %d sent %.0f bytes, want %.0f", seed, share, got, part)
			}
		}
		if math.Abs(total-budget) > budget/20 {
			t.Errorf("seed %d: %.0f bytes were sent, of a budget of %.0f", seed, total, budget)
		}
	}
}

func TestNoSpanPassesTheCeilingAndPressureEndsWithItsCause(t *testing.T) {
	for seed := range uint64(30) {
		rng, p := rand.New(rand.NewPCG(seed, 2)), newPeer()
		var calls []*named
		for range 3000 {
			if share, bytes := Share(rng.IntN(NumShares)), 1+rng.IntN(1<<rng.IntN(17)); share == Asking || share == Posting {
				calls = append(calls, p.call("", share, bytes))
			} else {
				p.answer("", Work{Share: share, Sender: rng.Uint64N(5), Bytes: bytes})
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
		for _, n := range calls {
			p.Cancel(n.share, n)
		}
		p.pass(ceilingSpan)
		for share := range Share(NumShares) {
			if p.Short(p.now, share) {
				t.Errorf("seed %d: share %d is still short", seed, share)
			}
		}
	}
}

func TestOnlyWorkThatCannotWaitStrainsAPeer(t *testing.T) {
	for _, c := range []struct {
		pageBytes int // in each hundredth of a second
		strained  bool
	}{{0, false}, {400, false}, {700, true}} {
		p := newPeer()
		for i := range uint64(1000) {
			p.call("post", Posting, 2000)
			p.answer("copy", Work{Share: Spare, Bytes: 2000})
			p.answer("page", Work{Share: Pages, Sender: i, Bytes: c.pageBytes})
			p.pass(10 * time.Millisecond)
		}
		if p.Strained(p.now) != c.strained || p.sent["page"] != 1000*c.pageBytes {
			t.Errorf("with pages of %d bytes beside a backlog, strained is %t and %d bytes of them went", c.pageBytes, !c.strained, p.sent["page"])
		}
	}
}

// A read of 64 lanes sends 150 kB.
func TestASearchBorrowsBesideABacklogButNotBesideReaders(t *testing.T) {
	for share, borrows := range map[Share]bool{Spare: true, Needed: true, Pages: false} {
		p := newPeer()
		for range 2000 {
			for i := range uint64(2) {
				p.answer("other", Work{Share: share, Sender: uint64(p.now) + i, Bytes: 1000})
			}
			p.pass(10 * time.Millisecond)
		}
		for range 150 {
			p.call("read", Asking, 1000)
		}
		if sent := p.sent["read"]; sent == 150_000 != borrows {
			t.Errorf("beside share %d it sent %d bytes at once", share, sent)
		}
		for range 150 {
			p.call("read", Asking, 1000)
		}
		if p.ceiling.wait(p.now, Pages) > 0 {
			t.Errorf("beside share %d it has left readers no room under the ceiling", share)
		}
	}
}

func TestAnUrgentSearchBorrowsALittleBesideReaders(t *testing.T) {
	p := newPeer()
	for range 2000 {
		for i := range uint64(2) {
			p.answer("other", Work{Share: Pages, Sender: uint64(p.now) + i, Bytes: 1000})
		}
		p.pass(10 * time.Millisecond)
	}
	p.Urge(p.now + time.Second)
	for range 300 {
		p.call("read", Asking, 1000)
	}
	if sent := p.sent["read"]; sent < testRate || sent > 3*testRate/2 || p.ceiling.wait(p.now, Pages) > 0 {
		t.Errorf("it sent %d bytes at once, and readers wait for %v", sent, p.ceiling.wait(p.now, Pages))
	}
}

func TestReadersPayForASearchOnlyOnceTheCeilingIsNear(t *testing.T) {
	p := newPeer()
	for range 200 {
		p.call("read", Asking, 1000)
	}
	for second := range 20 {
		clear(p.sent)
		for range 100 {
			for i := range uint64(4) {
				p.answer("page", Work{Share: Pages, Sender: uint64(p.now) + i, Bytes: 400})
			}
			if p.pass(10 * time.Millisecond); p.ceiling.wait(p.now, Pages) > 0 {
				t.Fatalf("it has reached the ceiling in second %d", second)
			}
		}
		if second == 0 && p.sent["page"] < testRate {
			t.Errorf("readers had %d bytes in the search's second", p.sent["page"])
		}
	}
	if debt := p.Debt(p.now); debt > 0 {
		t.Errorf("a debt of %v is left", debt)
	}
}

func TestAPeerThatSearchesWithoutEndIsNeverSilent(t *testing.T) {
	p := newPeer()
	for second := range 40 {
		clear(p.sent)
		for range 100 {
			for !p.Short(p.now, Asking) || p.claimed[Asking] == 0 {
				p.call("read", Asking, 1000)
			}
			p.pass(10 * time.Millisecond)
		}
		if p.sent["read"] < testRate*2/5 {
			t.Errorf("it sent %d bytes in second %d", p.sent["read"], second)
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

func TestFewSendersAnswerForAnothersFlood(t *testing.T) {
	const senders = 50_000
	var r recent
	rng, blamed := rand.New(rand.NewPCG(1, 3)), 0
	r.note(Work{Sender: rng.Uint64(), Bytes: 1 << 20})
	for range senders {
		if r.had(Work{Sender: rng.Uint64()}) > 0 {
			blamed++
		}
	}
	if blamed > senders/1000 {
		t.Errorf("%d of %d senders are held to the flooder's part", blamed, senders)
	}
}
