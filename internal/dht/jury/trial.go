package jury

import (
	"time"

	"github.com/murmur-search/murmur/internal/dht/lease"
)

const (
	// AnswerTime is how long a summoned replica may work on a request. It must then say that it cannot serve.
	AnswerTime = 1500 * time.Millisecond
	// HearingTime is how long it is waited for, which leaves as long again for a slow link.
	HearingTime = 2 * AnswerTime
	// A replica earns a vote by ignoring three hearings before it has answered two. One answer does not
	// acquit, or four accomplices could take turns at being the only one that serves.
	toConvict, toAcquit = 3, 2
	// Ripening is how long a replica without a lease keeps a record before a precedent lets it acknowledge. Its
	// reports without the record expire in one term, and in the next so does every lease from before that. The
	// precedent may be as old as a writer's round, which is shorter than a hearing.
	Ripening = 2*lease.Term + HearingTime
	// An honest replica makes excuses meanwhile. With these allowed, it has two more hearings for its sync.
	excusesAllowed = int(Ripening / HearingTime)
	// SyncTime is what is left of those after its other work.
	SyncTime = 2*HearingTime - AnswerTime
	// Recess is how long one that takes longer resigns, so that every juror finds it absent.
	Recess = 3 * HearingTime
	// TrialTime is the longest that a trial takes, with a hearing to spare for pings and messages.
	TrialTime = time.Duration(excusesAllowed+toConvict+toAcquit) * HearingTime
)

// Hearing is what came of one summons.
type Hearing struct {
	// Answered says that the replica signed an answer, whatever that says. An honest one can be
	// made to lose its lease, or to doubt an admission, but not to keep silent.
	Answered bool
	// Evaded says that the answer was an excuse, though a precedent compels the replica.
	Evaded bool
	// Present says that it served, or else answered a ping as a member with a standing.
	// If it was silent, it did so again when its time was up.
	Present bool
	// Took is the hearing's length by the juror's clock.
	Took time.Duration
}

// Verdict is the state of a Trial.
type Verdict uint8

// The verdicts.
const (
	Open Verdict = iota
	Acquitted
	Guilty
)

// Trial is one juror's own attempt to get one request answered. It takes nobody's word.
type Trial struct {
	Verdict                   Verdict
	ignored, answered, evaded int
}

// RestsOnExcuses reports whether the verdict holds only if the replica was able to serve.
func (t *Trial) RestsOnExcuses() bool { return t.evaded > 0 }

// Hear takes in the next hearing.
func (t *Trial) Hear(h Hearing) {
	switch {
	case t.Verdict != Open:
	case h.Evaded && h.Present && t.evaded < excusesAllowed:
		t.evaded++
	case h.Answered && !h.Evaded:
		if t.answered++; t.answered == toAcquit {
			t.Verdict = Acquitted
		}
	case !h.Present || h.Took >= 2*HearingTime:
		// A peer that is paused, cut off or swamped misses pings too, and a juror that was paused has not been listening.
		t.Verdict = Acquitted
	default:
		if t.ignored++; t.ignored == toConvict {
			t.Verdict = Guilty
		}
	}
}
