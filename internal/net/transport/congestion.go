package transport

import (
	"time"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/net/congestion"
	"github.com/murmur-search/murmur/internal/net/upload"
)

const (
	// strainedAbove is more marked answers than hostile peers can feign.
	strainedAbove = 0.12
	// A member is asked about leases far more often than once in polledWithin, and a client never is.
	polledWithin = time.Minute
	// shortFor is how long a peer that marked its answer is taken to be overloaded.
	shortFor = 20 * time.Second
)

// Short reports whether a peer has lately said that it is overloaded. Work that others can do should go to them.
func (e *Endpoint) Short(id peerid.ID) bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	s := e.sessions.find(id)
	return s != nil && e.now() < s.shortUntil
}

// Strain returns the share of recent answers that came from overloaded peers.
func (e *Endpoint) Strain() float64 {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.congestion.Marked(e.now())
}

// Strained reports whether many peers are overloaded, so that requests should spend time to save bytes.
// It warns before they have to turn requests away, which costs bytes too.
func (e *Endpoint) Strained() bool { return e.Strain() > strainedAbove }

// noteDelay follows a change of the median round trip. That shows congestion only on a member's steady link.
// A client's link changes often. On a thin link our own packets make the queue, which the scheduler's window
// bounds already. The caller holds e.mu.
func (e *Endpoint) noteDelay(now time.Duration) {
	isMember := e.polledAt != 0 && now-e.polledAt < polledWithin
	if isMember && !e.outflow.LinkIsThin() {
		e.congestion.RoundTrip(now, e.typical.median)
	} else {
		e.congestion.ForgetRoundTrips(now)
	}
}

// marksAnswers reports whether this peer is short of upload or disk, or its packets queue. The caller holds e.mu.
func (e *Endpoint) marksAnswers(now time.Duration) bool {
	return e.outflow.Strained(now) || e.congestion.Excess() > 0 || e.diskBacklog != nil && e.diskBacklog()
}

// ShortOfUpload reports whether answering takes most of this peer's budget. Unlike ShortItself, it ignores round trips.
func (e *Endpoint) ShortOfUpload() bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.outflow.Strained(e.now())
}

// ShortItself reports whether this peer marks its answers.
func (e *Endpoint) ShortItself() bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.marksAnswers(e.now())
}

// SearchQueues returns what a new search would meet: the wait for this peer's own upload, and the congestion
// that writers cannot end by slowing down.
func (e *Endpoint) SearchQueues() (backlog time.Duration, excess float64) {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.outflow.Backlog(e.now(), upload.Asking), e.congestion.Excess()
}

// PaceWait returns how long congestion holds back so many rounds of this peer's writes.
func (e *Endpoint) PaceWait(work congestion.Work, rounds int) time.Duration {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.congestion.Wait(e.now(), work, rounds)
}

// SpendPace counts such a round as begun.
func (e *Endpoint) SpendPace(work congestion.Work) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.congestion.Spend(e.now(), work)
}

// AllowRedundant reports whether a redundant request may go now, and counts it if so.
func (e *Endpoint) AllowRedundant() bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	now := e.now()
	allowed := e.congestion.Wait(now, congestion.Redundant, 1) == 0
	if allowed {
		e.congestion.Spend(now, congestion.Redundant)
	}
	return allowed
}
