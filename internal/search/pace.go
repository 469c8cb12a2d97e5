package search

import (
	"context"
	"math/bits"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/async"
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
	lines [bits.UintSize]chan struct{}
}

func newStreamPace(budgetBitsPerSecond int) *streamPace {
	pace := &streamPace{bytes: rate.NewLimiter(rate.Inf, 0)}
	if budgetBitsPerSecond >= 0 {
		perSecond := streamsShare * float64(budgetBitsPerSecond) / 8
		pace.bytes = rate.NewLimiter(rate.Limit(perSecond), max(int(perSecond/4), costOf(api.MaxLimit)))
	}
	for i := range pace.lines {
		pace.lines[i] = make(chan struct{}, 1)
	}
	return pace
}

// pay waits until the share allows some reads, of which the first is for want results.
func (p *streamPace) pay(ctx context.Context, reads, want int) {
	line := p.lines[bits.Len(uint(reads))]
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
	}
}

// costOf is twice readBytes for the longest page.
func costOf(want int) int {
	return readBytes + readBytes*max(want-api.DefaultLimit, 0)/(api.MaxLimit-api.DefaultLimit)
}

// readBill is what a stream pays before its next quest: the reads that it expects, and those that the last made beyond what was expected.
type readBill struct{ expected, owed int }

// inTurn runs a live search's quest once their share of the upload allows. Its time begins only then.
// It pays beforehand, or many streams would overshoot together, and returns the next bill.
func (r *Reader) inTurn(ctx context.Context, p plan, q quest, bill readBill) (finding, readBill) {
	r.streamPace().pay(ctx, bill.expected+bill.owed, q.want)
	var reads atomic.Int64
	reading := q.reading
	q.reading = func() {
		reading()
		reads.Add(1)
	}
	within, cancel := r.patiently(ctx, *q.stride)
	defer cancel()
	began := time.Now()
	f := p.run(within, q)
	*q.stride = q.stride.after(f, time.Since(began), r.LinkGrace())
	made := max(int(reads.Load()), 1)
	return f, readBill{expected: made, owed: max(made-bill.expected, 0)}
}
