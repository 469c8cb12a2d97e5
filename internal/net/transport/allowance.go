package transport

import (
	"context"
	"net/netip"
	"sync/atomic"
)

// Allowance is the bytes that calls may send to an address for which there is only a stranger's word.
// They stop resending when it is spent. Their ids cannot be guessed, so an answer shows that the peer receives there.
type Allowance struct{ bytes atomic.Int64 }

// spend takes out bytes, unless there are fewer. A nil Allowance has no limit.
func (a *Allowance) spend(bytes int) bool {
	if a == nil || a.bytes.Add(-int64(bytes)) >= 0 {
		return true
	}
	a.bytes.Add(int64(bytes))
	return false
}

// prompting is the request that a handler is serving.
type prompting struct {
	e    *Endpoint
	x    *exchange
	from netip.AddrPort
}

type promptingKey struct{}

// Earn moves up to bytes from the credit of a request into an Allowance, so that all that it draws stays within
// three times its size. ctx is that of a handler whose method Prompts. A call to ourselves has all that it wants.
func Earn(ctx context.Context, bytes int) *Allowance {
	if p, ok := ctx.Value(promptingKey{}).(prompting); ok {
		p.e.mu.Lock()
		// With a token the caller can pull a reply that has no credit left.
		bytes = max(min(bytes, p.x.credit-wireBytes(kindAnswer.overhead()+maxFrameHeader, p.x.addr)), 0)
		p.x.credit -= bytes
		p.e.mu.Unlock()
	}
	a := new(Allowance)
	a.bytes.Store(int64(bytes))
	return a
}

// Proven reports whether a request carried a token for its address. ctx is as for Earn.
func Proven(ctx context.Context) bool {
	p, ok := ctx.Value(promptingKey{}).(prompting)
	if !ok {
		return false
	}
	p.e.mu.Lock()
	defer p.e.mu.Unlock()
	return p.x.proven && p.x.addr == p.from // a resend may have come from elsewhere
}

// Blame counts a request against its sender, because the calls that it prompted were in vain. ctx is as for Earn.
func Blame(ctx context.Context) {
	if p, ok := ctx.Value(promptingKey{}).(prompting); ok {
		p.e.mu.Lock()
		defer p.e.mu.Unlock()
		p.e.outflow.NoteWaste(p.e.now(), p.x.work.Sender)
	}
}
