package lease

import (
	"cmp"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
)

// A range cannot wait for its lost members for ever, since a doubt holds up some writes. When it stops waiting, it
// keeps a Loss in place of the doubt. That holds up nothing, marks the answers that reach back to its date, and is
// ended only by the return of the lost.

// MaxMissing bounds Loss.Missing.
const MaxMissing = 64

// LossState is what has become of a loss. For one date it only rises.
type LossState uint8

// The states of a loss.
const (
	// Lost makes the answers that reach back to its date partial.
	Lost LossState = iota
	// Accepted is an operator's word that those answers need only name it.
	Accepted
	// Found means that enough of the missing have been copied. It is kept so that a sleeper learns that too.
	Found
)

// Loss is the lasting mark of a stretch that has gone on without some who may hold its writes. Its zero is none.
type Loss struct {
	// Until is the Unix time of the newest post that can be missing.
	Until int64     `cbor:"1,keyasint,omitzero"`
	State LossState `cbor:"2,keyasint,omitzero"`
	// Missing are the tags of those who have yet to be copied, in ascending order. Nothing is lost once at most Spare
	// are left. If there are none, no return can show that.
	Missing []uint32 `cbor:"3,keyasint,omitempty"`
	Spare   uint8    `cbor:"4,keyasint,omitzero"`
	// Since is the Unix time from which it accounts for missing members. A disk must not have gone back after it.
	Since int64 `cbor:"5,keyasint,omitzero"`
	// Traced says that its makers knew the range's past. Stand-ins do not know whom the missing were waiting for.
	Traced bool `cbor:"6,keyasint,omitzero"`
}

// OfAnotherNetwork returns the loss of a network that may have been founded, at a Unix time, beside one that goes on.
// It accounts for a time before any member's, so a mark that is added to it before its acceptance keeps that.
func OfAnotherNetwork(founded int64) Loss { return Loss{Until: founded, Since: -1} }

// GrownTo returns the present date of a loss whose posts are still being saved elsewhere, or 0.
// Only the operator can say that those are of no account.
func (l *Loss) GrownTo(wall time.Time) int64 {
	if l.Since >= 0 || l.State != Lost {
		return 0
	}
	return openGap(wall)
}

// Stands reports whether posts may be lost.
func (l *Loss) Stands() bool { return l.Until != 0 && l.State != Found }

// Valid reports whether a peer may keep it.
func (l *Loss) Valid() bool { return l.State <= Found && len(l.Missing) <= MaxMissing }

// Misses reports whether it waits for a peer.
func (l *Loss) Misses(id peerid.ID) bool { return slices.Contains(l.Missing, Tag(id)) }

func (l *Loss) compare(other *Loss) int {
	return cmp.Or(cmp.Compare(l.Until, other.Until), cmp.Compare(l.State, other.State))
}

func (l *Loss) equal(other *Loss) bool {
	return l.compare(other) == 0 && l.Since == other.Since && l.Traced == other.Traced && l.awaitsTheSame(other)
}

func (l *Loss) awaitsTheSame(other *Loss) bool {
	return l.Spare == other.Spare && slices.Equal(l.Missing, other.Missing)
}

// covers reports whether it accounts for all that another mark does. Holders date one loss a little differently.
func (l *Loss) covers(other *Loss) bool {
	return !other.Stands() || l.Since <= other.Since+int64(Overhang/time.Second)
}

// plus returns one mark for an earlier loss and a later one. It is found only when both would be.
func (l Loss) plus(later Loss) Loss {
	if !l.Stands() {
		return later
	}
	if l.Until, l.Since = max(l.Until, later.Until), min(l.sinceInSum(), later.sinceInSum()); !later.Stands() {
		return l
	}
	both := Loss{Until: l.Until, Since: l.Since, State: min(l.State, later.State), Traced: l.Traced && later.Traced}
	if len(l.Missing) == 0 || len(later.Missing) == 0 {
		return both
	}
	return both.awaiting(slices.Concat(l.Missing, later.Missing), int(min(l.Spare, later.Spare)))
}

// sinceInSum keeps another network's loss, once accepted, from making a later one grow.
func (l *Loss) sinceInSum() int64 {
	if l.State == Lost {
		return l.Since
	}
	return max(l.Since, 0)
}

// outranking is plus for a later mark that others hold. They take the sum for later still.
func (l Loss) outranking(later Loss) Loss {
	l = l.plus(later)
	l.Until++
	return l
}

// awaiting returns the loss with those whose return would end it, if any would.
func (l Loss) awaiting(missing []uint32, spare int) Loss {
	missing = slices.Compact(slices.Sorted(slices.Values(missing)))
	if l.Missing, l.Spare = nil, 0; spare >= 0 && spare < len(missing) && len(missing) <= MaxMissing {
		l.Missing, l.Spare = missing, uint8(spare)
	}
	return l
}

// GiveUp ends the wait of a peer that is Whole and has a lease. It makes a last roll call, and keeps a Loss unless
// that shows that all whom it still waits for are hearsay.
func (s State) GiveUp(roll Roll, wall time.Time, as LossState) State {
	t, progress, done := s.tallyRoll(roll)
	spare := ring.Quorum - 1 - (progress.Unheard - len(t.unheard))
	knowsEverySet := s.Rooted && s.listsEverySet() && !s.MayLackSets()
	missing := s.stillMissing(&t, progress.Constant, knowsEverySet)
	if !done && !knowsEverySet || slices.ContainsFunc(s.Owed, roll.mostlyCopies) {
		spare = -1
	}
	loss := s.Loss
	if len(missing) > spare || !s.Rooted {
		added := Loss{Until: cmp.Or(s.GapUntil(), openGap(wall)), Since: s.partialSince(), Traced: s.Rooted}
		loss = loss.plus(added.awaiting(missing, spare))
		loss.State = as
	}
	s.called = max(s.called, s.DoubtUntil)
	s.History = History{
		Rooted: true, Proven: s.Proven || s.Active, Active: s.Active, ProvenIn: s.ProvenIn, Loss: loss,
		Open: s.Open, Left: s.Left,
	}
	return s
}

// stillMissing returns those who may hold writes that the caller of a roll lacks.
func (s *State) stillMissing(t *tally, constant int, onlyOwed bool) (missing []uint32) {
	owed := slices.Concat(s.Owed...)
	for tag := range t.unheard {
		isOwed := slices.ContainsFunc(owed, func(p peerid.Peer) bool { return Tag(p.ID) == tag })
		// Where too few have been there throughout, nobody may be left to bear out a true report.
		if (isOwed || !onlyOwed) && (constant < ring.Confirming || t.roll.attests(tag)) {
			missing = append(missing, tag)
		}
	}
	for _, p := range t.roll.Present[1:] {
		if s.MaySaveUnseen(p.From) && !s.counts(p.Report, t.roll.Now) {
			missing = append(missing, Tag(p.From))
		}
	}
	return missing
}

// attests reports whether a peer has been a member, by the caller's own knowledge or on the word of a quorum.
func (roll *Roll) attests(tag uint32) bool {
	namers := 0
	for i := range roll.Present {
		if roll.Present[i].names(tag) {
			namers += 1 + ring.Quorum*btoi(i == 0)
		}
	}
	return namers >= ring.Quorum || roll.lists(tag)
}

// Heed adds to a loss whomever a missing member was itself waiting for, unless the mark has traced the past.
// present have been copied. No return can make up for a break from before the loss, whose other side is unknown.
func (l Loss) Heed(returner *History, present []Present) Loss {
	if l.Traced || len(l.Missing) == 0 {
		return l
	}
	var more []uint32
	for _, p := range slices.Concat(returner.Owed...) {
		more = append(more, Tag(p.ID))
	}
	if returner.Loss.Stands() {
		more = append(more, returner.Loss.Missing...)
	}
	more = slices.DeleteFunc(more, func(tag uint32) bool {
		return slices.ContainsFunc(present, func(p Present) bool { return Tag(p.From) == tag })
	})
	if broken := returner.BrokenUntil; broken != 0 && broken-int64(DoubtLasts/time.Second) < l.Since {
		return l.awaiting(nil, 0)
	}
	return l.awaiting(append(more, l.Missing...), int(l.Spare))
}

// Find takes off a loss those who have answered a roll call since. present has the caller first.
// One whose disk has gone back stays unheard for good, and one that brings an earlier loss adds that.
func (l Loss) Find(present []Present) Loss {
	before := l
	for i := range present {
		p := &present[i]
		if at := slices.Index(l.Missing, Tag(p.From)); at >= 0 {
			missing := slices.Delete(slices.Clone(l.Missing), at, at+1)
			spare := int(l.Spare) - btoi(p.restoredSince(present, l.Since, true))
			if l = l.awaiting(missing, spare); len(missing) <= spare {
				l.State = Found
			}
		}
		if brought := p.Loss; before.Misses(p.From) && !l.covers(&brought) {
			brought.Until = l.Until
			l = brought.outranking(l)
		}
	}
	return l
}

// agreedLoss returns the peer's own mark, or a later one that most replicas' worth of holders have. So fewer liars can
// neither set one nor end one. A peer with no past, whom no other holder gives one, takes the earliest mark on offer.
func (s *State) agreedLoss(reports []Report, stuck time.Duration) Loss {
	var marks []*Loss
	var earliest *Loss
	for i := range reports {
		r := &reports[i]
		if r.Liar || r.VoteOnly {
			continue
		}
		if s.Named.Has(r.From) && r.Loss.compare(&s.Loss) > 0 {
			marks = append(marks, &r.Loss)
		}
		if r.Rooted && (earliest == nil || r.Loss.compare(earliest) < 0) {
			earliest = &r.Loss
		}
	}
	if needed := s.Named.Replicas().Majority(); len(marks) >= needed {
		return s.Loss.takingWarily(marks, needed, max(needed, min(needed+1, len(s.Named)-1)))
	}
	if !s.Rooted && stuck >= Term && earliest != nil && earliest.compare(&s.Loss) > 0 {
		return s.Loss.taking([]*Loss{earliest}, 1)
	}
	return s.Loss
}

// takingWarily is taking where an end of the loss, or of the wait for a member, needs more to agree. A reader needs as
// many pages, so those who cannot hide a post cannot end its mark either.
func (l Loss) takingWarily(marks []*Loss, needed, toEnd int) Loss {
	taken, backed := l.taking(marks, needed), l
	if len(marks) >= toEnd {
		backed = l.taking(marks, toEnd)
	}
	switch {
	case !taken.Stands():
		return backed
	case !l.Stands() || !backed.Stands() || len(taken.Missing) == 0:
		return taken
	case len(backed.Missing) == 0:
		backed = l
	}
	both := backed.plus(taken)
	both.State = taken.State
	return both
}

// taking returns a later mark, with as much of it as needed of some marks agree on. It keeps what that does not cover.
func (l Loss) taking(marks []*Loss, needed int) Loss {
	slices.SortFunc(marks, func(a, b *Loss) int { return b.compare(a) })
	later := marks[needed-1]
	slices.SortFunc(marks, func(a, b *Loss) int { return cmp.Compare(a.Since, b.Since) })
	taken := Loss{Until: later.Until, State: later.State, Since: min(marks[needed-1].Since, later.Until)}
	taken.Traced = !slices.ContainsFunc(marks, func(m *Loss) bool { return !m.Traced })
	if taken.Stands() {
		taken = taken.awaitingAll(marks)
	}
	for _, mark := range marks {
		same := slices.DeleteFunc(slices.Clone(marks), func(m *Loss) bool { return !m.awaitsTheSame(mark) })
		if len(same) >= needed && taken.Stands() {
			taken.Missing, taken.Spare = mark.Missing, mark.Spare
		}
	}
	switch {
	case !taken.covers(&l):
		return l.outranking(taken)
	case l.Until == taken.Until && taken.Stands() && len(taken.Missing) == 0:
		taken.Missing, taken.Spare = l.Missing, l.Spare
	}
	return taken
}

// awaitingAll returns the loss with all whom some marks await, so that it is found only when each of them would be.
// Holders take returners off their lists one by one, so there may be no list on which enough agree.
func (l Loss) awaitingAll(marks []*Loss) Loss {
	var missing []uint32
	spare := MaxMissing
	for _, mark := range marks {
		if !mark.Stands() {
			continue
		}
		if len(mark.Missing) == 0 {
			return l
		}
		missing, spare = append(missing, mark.Missing...), min(spare, int(mark.Spare))
	}
	return l.awaiting(missing, spare)
}

// isSought reports whether a holder has yet to copy the peer, and to heed the debts that it brings.
func (s *State) isSought(self peerid.ID, reports []Report) bool {
	return s.Rooted && slices.ContainsFunc(reports, func(r Report) bool {
		return !r.VoteOnly && s.Named.Has(r.From) && !r.Loss.Traced && r.Loss.Misses(self)
	})
}

// withoutUnshared keeps a fellow that has given up from ending the peer's own doubt, until the peer has its mark too.
// So a doubt never goes without a mark in its place, and a liar's mark only keeps that liar from vouching for the past.
// Nor does any fellow end it while the peer is sought.
func (s *State) withoutUnshared(r Report, sought bool) Report {
	if !sought && (!r.Loss.Stands() || r.Loss.Until <= s.Loss.Until && s.Loss.covers(&r.Loss)) {
		return r
	}
	if !s.Rooted {
		r.Rooted, r.Informed = false, r.Rooted || r.Informed
	}
	s.shareBreak(&r)
	if s.DoubtUntil != 0 && r.DoubtUntil == 0 {
		r.Owed, r.Forced, r.DoubtUntil, r.Gaps.Doubt = s.Owed, s.Forced, s.DoubtUntil, s.Gaps.Doubt
	}
	return r
}
