package search

import (
	"context"
	"math/bits"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/client/meter"
)

const (
	// readBytes is about what a lookup and a read of a usual page take of a reader's upload.
	readBytes = 1500
	// streamsShare is the part of the upload budget that all live searches share, so that the member's own searches have the rest.
	streamsShare = 0.75
)

// streamPace shares out the upload of a peer's live searches.
type streamPace struct {
	bytes *rate.Limiter
	// Turns within a factor of two in size queue in one line, so that they do not all fall due together.
	// The lines pay a read each by turns, so that a long turn does not hold up short ones.
	// Streams that holders watch for seldom read, and queue apart from those that never stop.
	lines, watchedLines lines
	// subscriptions counts those of all streams.
	subscriptions atomic.Int64
}

type lines [bits.UintSize]chan struct{}

func newStreamPace(budgetBitsPerSecond int) *streamPace {
	pace := &streamPace{bytes: rate.NewLimiter(rate.Inf, 0)}
	if budgetBitsPerSecond >= 0 {
		perSecond := streamsShare * float64(budgetBitsPerSecond) / 8
		pace.bytes = rate.NewLimiter(rate.Limit(perSecond), max(int(perSecond/4), costOf(api.MaxLimit)))
	}
	for i := range pace.lines {
		pace.lines[i], pace.watchedLines[i] = make(chan struct{}, 1), make(chan struct{}, 1)
	}
	return pace
}

// mostSubscriptions take half of the share to renew their watches. More would leave too little for reads.
func (p *streamPace) mostSubscriptions() float64 {
	return float64(p.bytes.Limit()) / 2 / watchBytes * seatTurn.Seconds()
}

// timeToSend is how long the requests of some reads take to leave, beyond those that go at once.
func (p *streamPace) timeToSend(reads int) time.Duration {
	queued := max(reads*readBytes-p.bytes.Burst(), 0)
	return time.Duration(float64(queued) / float64(p.bytes.Limit()) * float64(time.Second))
}

// pay waits until the share allows some reads, of which the first is for want results.
func (p *streamPace) pay(ctx context.Context, reads, want int) {
	p.payIn(ctx, &p.lines, reads, want, func(int) {})
}

// payIn calls paid after each read's bytes.
func (p *streamPace) payIn(ctx context.Context, among *lines, reads, want int, paid func(bytes int)) {
	line := among[bits.Len(uint(reads))]
	select {
	case line <- struct{}{}:
		defer func() { <-line }()
	case <-ctx.Done():
		return
	}
	for cost := costOf(want); reads > 0; reads, cost = reads-1, readBytes {
		if !async.Sleep(ctx, p.bytes.ReserveN(time.Now(), cost).Delay()) {
			return
		}
		paid(cost)
	}
}

// costOf is twice readBytes for the longest page.
func costOf(want int) int {
	return readBytes + readBytes*max(want-api.DefaultLimit, 0)/(api.MaxLimit-api.DefaultLimit)
}

// readBill is what a stream pays before its next quest: the reads that it expects, and those that the last made beyond
// what was expected.
type readBill struct {
	subscriptions  *subscriptions
	expected, owed int
	// waited is called after each turnEvery of a wait, with the part that its own reads took of the share.
	waited func(own time.Duration)
	// dragged is called after each turnEvery of a quest.
	dragged func()
}

// pay settles what is owed, and some more reads.
func (b *readBill) pay(ctx context.Context, reads, want int) {
	if reads, b.owed = reads+b.owed, 0; reads == 0 {
		return
	}
	pace := b.subscriptions.streamPace()
	among := &pace.lines
	if b.subscriptions.isPosted() {
		among = &pace.watchedLines
	}
	var own atomic.Int64
	ticking(func() {
		meter.AwaitCredit(ctx)
		pace.payIn(ctx, among, reads, want, func(bytes int) { own.Add(int64(bytes)) })
	}, func() {
		b.waited(time.Duration(float64(own.Swap(0)) / float64(pace.bytes.Limit()) * float64(time.Second)))
	})
}

// ticking calls tick after each turnEvery of some work. That goes on meanwhile, since tick may block on a client.
func ticking(work, tick func()) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		work()
	}()
	for {
		select {
		case <-done:
			return
		case <-time.After(turnEvery):
			tick()
		}
	}
}

// inTurn runs a live search's quest once their share of the upload allows. Its time begins only then.
// It pays beforehand, or many streams would overshoot together.
func (r *Reader) inTurn(ctx context.Context, p plan, q quest, bill *readBill) finding {
	bill.pay(ctx, bill.expected, q.want)
	var reads atomic.Int64
	reading := q.reading
	q.reading = func() {
		reading()
		reads.Add(1)
	}
	// A turn that runs out of time while its requests leave is wasted, and the next is a whole line away.
	grace := r.LinkGrace() + bill.subscriptions.streamPace().timeToSend(bill.expected)
	within, cancel := r.withGrace(ctx, grace+q.stride.grace())
	defer cancel()
	began := time.Now()
	var f finding
	ticking(func() {
		f = p.run(within, q)
		*q.stride = q.stride.after(f, time.Since(began), grace)
	}, bill.dragged)
	made := max(int(reads.Load()), 1)
	bill.expected, bill.owed = made, max(made-bill.expected, 0)
	return f
}
