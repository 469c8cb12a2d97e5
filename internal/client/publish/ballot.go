package publish

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/dht/lease"
	"github.com/murmur-search/murmur/internal/proto/quorum"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// This file is pure. A ballot weighs the rulings of one round of an admission, and admit.go gathers them.

// disagreementPause is the wait before asking again replicas that are between two states.
const disagreementPause = 200 * time.Millisecond

var errFull = errors.New("the author's gate has no slot left in this period")

type ruling = quorum.Answer[wire.Ruling]

// ruled is what a round comes to.
type ruled struct {
	report
	// signedBy is the set that has given the admission.
	signedBy lease.Set
	// taken goes with errAgain, and says to try another slot, from vacant on.
	taken  bool
	vacant uint32
	// rationed says that the slot must be among the first ration.
	rationed bool
	ration   uint32
}

// superseded reports whether a replica has shown a later version of the record, or a cutoff.
func (r ruled) superseded() bool { return r.admission == nil && (len(r.met) > 0 || r.cutoff != nil) }

// standing is what the rounds of one write pass on to each other.
type standing struct {
	// counted is the last period in which a replica took one of the record's claims.
	counted uint64
	// lacksFourth says that a round has had three signatures of the four that need no check. On a slow link
	// the next has no time to find that out again, so it asks for checked ones at once.
	lacksFourth bool
}

type ballot struct {
	record *posting.Record
	period uint64
	// claim is nil at the author's shard.
	claim *posting.Record
	// exhausted says that the device has no slot left, and only asks whether one was wasted.
	// overCount says that it had accepted the period's allowance before this write.
	exhausted, overCount bool
	// grace is how long the rest are waited for, once a quorum has ruled.
	grace time.Duration
	// before is the standing as the round began.
	standing
	before standing

	graceEnds time.Time
}

// tally is a round as it stands.
type tally struct {
	at      time.Time
	period  uint64
	answers []ruling
	// waiting says that some replica has yet to rule, and refusedFirst that the first to rule has shown a rival.
	waiting, refusedFirst bool
}

// move is what a round does next.
type move string

const (
	wait move = "wait"
	// askChecked asks those who have signed to show the claim to their fellows first.
	askChecked move = "ask for checks"
	askAgain   move = "ask again"
	conclude   move = "conclude"
)

// hear takes in the round after each event. Only conclude comes with an outcome.
func (b *ballot) hear(t tally) (move, ruled) {
	if b.graceEnds.IsZero() && len(t.answers) >= ring.Quorum {
		b.graceEnds = t.at.Add(b.grace)
	}
	patient := t.waiting && t.at.Before(b.graceEnds)
	if unclear := b.count(t.answers); unclear && patient {
		return wait, ruled{}
	}
	if b.exhausted && quorum.Count(t.answers, says(wire.Vacant, wire.Taken, wire.Full, wire.Wait)) >= ring.Quorum {
		return b.hearPeeks(t.answers, patient)
	}
	if r, decided := decide(t.answers, b.record, b.period, b.claim); decided {
		if patient && r.mayProveFinished(t.answers) {
			return wait, ruled{}
		}
		b.lacksFourth = b.lacksFourth && b.claim == nil
		return conclude, r
	}
	if r, taken := takenIn(t.answers, wire.Taken); taken && t.refusedFirst {
		return conclude, r
	}
	if len(t.answers) < ring.Quorum {
		return wait, ruled{}
	}
	signed := len(quorum.Agreeing(t.answers, says(wire.Signed, wire.SignedChecked))) >= ring.Quorum
	b.lacksFourth = b.lacksFourth || signed
	switch {
	case t.period != b.period:
		return conclude, ruled{report: report{err: errAgain}}
	case patient:
		return wait, ruled{}
	}
	return b.goOnWithout(t.answers, signed)
}

// count notes whether the gate counts the record. It reports whether more rulings could change what a full one means.
func (b *ballot) count(answers []ruling) (unclear bool) {
	if lostSlot(answers) {
		b.counted = b.before.counted // the period was full without it, and whoever took its claim had missed another
		return false
	}
	if slices.ContainsFunc(answers, says(wire.Signed, wire.SignedChecked, wire.Wait)) {
		b.counted = b.period
	}
	full := quorum.Count(answers, says(wire.Full))
	return full >= ring.Quorum || full > 0 && b.counted != b.before.counted
}

func (b *ballot) hearPeeks(answers []ruling, patient bool) (move, ruled) {
	switch {
	case b.overCount || quorum.Count(answers, says(wire.Full, wire.Wait)) >= ring.Quorum:
		return conclude, ruled{report: report{err: errFull}}
	case patient:
		return wait, ruled{}
	}
	return conclude, ruled{report: report{err: errAgain}} // a few records can make a device try every slot
}

// goOnWithout is for an undecided round whose other replicas are slow.
func (b *ballot) goOnWithout(answers []ruling, signed bool) (move, ruled) {
	if ration, rationed := rationIn(answers); rationed && !signed && b.claim != nil {
		r := ruled{taken: true, vacant: b.claim.ID.Slot().Number, rationed: true, ration: ration}
		r.err = errAgain
		return conclude, r
	}
	if r, taken := takenIn(answers, wire.Taken, wire.Full, wire.Wait); taken && !b.exhausted {
		return conclude, r
	}
	if signed && !b.before.lacksFourth {
		b.before.lacksFourth = true
		return askChecked, ruled{}
	}
	return askAgain, ruled{}
}

// takenIn returns the advice of the first replica that has given one of some verdicts.
func takenIn(answers []ruling, verdicts ...wire.Verdict) (r ruled, taken bool) {
	i := slices.IndexFunc(answers, says(verdicts...))
	if i < 0 {
		return r, false
	}
	return ruled{report: report{err: errAgain}, taken: true, vacant: answers[i].Body.Vacant}, true
}

// rationIn returns the widest ration that the answers give, if two say that there is one.
func rationIn(answers []ruling) (ration uint32, rationed bool) {
	for _, a := range answers {
		if a.Body.Verdict == wire.Rationed {
			ration = max(ration, a.Body.Vacant)
		}
	}
	return ration, quorum.Count(answers, says(wire.Rationed)) >= ring.Quorum-1
}

// lostSlot reports whether a quorum had a full period, and one and the same rival in the slot, when they first saw
// the claim. Anything less may be a race, in which each record would be refused on account of the others.
func lostSlot(answers []ruling) bool {
	return slices.ContainsFunc(answers, func(a ruling) bool {
		return quorum.Count(answers, func(b ruling) bool {
			return b.Body.Verdict == wire.Full && !b.Repeat && bytes.Equal(a.Body.Other, b.Body.Other)
		}) >= ring.Quorum
	})
}

// ruleAlike takes a signature for one that has yet to be checked.
func ruleAlike(a, b wire.Ruling) bool {
	return a.Verdict == b.Verdict || len(a.Signature) > 0 && len(b.Signature) > 0
}

func says(verdicts ...wire.Verdict) func(ruling) bool {
	return func(a ruling) bool { return slices.Contains(verdicts, a.Body.Verdict) }
}

// saysFinished is one replica's word, which nothing proves. So it takes a quorum of the author's shard.
func saysFinished(a ruling) bool { return a.Body.Verdict == wire.SignedFree && a.Body.Finished }

func saysUnattested(a ruling) bool { return a.Body.Verdict == wire.SignedFree && a.Body.Unattested }

func vouchesForFinish(a ruling) bool { return saysFinished(a) && !saysUnattested(a) }

// mayProveFinished reports whether further rulings could save a delete that has not been shown its post.
func (r ruled) mayProveFinished(answers []ruling) bool {
	return r.admission != nil && !r.finished && len(r.met) == 0 && slices.ContainsFunc(answers, saysFinished)
}

// decide returns the outcome of proven rulings, if they make one.
func decide(answers []ruling, record *posting.Record, period uint64, claim *posting.Record) (r ruled, decided bool) {
	for _, a := range answers {
		other, err := posting.Parse(a.Body.Other)
		switch {
		case err != nil:
		case a.Body.Verdict == wire.Superseded && other.ID != record.ID:
			return ruled{report: report{err: errAgain, cutoff: other}}, true
		case a.Body.Verdict == wire.Superseded:
			return ruled{report: report{err: errAgain, met: []*posting.Record{other}}}, true
		case a.Body.Verdict == wire.Held:
			// Shards that have the post ask for no signatures. If one lacks it, the next attempt takes a slot.
			free := &wire.Admission{Slot: posting.Slot{Period: period, Number: wire.FreeSlot}}
			return ruled{report: report{admission: free}}, true
		case says(wire.Signed, wire.SignedChecked, wire.SignedFree)(a):
			r.met = append(r.met, other)
		}
	}
	for _, verdict := range []wire.Verdict{wire.SignedFree, wire.Recalled, wire.Signed, wire.SignedChecked} {
		admission, signers := wire.AdmissionFor(verdict, period, claim), signersOf(answers, verdict)
		if admission != nil && len(signers) >= admission.Needs() {
			for _, a := range signers[:admission.Needs()] {
				admission.Signers = append(admission.Signers, a.From)
				admission.Signatures = append(admission.Signatures, a.Body.Signature)
			}
			r.admission, r.recalled, r.signedBy = admission, verdict == wire.Recalled, signers[0].Set
			most := func(say func(ruling) bool) bool {
				return claim == nil && len(quorum.Agreeing(answers, say)) >= ring.Quorum
			}
			r.finished, r.unattested = most(vouchesForFinish), r.recalled || most(saysUnattested)
			r.seemsFinished = most(saysFinished)
			r.inDoubt = slices.ContainsFunc(answers, func(a ruling) bool { return a.Body.InDoubt })
			return r, true
		}
	}
	if len(r.met) > 0 && record.Kind == posting.Tombstone {
		return ruled{}, false // one replica has shown the post, so the others will have it in a moment
	}
	return refusalIn(answers, claim != nil)
}

// signersOf returns the largest group in one set that has signed with a verdict.
func signersOf(answers []ruling, verdict wire.Verdict) []ruling {
	answers = slices.Clone(answers)
	for i := range answers {
		if plain, ok := answers[i].Body.AsPlain(); ok && verdict == wire.Signed {
			answers[i].Body = plain
		}
	}
	return quorum.Agreeing(answers, says(verdict))
}

func refusalIn(answers []ruling, atGate bool) (r ruled, refused bool) {
	most := func(verdicts ...wire.Verdict) bool { return quorum.Count(answers, says(verdicts...)) >= ring.Quorum }
	switch none := most(wire.Full, wire.Wait, wire.Unknown); {
	case none && atGate:
		r.err = errFull
	case none:
		r.err = errNoSuchPost
	case !atGate && most(wire.Unknown, wire.Doubtful):
		r.err = errInDoubt
	case most(wire.Taken, wire.Full, wire.Wait):
		return takenIn(answers, wire.Taken)
	}
	return r, r.err != nil
}
