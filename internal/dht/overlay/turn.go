package overlay

import (
	"context"
	"maps"
	"time"

	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/base/peerid"
)

// A seed lets its joiners enter the ring a few at a time. Each join changes the replica sets
// around it, and if all change at once none settles: on a busy machine the work then grows
// faster than it is done. The next turn starts when the last has ended, so the pace follows
// the machine. Turns are a courtesy, and a joiner that gets none goes ahead anyway.
const (
	minTurns = 8
	// turnShare makes the turns grow with the network: one for this many members.
	turnShare = 10
	// turnTime ends the turn of a joiner that has not reported back.
	turnTime = 5 * time.Second
	// turnSpacing, times the number waiting, is how long each waits before it asks again.
	turnSpacing = 8 * time.Millisecond
	maxTurnWait = 10 * time.Second
	maxQueueing = 2 * time.Minute
	maxQueue    = 4096
)

// turns grants others their turns, and waits for this peer's. host.mu guards it.
type turns struct {
	*router
	// running and waiting hold, by joiner, when its turn or its place in the queue ends.
	running, waiting map[peerid.ID]time.Duration
	grantedBy        peerid.Peer // the seed that our own turn is with, if any
}

func newTurns(rt *router) *turns {
	return &turns{router: rt, running: map[peerid.ID]time.Duration{}, waiting: map[peerid.ID]time.Duration{}}
}

func (t *turns) serve(from peerid.Peer, req Turn) (TurnReply, error) {
	now := t.clock.Elapsed()
	t.mu.Lock()
	defer t.mu.Unlock()
	over := func(id peerid.ID, until time.Duration) bool { return id == from.ID || now > until }
	maps.DeleteFunc(t.running, over)
	maps.DeleteFunc(t.waiting, over)
	if req.Done {
		return TurnReply{}, nil
	}
	if len(t.running) < min(minTurns+int(t.near.size())/turnShare, maxQueue) {
		t.running[from.ID] = now + turnTime
		return TurnReply{}, nil
	}
	wait := min(time.Duration(len(t.waiting)+minTurns)*turnSpacing, maxTurnWait)
	if len(t.waiting) < maxQueue {
		t.waiting[from.ID] = now + 2*wait
	}
	return TurnReply{WaitMillis: uint16(wait.Milliseconds())}, nil
}

// await returns when a newcomer may start to enter the ring.
func (t *turns) await(ctx context.Context) {
	t.mu.Lock()
	seeds := t.others.seeds
	if len(seeds) == 0 {
		t.mu.Unlock()
		return
	}
	seed := seeds[0]
	t.mu.Unlock()

	ctx, cancel := context.WithTimeout(ctx, maxQueueing)
	defer cancel()
	for {
		rep, err := t.call(ctx, seed, Turn{})
		if err != nil {
			return
		}
		t.mu.Lock()
		t.grantedBy = seed
		wait := min(time.Duration(rep.WaitMillis)*time.Millisecond, maxTurnWait)
		wait = wait/2 + time.Duration(t.rng.Int64N(int64(wait)+1))
		t.mu.Unlock()
		if wait == 0 || !async.Sleep(ctx, wait) {
			return
		}
	}
}

// end tells the seed that we have entered the ring.
func (t *turns) end() {
	if seed := t.grantedBy; seed.Addr.IsValid() {
		t.grantedBy = peerid.Peer{}
		t.tasks.TryGo(func() { _, _ = t.call(t.ctx, seed, Turn{Done: true}) }) // or it times out
	}
}

func (t *turns) call(ctx context.Context, seed peerid.Peer, req Turn) (TurnReply, error) {
	ctx, cancel := context.WithTimeout(ctx, 2*turnTime)
	defer cancel()
	return TurnMethod.Call(ctx, t.ep, seed, req)
}
