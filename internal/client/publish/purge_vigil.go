package publish

import (
	"time"

	"github.com/murmur-search/murmur/internal/api"
)

// This file is pure. Its times are by the lease clock.

// vigil says whether a whole purge can have passed a waiting post by. That takes a gap between two of the post's
// calls at its author's shard, as when its device is offline. A wait for its turn on an online device is none.
type vigil struct {
	last   time.Duration
	broken bool
	// idle says that the post waits for something else than its turn, such as the rate.
	idle bool
}

func (v vigil) brokenAt(now time.Duration) bool { return v.broken || now-v.last > api.PurgeSettles }

// called takes in a round that has reached the network. whole says that a quorum was sure of there being no cutoff.
func (v vigil) called(now time.Duration, whole bool) vigil {
	return vigil{last: now, broken: !whole && v.brokenAt(now)}
}

// through takes in that the device has been online while the post waited for its turn.
func (v vigil) through(s spell, now time.Duration) vigil {
	if !v.idle && s.since-v.last <= api.PurgeSettles {
		v.last = max(v.last, min(s.until, now))
	}
	return v
}

// resting takes in the beginning or the end of a pause between two attempts.
func (v vigil) resting(now time.Duration, idle bool) vigil {
	return vigil{last: v.last, broken: v.brokenAt(now), idle: idle}
}

// spell is the latest time in which a device's rounds have reached the network, with no gap that a purge fits in.
type spell struct{ since, until time.Duration }

// called takes in such a round, and the longest pause that the schedule may put after it.
func (s spell) called(now, pause time.Duration) spell {
	if now-s.until > api.PurgeSettles {
		s.since = now
	}
	return spell{s.since, max(s.until, now+pause)}
}

// failed takes in a round that has reached nobody, so that no pause accounts for the silence any longer.
func (s spell) failed(now time.Duration) spell { return spell{s.since, min(s.until, now)} }
