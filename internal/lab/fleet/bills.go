package fleet

import "sync/atomic"

// bills says for which traced request a peer last called each of some others. A packet does not say which call
// it belongs to, so it is charged to that one.
type bills [128]atomic.Pointer[bill]

type bill struct {
	callee int
	bytes  *atomic.Int64
}

// open notes a call. bytes is nil if its request is not traced.
func (b *bills) open(callee int, bytes *atomic.Int64) {
	if callee < 0 {
		return
	}
	if slot := &b[callee%len(b)]; bytes != nil {
		slot.Store(&bill{callee, bytes})
	} else if last := slot.Load(); last != nil && last.callee == callee {
		slot.Store(nil)
	}
}

// charge counts a packet between two peers. On several machines the replies are out of sight, so nothing is.
func (f *Fleet) charge(caller, callee, size int) {
	if caller < 0 || callee < 0 || f.Machines() > 1 {
		return
	}
	b := &f.Peers[caller].bills
	if last := b[callee%len(b)].Load(); last != nil && last.callee == callee {
		last.bytes.Add(int64(size))
	}
}
