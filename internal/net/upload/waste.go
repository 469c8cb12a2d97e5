package upload

import "time"

// A write with a false admission makes its replica ask others about the signers, which costs ten acknowledgements.

const (
	wasteBytes = 1000
	// excusedWaste is for an honest writer, whose signers may have just left.
	excusedWaste = 2 * wasteBytes
	// wasted is the row of recent that counts it.
	wasted = Share(NumShares)
)

// NoteWaste counts a request that has made this peer call others in vain.
func (s *Scheduler[T]) NoteWaste(now time.Duration, sender uint64) {
	s.advance(now)
	s.recent.add(wasted, sender, wasteBytes)
}

// Shuns reports whether a sender has lately wasted more than is spare. So it never takes from a share.
func (s *Scheduler[T]) Shuns(now time.Duration, sender uint64) bool {
	s.advance(now)
	return !s.unlimited && float64(s.recent.of(wasted, sender)-excusedWaste) > s.credit.pool
}
