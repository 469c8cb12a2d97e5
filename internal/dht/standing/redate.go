package standing

import "time"

// A break that follows a restart dates from the WholeAt on disk, and its roll call counts every member that has been a copy since.
// So that date is saved every hour, and also once it has passed the catching up of a copy that the peer knows of.

const redateEvery = int64(time.Hour / time.Second)

// NoteCopy takes a Unix time at which this peer caught up on a copy of its disk, or heard that a fellow's disk is an old one.
func (s *State) NoteCopy(until int64) { s.copyUntil = max(s.copyUntil, until) }

// recentCopyUntil returns the latest such time, or 0 once everybody has saved a later date anyway.
func (s *State) recentCopyUntil(now Time) int64 {
	if now.Unix-s.copyUntil > redateEvery {
		return 0
	}
	return s.copyUntil
}

// redate follows a census that has given a level.
func (s *State) redate(c *Census) {
	passed := func(copyUntil int64) bool {
		return copyUntil != 0 && s.savedWholeAt <= copyUntil && copyUntil < s.wholeAt.Unix
	}
	if passed(s.copyUntil) || c.others(func(v *voter) bool { return passed(v.CopyUntil) }) > 0 {
		s.saveSoon()
	}
}
