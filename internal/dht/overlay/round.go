package overlay

import (
	"context"
	"time"

	"github.com/murmur-search/murmur/internal/dht/standing"
)

const (
	// roundTime is the time between checks of standing, and between pulls.
	roundTime = 6 * time.Second
	// briskRound replaces it while the table is new, growing or healing.
	briskRound  = 2 * time.Second
	briskRounds = 4
	// A peer that is cut off tries again after firstRetry, and then ever less often.
	firstRetry = 250 * time.Millisecond
	lastRetry  = 6 * time.Second
	// searchAfter is how many such tries come before it asks whether any member is left.
	searchAfter = 3
	// revisitEvery is the number of rounds between lookups of our own position.
	revisitEvery = 20
)

// rounds is the state of the goroutine that keeps the table and the standing.
type rounds struct {
	*Overlay
	count    int
	failures int  // rounds in a row that ended without standing
	brisk    int  // brisk rounds to come
	members  int  // in the table at the last round
	offline  bool // nobody answered in the last round
}

func (o *Overlay) keepStanding() {
	r := rounds{Overlay: o}
	for {
		o.mu.Lock()
		stores := o.reach.verdict.stores()
		o.mu.Unlock()
		pause := time.Hour
		if stores {
			if r.count+r.failures == 0 && !o.loaded() {
				o.turns.await(o.ctx)
			}
			pause = r.run(o.ctx)
		}

		o.mu.Lock()
		o.gaugeIfInDoubt()
		o.footing.dueAt = o.clock.Elapsed() + max(pause, 0)
		o.mu.Unlock()
		if !o.wakeRounds.Wait(o.ctx, pause) {
			return
		}
		o.mu.Lock()
		if now := o.clock.Elapsed(); now > o.footing.dueAt+lateBy {
			o.footing.troubleAt = now
		}
		o.footing.dueAt = 0
		o.mu.Unlock()
	}
}

// run does one round and returns the time until the next.
func (r *rounds) run(ctx context.Context) time.Duration {
	began := r.clock.Elapsed()
	r.mu.Lock()
	lapsed := r.level() == standing.CutOff
	r.mu.Unlock()
	var unsettled bool
	if lapsed {
		unsettled = r.recover(ctx)
	} else {
		unsettled = r.check(ctx, true)
	}
	unsettled = r.retire(ctx, r.offline) || unsettled

	r.mu.Lock()
	state := r.baseline()
	r.log.Debug("ended a round", "standing", r.level(), "member", r.own.member, "members", len(r.table.live), "baseline", state)
	r.seek()
	r.callStray()
	r.footing.stranded = lapsed && r.level() == standing.CutOff && (r.footing.stranded || r.failures > 0)
	if r.level() == standing.CutOff {
		r.mu.Unlock()
		if r.failures++; unsettled {
			r.failures = 1
		}
		if r.failures > searchAfter {
			r.revive(ctx)
		}
		return backoff(firstRetry, lastRetry, r.failures-1) / time.Duration(1+2*btoi(r.offline))
	}
	r.failures = 0
	r.revival.noteLevel(state.Borrows())
	r.count++
	members := len(r.table.live)
	if members > r.members+r.members/4+1 || unsettled {
		r.brisk = max(r.brisk, 2)
	}
	if lapsed {
		r.brisk = briskRounds
	}
	r.members = members
	r.renewRecord()
	r.settle()
	if !r.own.member {
		for _, e := range r.table.around(r.self.Pos, 1) {
			r.syncSoon(e.Peer) // keeps us among their watchers
		}
	}
	if r.brisk == 1 || r.count%revisitEvery == 0 {
		r.tasks.TryGo(r.revisit)
	}
	level, left := state.At(r.clock.Elapsed())
	r.mu.Unlock()

	if level != standing.Whole {
		r.revive(ctx)
	}
	ctx, cancel := context.WithTimeout(ctx, roundTime)
	defer cancel()
	r.resize(ctx)
	next := roundTime
	if r.brisk > 0 {
		r.brisk--
		next = briskRound
	}
	return min(began+next-r.clock.Elapsed(), left/2) // a borrowed level may be short
}

func btoi(b bool) int {
	if b {
		return 1
	}
	return 0
}

// recover tries to regain standing after a start, a pause or a cut. The near view is brought up to
// date first, so that the peer knows of its own eviction and names no set that is long gone.
func (r *rounds) recover(ctx context.Context) (unsettled bool) {
	if r.offline && !r.anyoneThere(ctx) {
		return false
	}
	m := r.merge(ctx)
	r.offline = m.answers == 0
	if !r.loaded() && m.informed > 0 {
		r.resize(ctx)
	}
	return r.loaded() && r.check(ctx, m.vouched() || m.answers == m.asked)
}

func (o *Overlay) loaded() bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.table.loaded
}

// check takes a census, pulling the bands as it does, and sets the standing by it. It reports
// whether the next one should follow soon.
func (r *rounds) check(ctx context.Context, merged bool) (unsettled bool) {
	confirms := r.mayConfirm(ctx)
	r.mu.Lock()
	state, before := r.footing.state, r.level()
	var bands []band
	if before != standing.CutOff {
		bands = r.bands()
	}
	c := r.newCensus(bands)
	r.mu.Unlock()

	void := r.take(ctx, c)
	r.offline = c.Answers() == 0 && c.Size() > 0
	if lenders := c.Lenders(); !merged && !void && len(lenders) > 0 {
		merged = r.merge(ctx, lenders[:min(len(lenders), mergeRanks)]...).vouched()
	}

	r.mu.Lock()
	defer r.mu.Unlock()
	if void {
		r.footing.troubleAt = r.clock.Elapsed()
	}
	// A visitor shows that we are online, though every member is silent.
	online := r.offline && before == standing.CutOff && r.others.visitedLately(r.clock.Elapsed())
	if void && !online || state != r.baseline() || !r.storing() {
		return false
	}
	unsettled = r.act(state.Conclude(c.Census, r.now()), c.buried, merged)
	r.reviewDoubtful(c.Census)
	if confirms {
		r.confirm(c.Census)
	}
	// A band that is all dead has no partner to show that the others have forgotten its members, and will never vote on them.
	lenders := c.OutnumberedLenders()
	for _, p := range lenders[:min(len(lenders), mergeRanks)] {
		r.syncSoon(p)
	}
	return unsettled
}

// act follows up a census.
func (o *Overlay) act(out standing.Outcome, buried, merged bool) (unsettled bool) {
	o.revival.due = o.revival.due || out.Deadlocked
	if out.Refused && !merged {
		o.forgotten()
	}
	if buried && o.own.member {
		o.own.stale = true
	}
	if out.Broken {
		o.changed.Raise()
	}
	o.standingChanged()
	return out.Unsettled
}
