package store

import (
	"errors"
	"sync/atomic"
	"time"
)

// Need says what an update wants room for. A store that fills refuses them in this order.
type Need uint8

const (
	// ForExtras is for what the peer can do without.
	ForExtras Need = iota
	// ForPostings is for new entries of the index, and their sieves.
	ForPostings
	// ForUpkeep is for what lets a full replica go on taking deletes.
	ForUpkeep
	// ForOwn is for the peer's own writes and state.
	ForOwn
	// ForBegun is for seeing through a write that has been accepted. Only the disk stops it.
	ForBegun
	needCount
)

// ownShare is the part of MaxBytes, as a divisor, that new postings may not use.
const ownShare = 16

// shareOf returns how much of a limit may be in use when a need has been met. Zero is no limit.
func (n Need) shareOf(limit int64) int64 {
	if n == ForBegun {
		return 0
	}
	own := limit / ownShare
	return limit - [needCount]int64{ForExtras: 2 * own, ForPostings: own, ForUpkeep: own / 2}[n]
}

// UpdateFromReserve makes an update that a full disk must not stop.
func UpdateFromReserve(s Store, f func(Writer) error) error {
	fromReserve := func(w Writer) error {
		w.UseReserve()
		return f(w)
	}
	err := s.Update(fromReserve)
	if errors.Is(err, ErrFull) {
		err = s.Update(fromReserve) // the commit that first meets a full disk fails, and frees the reserve
	}
	return err
}

// lookPatience is how long a look for room is waited for. After that the last one stands.
const lookPatience = 100 * time.Millisecond

// shortage is what a store knows of its want of room.
type shortage struct {
	// refused is the growth of the largest update of each need that found no room, or 0.
	refused [needCount]atomic.Int64
	// looking is the look for room that is under way, or nil.
	looking atomic.Pointer[look]
}

type look struct {
	began time.Time
	done  chan struct{}
}

// note is called by the holder of the turn.
func (s *shortage) note(need Need, growth int64) {
	s.refused[need].Store(max(growth, s.refused[need].Load()))
}

func (s *shortage) lasts() bool {
	for need := range needCount {
		if s.refused[need].Load() != 0 {
			return true
		}
	}
	return false
}

func (c *committer) Full() bool {
	if !c.shortage.lasts() {
		return false
	}
	if next := (&look{time.Now(), make(chan struct{})}); c.shortage.looking.CompareAndSwap(nil, next) {
		go func() {
			_ = c.alone(c.lookForRoom) // Check reports a store that has failed.
			c.shortage.looking.Store(nil)
			close(next.done)
		}()
	}
	if l := c.shortage.looking.Load(); l != nil {
		select {
		case <-l.done:
		case <-time.After(lookPatience - time.Since(l.began)):
		}
	}
	return c.shortage.lasts()
}

// lookForRoom forgets the refusals that would not be repeated, or that room would not help. It may write to the disk.
func (c *committer) lookForRoom() error {
	tx, err := c.begin()
	if err == nil {
		defer tx.Abort()
	}
	for need := range needCount {
		if refused := &c.shortage.refused[need]; err != nil || refused.Load() != 0 && tx.Fits(refused.Load(), need) {
			refused.Store(0)
		}
	}
	return err
}
