package replica

import "github.com/murmur-search/murmur/internal/dht/lease"

// NoteLoss marks every range of the peer's as lacking the posts of a network that ran before a Unix time.
func (r *Replica) NoteLoss(until int64) {
	r.notedLoss.Store(until)
	r.wake.Raise()
}

// takeNotedLoss applies that once, so that an operator's acceptance lasts.
func (l *leasing) takeNotedLoss(t *table) {
	if len(t.stretches) == 0 {
		return
	}
	until := l.notedLoss.Swap(0)
	for i := range t.stretches {
		if loss := &t.stretches[i].Loss; loss.Until < until {
			*loss = lease.OfAnotherNetwork(until)
		}
	}
}
