package overlay

import (
	"context"
	"sync"
	"time"
)

// A mobile radio stays awake for about 10 s after each packet. So a peer that stores nothing, and has not been
// used for idleAfter, is silent for restTime at a time, and catches up on its upkeep in the stirTime between.
const (
	idleAfter = 30 * time.Second
	restTime  = 330 * time.Second
	stirTime  = 2 * upkeepTime
)

// restLeft is how much longer a peer is silent that has not been used for some time.
func restLeft(unused time.Duration) time.Duration {
	if unused < idleAfter {
		return 0
	}
	return max(restTime-(unused-idleAfter)%(restTime+stirTime), 0)
}

// rests reports whether routine calls are to wait. A peer that lacks the network or its time keeps looking.
// So does one with few contacts, since they could all be replaced while it rests, and leave it stranded.
func (o *Overlay) rests() bool {
	if o.Offline() || !o.clock.Confirmed() {
		return false
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	isClient := o.cfg.ClientOnly || o.reach.BehindNAT()
	return isClient && o.contacts.working() >= minContacts && restLeft(o.clock.Elapsed()-o.usedAt) > 0
}

// Refresh has a resting peer hear from the network, so that what it reports is no older than idleAfter.
// It sends nothing for a caller that cannot wait.
func (o *Overlay) Refresh(ctx context.Context) {
	if ctx.Err() != nil || o.ep.Unanswered() < idleAfter || !o.rests() {
		return
	}
	o.mu.Lock()
	contacts := o.contacts.sample(o.rng, minContacts)
	o.usedAt = o.clock.Elapsed()
	o.mu.Unlock()
	var pings sync.WaitGroup
	for _, p := range contacts {
		pings.Go(func() { _, _ = o.ping(ctx, p, troubleWait) }) // each reply or silence is noted as any other
	}
	pings.Wait()
}
