package publish

import (
	"cmp"

	"github.com/murmur-search/murmur/internal/data/posting"
)

// This file is pure. It shares the places for duties among authors, and outbox.go drives it.

// maxDuties run at a time. The others wait on disk.
const maxDuties = maxJobs / 2

// bid is a duty's claim on a place.
type bid struct {
	author posting.AuthorTag
	// turn counts the duties that had begun when this one last did, and is 0 for one that never has.
	turn uint64
	// stuck says that a running one can only wait: for replicas that are away, or for a loan.
	stuck bool
}

// shares counts the running duties of each author.
type shares map[posting.AuthorTag]int

// before reports whether one waiting duty goes before another: that of the author with fewer places, or else the one
// that has gone longer without.
func (s shares) before(a, b bid) bool {
	return cmp.Or(cmp.Compare(s[a.author], s[b.author]), cmp.Compare(a.turn, b.turn)) < 0
}

// isFirst reports whether none can go before it.
func (s shares) isFirst(b bid) bool { return s[b.author] == 0 && b.turn == 0 }

// yielder returns the running duty that gives its place to a waiting one, or -1. One that is stuck does so for any
// that has never run. One that gets on loses its progress, so it does only to even out the authors' shares.
func (s shares) yielder(running []bid, waiting bid) (at int) {
	at = -1
	for i, b := range running {
		yields := b.stuck && waiting.turn == 0 || s[b.author] > s[waiting.author]+1
		if yields && (at < 0 || s.yieldsSooner(b, running[at])) {
			at = i
		}
	}
	return at
}

func (s shares) yieldsSooner(a, b bid) bool {
	if a.stuck != b.stuck {
		return a.stuck
	}
	return s.before(b, a)
}
