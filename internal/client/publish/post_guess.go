package publish

import (
	"cmp"
	"time"

	"github.com/murmur-search/murmur/internal/data/posting"
)

// A post's ID holds its date, so a wrong one is only put right by another post. Replies may name the first ID, so
// that needs the member's word. A post that is dated ahead waits by itself. This file holds one that is dated early.

// checkPostsDate needs a confirmed clock.
func (j *job) checkPostsDate() error {
	if !j.mayBeDatedEarly() {
		j.Guessed = false
		return j.save()
	}
	if err := j.changeCaution(func(c caution) caution { c.Early = true; return c }); err != nil {
		return err
	}
	return cmp.Or(j.unlessDropped(j.repostIfUntold), errAgain)
}

// repostIfUntold asks no question about an ID that nobody has yet. It needs the lock of fate.
func (j *job) repostIfUntold() error {
	if !j.untold {
		return nil
	}
	return j.repost()
}

func (j *job) mayBeDatedEarly() bool {
	date := j.record.ID.Time()
	if j.Taken.Run == j.run {
		made, _ := j.dateOf(j.Taken)
		latest := made.Add(j.Clock.Stepped() - j.Taken.Stepped) // if the steps have only put the clock right
		return latest.Sub(date) > posting.ClockSlack
	}
	// After a restart there is only the clock's present error to go by.
	read := time.UnixMicro(j.Accepted)
	made := read.Add(-j.Clock.Skew())
	if date.Sub(read) > posting.ClockSlack { // the clock was behind the last time that the peer had heard
		return made.Sub(date).Abs() > posting.ClockSlack
	}
	return made.Sub(date) > posting.ClockSlack && made.Before(j.Verifier.Now())
}
