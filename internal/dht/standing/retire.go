package standing

import (
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
)

// Survivors cannot tell dead members from members beyond a cut, but their operators can. A peer retires a
// silent member, with no level and no day's wait, once most of those who would be left have been given that word.

// retiringFor is how long a peer goes on drawing attention to a retirement, for those who were not told.
const retiringFor = time.Minute

// Presence is what a peer takes a member for.
type Presence uint8

// The kinds of presence.
const (
	Present Presence = iota
	// Absent members do not answer. They are in the baseline, or have left it within the day.
	Absent
	// Retiring members are gone for good, by the word of this peer's operator.
	Retiring
	// Retired members are so by the word of most operators. Nobody waits for them.
	Retired
)

// Entry is one line of a peer's roster.
type Entry struct {
	_        struct{} `cbor:",toarray"`
	Peer     peerid.Peer
	Presence Presence
}

// Roster lists the members of the table, and those that have lately left it, in ring order.
func (s *State) Roster(now Time) (roster []Entry) {
	for i := range s.seats {
		roster = append(roster, Entry{Peer: s.seats[i].Peer, Presence: s.presence(&s.seats[i], now)})
	}
	return roster
}

func (s *State) presence(st *seat, now Time) Presence {
	level, _ := s.At(now.Elapsed)
	switch {
	case st.retired():
		return Retired
	case st.forGood:
		return Retiring
	case st.ID == s.self.ID, st.isActive(now):
		return Present
	case st.live && level != CutOff: // a peer that is cut off evicts nobody
		return Present
	default:
		return Absent
	}
}

// retired reports whether it was dropped on the operators' word, and so with no day to wait for.
func (st *seat) retired() bool { return st.forGood && !st.listed && st.left.Unix <= 1 }

func (st *seat) isActive(now Time) bool { return st.activeAt != 0 && now.Elapsed-st.activeAt < Term }

// active notes that it has taken part in a census, which refutes any word that it is gone.
func (s *State) active(st *seat, now Time) {
	if st.activeAt = now.Elapsed; st.forGood {
		st.forGood = false
		s.saveSoon()
	}
}

// IsRetired reports whether a member has been retired within the last day.
func (s *State) IsRetired(m Member) bool {
	st := s.find(m)
	return st != nil && st.retired()
}

// TakeWord notes the operator's word that some members are gone for good.
func (s *State) TakeWord(gone ...peerid.ID) {
	for i := range s.seats {
		if st := &s.seats[i]; st.ID != s.self.ID && slices.Contains(gone, st.ID) {
			st.forGood = true
		}
	}
	s.saveSoon()
}

// TakeLeave follows the farewell of a member that is stopping. Half of a pair would be cut off, and a pair saves
// nothing, so there a farewell is as good as the operator's word. Only one of the two can take it.
func (s *State) TakeLeave(of Member, now Time) {
	level, _ := s.At(now.Elapsed)
	if listed, _ := s.listed(); listed == 2 && s.seatOf(of) != Out && level == Whole && s.stopping == 0 {
		s.TakeWord(of.ID)
	}
}

// Word is what one peer knows to be gone for good.
type Word struct {
	Gone []peerid.ID `cbor:"1,keyasint,omitzero"`
	// Arc is its table's. It has no say on members beyond that.
	Arc      ring.Arc `cbor:"2,keyasint,omitzero"`
	Borrowed bool     `cbor:"3,keyasint,omitzero"`
	// Complete says that it names some members, and misses no others.
	Complete bool `cbor:"4,keyasint,omitzero"`
	// Expects has a motion to seat each member that it lists and has not given up, if its table holds the whole ring.
	Expects []Motion `cbor:"5,keyasint,omitzero"`
}

// Word returns this peer's.
func (s *State) Word(now Time) Word {
	word, misses := Word{Arc: s.arc, Borrowed: s.Borrows(), Expects: s.expected(now)}, false
	for i := range s.seats {
		if st := &s.seats[i]; st.forGood {
			word.Gone = append(word.Gone, st.ID)
		} else if st.ID != s.self.ID && !st.isActive(now) {
			misses = true
		}
	}
	word.Complete = len(word.Gone) > 0 && !misses
	return word
}

// retiring reports whether the peer has a word that others should come and hear.
func (s *State) retiring(now Time) bool {
	for i := range s.seats {
		if st := &s.seats[i]; st.forGood && (!st.retired() || now.Running-st.left.Running < retiringFor) {
			return true
		}
	}
	return false
}

// isUrged reports whether most of a census have a word. Those that cannot have been given this peer's own do not count.
func (s *State) isUrged(c *Census, now Time) bool {
	var told ring.Arc
	waits := func(st seat) bool { return st.forGood && !st.retired() }
	if i := slices.IndexFunc(s.seats, waits); i >= 0 && !s.seats[i].listed {
		told = s.around(s.seats[i].Pos, memoryRanks)
	}
	with := c.others(func(v *voter) bool { return v.Retiring })
	without := c.others(func(v *voter) bool { return v.heard && !v.Retiring && told.Contains(v.Pos) })
	own := btoi(s.retiring(now))
	return with > 0 && with+own > without+1-own
}

// MayRetire reports whether it is worth asking all voters for their Word.
// alone says that none answered the last census. One that is cut off need not be urged, since
// the others may have retired the same members over a minute ago.
func (s *State) MayRetire(alone bool, now Time) bool {
	level, _ := s.At(now.Elapsed)
	told := (alone || level == CutOff) && s.retiring(now)
	if !told && (alone || !s.urged) {
		return false
	}
	return slices.ContainsFunc(s.seats, func(st seat) bool {
		return st.ID != s.self.ID && !st.retired() && !st.isActive(now)
	})
}

// Retire takes the words of the voters that have answered, when all were asked. It returns the
// members that it has retired, who must leave the table.
func (s *State) Retire(words map[peerid.ID]Word, now Time) (retired []Member) {
	t := s.tallyWords(words, now)
	level, _ := s.At(now.Elapsed)
	behind := s.mayLackASeat(words)
	if retired = s.carriedWords(&t, words, now); len(retired) == 0 || behind && level != CutOff {
		return nil
	}
	for _, m := range retired {
		st := s.find(m)
		st.forGood = true
		s.giveUp(st, now)
	}
	if level == CutOff {
		s.breaks++ // they may have gone on without this peer, and nobody is left to say so
	}
	if t.silent == 0 && !slices.ContainsFunc(t.words, func(w heardWord) bool { return !w.Borrowed }) {
		s.Lapse() // nobody is left to lend, so the table becomes a baseline
		s.enrol(now.Unix)
	} else if behind && !s.Borrows() {
		s.enrol(0) // it could wait for good, since the unmet may need a level to enter its table
		s.returning = true
	}
	s.saveSoon()
	return retired
}

// carriedWords returns the silent members whom enough words name.
func (s *State) carriedWords(t *wordTally, words map[peerid.ID]Word, now Time) (retired []Member) {
	// Those who answer a peer that is cut off may all be liars, so it goes by nothing that it was not told itself.
	level, _ := s.At(now.Elapsed)
	cutOff := level == CutOff || len(t.words) <= t.silent
	var named []*seat
	for i := range s.seats {
		st := &s.seats[i]
		_, heard := words[st.ID]
		if !heard && st.ID != s.self.ID && !st.retired() && (st.forGood || !cutOff) && s.wordsCarry(t, st, 0) {
			named, t.silent = append(named, st), t.silent-btoi(st.listed)
		}
	}
	if cutOff && t.silent > 0 {
		return nil // the named may have voted to drop this side, so that any of the silent could be going on
	}
	for _, st := range named {
		if s.wordsCarry(t, st, t.silent) {
			retired = append(retired, st.Member)
		}
	}
	return retired
}

// wordTally has the words of the listed members, this peer among them.
type wordTally struct {
	words  []heardWord
	silent int
}

// heardWord is the word of the member at a place.
type heardWord struct {
	Word
	from ring.Position
}

func (s *State) tallyWords(words map[peerid.ID]Word, now Time) (t wordTally) {
	for m := range s.Voters() {
		if word, heard := words[m.ID]; heard {
			s.active(s.find(m), now)
			t.words = append(t.words, heardWord{word, m.Pos})
		} else {
			t.silent++
		}
	}
	t.words = append(t.words, heardWord{s.Word(now), s.self.Pos})
	return t
}

// wordsCarry reports whether most say that a member is gone, if some more are taken to deny it.
// Once it is dropped, only those near enough to remember it can be told, so only they have a say.
func (s *State) wordsCarry(t *wordTally, st *seat, against int) bool {
	var electors ring.Arc
	if !st.listed {
		electors = s.around(st.Pos, memoryRanks)
	}
	lead := -against
	for _, word := range t.words {
		// One that joined after the member left cannot name it, and leaves it to this peer's operator.
		abstains := !word.Arc.Contains(st.Pos) || word.Complete && st.forGood
		switch {
		case !electors.Contains(word.from):
		case slices.Contains(word.Gone, st.ID):
			lead++
		case !abstains:
			lead--
		}
	}
	return lead > 0
}
