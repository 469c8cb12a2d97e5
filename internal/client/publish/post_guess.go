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
	date, read := j.record.ID.Time(), time.UnixMicro(j.Accepted)
	wasBehind := date.Sub(read) > posting.ClockSlack // the last time that the peer had heard
	if read.After(date) {
		date = read // a pause within the request is no error of the clock
	}
	if j.Taken.Run == j.run {
		made, _ := j.dateOf(j.Taken)
		if !j.Clock.WasRightBy(j.Taken.Elapsed) { // its steps may have only put it right
			made = made.Add(j.Clock.Stepped() - j.Taken.Stepped)
		}
		return made.Sub(date) > slackAfter(j.since(j.Taken))
	}
	// After a restart there is only the clock's present error to go by.
	made, now := read.Add(-j.Clock.Skew()), j.Verifier.Now()
	if wasBehind {
		return made.Sub(date).Abs() > posting.ClockSlack
	}
	return made.Sub(date) > slackAfter(now.Sub(made)) && made.Before(now)
}

// slackAfter allows for the drift of a clock that was right some time ago: up to 100 parts in a million.
func slackAfter(wait time.Duration) time.Duration { return posting.ClockSlack + wait/10_000 }
