package gateway

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/client/meter"
)

const (
	// streamsLeave is what a caller's live searches leave of its tokens, so that they do not lock it out.
	streamsLeave = tokenBurst / 2
	// leadBurst is the reads that the default upload can send at once. Only those with a lead may borrow for that.
	leadBurst = 400
)

// allowance is what one caller may still do.
type allowance struct {
	tokens *rate.Limiter
	// leads counts each read as one, whatever its price. Those beyond it get the upload that other callers leave.
	leads *rate.Limiter
}

func newAllowance() allowance {
	return allowance{rate.NewLimiter(tokensPerSecond, tokenBurst), rate.NewLimiter(tokensPerSecond, leadBurst)}
}

// tab is the meter.Payer of one request, for as long as any work that it has caused goes on.
type tab struct {
	allowance
	// prepaid are the tokens that the request took to get in.
	prepaid int64
	spent   atomic.Int64
}

// Pay takes even tokens that the caller does not have yet. Its next requests are refused until they have come.
func (t *tab) Pay(cost meter.Cost) {
	tokensFor := func(spent int64) int64 { return max(spent/int64(meter.ShardCost), t.prepaid) }
	spent := t.spent.Add(int64(cost))
	if owed := tokensFor(spent) - tokensFor(spent-int64(cost)); owed > 0 {
		t.tokens.ReserveN(time.Now(), int(min(owed, tokenBurst)))
	}
}

func (a allowance) TakeLead() bool { return a.leads.Allow() }

func (a allowance) AwaitCredit(ctx context.Context) {
	for {
		lacking := streamsLeave - int(a.tokens.Tokens())
		if lacking <= 0 || !async.Sleep(ctx, time.Duration(lacking)*time.Second/tokensPerSecond) {
			return
		}
	}
}
