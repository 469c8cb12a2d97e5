package standing

import (
	"net/netip"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
)

// maxLost bounds the members that are remembered after their day. The earliest are forgotten first.
const maxLost = 2 * memoryRanks

// Lost is a member that has been away for over a day. It may return with the only copy of a saved write.
type Lost struct {
	ID peerid.ID `cbor:"1,keyasint,omitzero"`
	// Place ends at its position. Stored tables have an arc here.
	Place ring.Arc `cbor:"2,keyasint,omitzero"`
	// Addr is where it last was. Earlier versions kept none.
	Addr netip.AddrPort `cbor:"3,keyasint,omitzero"`
	// LeftAt is the Unix time at which it left, or 0 if this peer gave it up without a vote.
	LeftAt int64 `cbor:"4,keyasint,omitzero"`
	// StoredUntil is the Unix time until which one that was given up may have stored for some side.
	StoredUntil int64 `cbor:"5,keyasint,omitzero"`
}

func (l Lost) member() Member {
	return Member{Peer: peerid.Peer{ID: l.ID, Addr: l.Addr}, Pos: l.Place.To}
}

// Lost reports whether a member is away for over a day, or is less than a day back from that.
func (s *State) Lost(id peerid.ID) (Lost, bool) {
	i := slices.IndexFunc(s.lost, func(l Lost) bool { return l.ID == id })
	if i < 0 {
		return Lost{}, false
	}
	return s.lost[i], true
}

// MissingSince returns the Unix time since which this peer has been without a member that it remembers.
func (s *State) MissingSince(m Member) (since int64, missing bool) {
	if st := s.find(m); st != nil {
		return min(st.left.Unix, st.sharedAt), !st.live
	}
	lost, missing := s.Lost(m.ID)
	return lost.LeftAt, missing && lost.LeftAt != 0
}

// Misses reports whether a member has left the table, and is not lost yet.
func (s *State) Misses(id peerid.ID) (missed bool) {
	for i := range s.seats {
		if st := &s.seats[i]; st.ID == id {
			if st.live {
				return false
			}
			missed = true
		}
	}
	return missed
}

// Strays returns the former members that are remembered, and that no census asks.
func (s *State) Strays() (strays []peerid.Peer) {
	for _, l := range s.lost {
		if m := l.member(); l.Addr.IsValid() && !s.Knows(m) {
			strays = append(strays, m.Peer)
		}
	}
	for i := range s.seats {
		if st := &s.seats[i]; !st.listed && st.ID != s.self.ID {
			strays = append(strays, st.Peer)
		}
	}
	return strays
}

// noteLost follows the return, the drop or the forgetting of a member that has left the table. The others' day may have
// ended before ours, so this goes by the date. That may have been set back, so our own day counts too.
func (s *State) noteLost(st *seat, now Time) {
	if now.Unix-st.left.Unix < int64(LongAway/time.Second) && !st.longGone(now) {
		return
	}
	s.lost = slices.DeleteFunc(slices.Clone(s.lost), func(l Lost) bool { return l.ID == st.ID })
	s.lost = append(s.lost[max(len(s.lost)+1-maxLost, 0):], Lost{
		ID: st.ID, Place: ring.Arc{To: st.Pos}, Addr: st.Addr,
		LeftAt: st.left.Unix, StoredUntil: st.storedUntil,
	})
	s.changes++
}

// joinSide makes a borrower one of a side that has started over, if most of its lenders are, and otherwise no longer.
func (s *State) joinSide(c *Census) {
	var dates []int64
	for _, v := range c.voters[:c.asked] {
		if v.enrolled() && v.Level != CutOff {
			dates = append(dates, v.StartedOver)
		}
	}
	if slices.Sort(dates); len(dates) > 0 && dates[len(dates)/2] != s.startedOver {
		s.startedOver = dates[len(dates)/2]
		s.saveSoon()
	}
}

// forgetReturned ends the memory of those who have been back for a day.
func (s *State) forgetReturned(now Time) {
	s.lost = slices.DeleteFunc(slices.Clone(s.lost), func(l Lost) bool {
		st := s.find(l.member())
		return st != nil && st.live && st.counts && now.Running-st.seatedAt > LostAfter && now.Running-s.startedAt.Running > LostAfter
	})
}
