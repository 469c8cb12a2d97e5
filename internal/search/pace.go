package search

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/quorum"
)

const (
	// readBytes is about what a lookup and a read of a usual page take of a reader's upload.
	readBytes = 1500
	// streamsShare is the part of the upload budget that all live searches share, so that the member's own searches have the rest.
	streamsShare = 0.75
)

func newStreamPace(budgetBitsPerSecond int) *rate.Limiter {
	if budgetBitsPerSecond < 0 {
		return rate.NewLimiter(rate.Inf, 0)
	}
	perSecond := streamsShare * float64(budgetBitsPerSecond) / 8
	return rate.NewLimiter(rate.Limit(perSecond), max(int(perSecond/4), costOf(api.MaxLimit)))
}

// costOf is twice readBytes for the longest page.
func costOf(want int) int {
	return readBytes + readBytes*max(want-api.DefaultLimit, 0)/(api.MaxLimit-api.DefaultLimit)
}

// inTurn runs a live search's quest once their share of the upload allows. Its time begins only then. It pays beforehand
// for the reads that are expected, or many streams would overshoot together, and returns how many it made.
func (r *Reader) inTurn(ctx context.Context, p plan, q quest, expected int) (finding, int) {
	pace := r.streamPace()
	turn := pace.ReserveN(time.Now(), costOf(q.want))
	for range expected - 1 {
		turn = pace.ReserveN(time.Now(), readBytes)
	}
	quorum.Sleep(ctx, turn.Delay())
	var reads atomic.Int64
	reading := q.reading
	q.reading = func() {
		if reading(); int(reads.Add(1)) > max(expected, 1) {
			pace.ReserveN(time.Now(), readBytes) // later turns pay for it
		}
	}
	within, cancel := r.inTime(ctx, Deadline)
	defer cancel()
	f := p.run(within, q)
	return f, int(reads.Load())
}
