// Package upload decides what a peer sends now, what waits, and what is turned away. It does no I/O and
// reads no clock. docs/overload.md explains it.
package upload

import (
	"math"
	"time"
)

const (
	// shortestWait keeps a driver from waking for every few bytes.
	shortestWait = 4 * time.Millisecond
	// rankHalvings is how often the part of ranked work that is taken halves, on the way from no wait to a share's patience.
	rankHalvings = 12
)

// Scheduler divides an upload budget. T names work that waits.
type Scheduler[T comparable] struct {
	unlimited bool
	credit    credit
	ceiling   ceiling
	queues    [NumShares]queue[T]
	// promised is what Begin has let begin, and is not sent yet.
	promised [NumShares]float64
}

// New returns a scheduler that has its whole burst. A negative budget is no limit.
func New[T comparable](bitsPerSecond int) Scheduler[T] {
	rate := float64(bitsPerSecond) / 8
	return Scheduler[T]{unlimited: bitsPerSecond < 0, credit: newCredit(rate), ceiling: ceiling{bytesPerSecond: rate}}
}

func (s *Scheduler[T]) advance(now time.Duration) {
	// Work that was begun may never be sent, so promises lapse as fast as they could have been kept.
	for share, promised := range s.promised {
		if promised > 0 {
			s.promised[share] = max(promised-max(now-s.credit.at, 0).Seconds()*s.credit.rate(Share(share)), 0)
		}
	}
	s.credit.advance(now)
}

// Take pays for work that may go at once, and reports whether it may.
func (s *Scheduler[T]) Take(now time.Duration, w Work) bool {
	if s.unlimited {
		return true
	}
	s.advance(now)
	q := &s.queues[w.Share]
	if _, before := q.place(w); before > 0 || !s.pay(now, w) {
		return false
	}
	q.sent(w.Bytes)
	return true
}

func (s *Scheduler[T]) pay(now time.Duration, w Work) bool {
	bytes, left := float64(w.Bytes), s.credit.left(w.Share)
	switch {
	case !s.ceiling.hasRoom(now, w.Share, min(w.Bytes, largestDatagram)):
		return false
	case w.Share == Asking && s.ceiling.isFar(now):
		// The deepest searches send several bursts' worth. What a quiet peer has not used covers that.
		bytes = min(bytes, max(left, 0))
	case left < s.needs(w):
		return false
	}
	s.credit.spend(w.Share, bytes)
	s.promised[w.Share] = max(s.promised[w.Share]-bytes, 0)
	return true
}

// needs is the credit that work waits for. Were it sent on less, the small answers behind it would wait for its debt.
func (s *Scheduler[T]) needs(w Work) float64 { return min(float64(w.Bytes), s.credit.depth(w.Share)) }

// Admits reports whether work would have its turn within its share's patience. Asked before the work is done, it spares that too.
func (s *Scheduler[T]) Admits(now time.Duration, w Work) bool {
	return w.Own || s.wait(now, w) <= terms[w.Share].patience
}

// AdmitsRank is Admits for work that has a rank, from 0 for the first to 1 for the last. The longer the wait, the
// fewer ranks are taken, so peers that rank work alike and are alike short take the same work.
func (s *Scheduler[T]) AdmitsRank(now time.Duration, share Share, rank float64) bool {
	if s.unlimited {
		return true
	}
	s.advance(now)
	wait := s.credit.timeUntil(share, float64(s.queues[share].bytes))
	return rank <= math.Exp2(-rankHalvings*float64(wait)/float64(terms[share].patience))
}

func (s *Scheduler[T]) wait(now time.Duration, w Work) time.Duration {
	if s.unlimited {
		return 0
	}
	s.advance(now)
	return max(s.credit.timeUntil(w.Share, float64(s.queues[w.Share].bytesBefore(w))), s.ceiling.wait(now, w.Share))
}

// Queue has work wait until Next returns its item.
func (s *Scheduler[T]) Queue(now time.Duration, w Work, item T) {
	sending := time.Duration(s.needs(w) / s.credit.rate(w.Share) * float64(time.Second))
	s.queues[w.Share].add(w, item, now+2*terms[w.Share].patience+sending)
}

// Cancel takes back an item whose caller has given up.
func (s *Scheduler[T]) Cancel(share Share, item T) {
	q := &s.queues[share]
	for i := range q.waiting {
		if q.waiting[i].item == item {
			q.remove(i)
			return
		}
	}
}

// Next returns an item that has waited long enough. Either it has been paid for and must go,
// or so many have gone before it that it is turned away after all.
func (s *Scheduler[T]) Next(now time.Duration) (item T, paid, ok bool) {
	s.advance(now)
	for share := range s.queues {
		q := &s.queues[share]
		if len(q.waiting) > 0 && s.pay(now, q.waiting[0].Work) {
			w := q.remove(0)
			q.sent(w.Bytes)
			return w.item, true, true
		}
	}
	for share := range s.queues {
		q := &s.queues[share]
		if i := q.overdue(now); i >= 0 {
			return q.remove(i).item, false, true
		}
	}
	return item, false, false
}

// Pause is how long Next will have nothing, unless more work is queued. It reports false if nothing waits.
func (s *Scheduler[T]) Pause(now time.Duration) (pause time.Duration, waiting bool) {
	s.advance(now)
	pause = ceilingSlot
	for i := range s.queues {
		if share := Share(i); len(s.queues[share].waiting) > 0 {
			pause, waiting = min(pause, max(s.credit.timeUntil(share, s.needs(s.queues[share].waiting[0].Work)), s.ceiling.wait(now, share))), true
		}
	}
	return max(pause, shortestWait), waiting
}

// Begin returns zero if own work of some bytes may begin, or else when to ask again. Work that has a
// deadline begins with this, so that it does not spend its time in the queue.
func (s *Scheduler[T]) Begin(now time.Duration, share Share, bytes int) time.Duration {
	if s.unlimited {
		return 0
	}
	s.advance(now)
	if wait := max(s.credit.timeUntil(share, s.claimed(share)), s.ceiling.wait(now, share)); wait > 0 {
		return max(wait, shortestWait)
	}
	s.promised[share] += float64(bytes)
	return 0
}

// claimed is the bytes that a share is already bound to send.
func (s *Scheduler[T]) claimed(share Share) float64 {
	return float64(s.queues[share].bytes) + s.promised[share]
}

// Affords reports whether some bytes could all go at once.
func (s *Scheduler[T]) Affords(now time.Duration, share Share, bytes int) bool {
	s.advance(now)
	return s.unlimited || s.credit.left(share)-s.claimed(share) >= float64(bytes)
}

// Short reports whether a share is using more than it gets, so that work will soon have to wait.
func (s *Scheduler[T]) Short(now time.Duration, share Share) bool {
	return !s.Affords(now, share, int(s.credit.depth(share)/2)) || !s.unlimited && s.ceiling.wait(now, share) > 0
}

// Clears reports whether a datagram that has been paid for fits under the ceiling, and if so counts it as leaving.
func (s *Scheduler[T]) Clears(now time.Duration, share Share, bytes int) bool {
	if !s.unlimited && !s.ceiling.hasRoom(now, share, bytes) {
		return false
	}
	s.ceiling.leaving += bytes
	return true
}

// Left notes that the socket has taken a datagram that was cleared.
func (s *Scheduler[T]) Left(now time.Duration, bytes int) { s.ceiling.left(now, bytes) }
