package lease

import (
	"encoding/binary"
	"slices"

	"github.com/murmur-search/murmur/internal/base/peerid"
)

// MaxRuns bounds a Lineage.
const MaxRuns = 9

// Stamp is a point in the life of a peer's disk. A run lasts from a start of the peer to its stop, and has a random number.
// The count goes on from one run to the next.
type Stamp struct {
	_          struct{} `cbor:",toarray"`
	Run, Count uint32
}

// Lineage has the last stamp that a disk holds of each run, the present one first.
type Lineage []Stamp

// Holds reports whether the disk has kept a stamp. The present run cannot have lost any.
func (l Lineage) Holds(stamp Stamp) bool {
	i := l.place(stamp.Run)
	return i == 0 || i > 0 && l[i].Count >= stamp.Count || i < 0 && l.outlived(stamp)
}

// outlived reports whether a stamp is from before the earliest run that a full lineage has room for. A lost
// one would be later than the copy's last. That takes rising counts, and old stores have runs that each began at 1.
func (l Lineage) outlived(stamp Stamp) bool {
	if len(l) < MaxRuns {
		return false
	}
	for i := 2; i < len(l); i++ {
		if l[i].Count >= l[i-1].Count {
			return false
		}
	}
	return stamp.Count < l[len(l)-1].Count
}

func (l Lineage) place(run uint32) int {
	return slices.IndexFunc(l, func(s Stamp) bool { return s.Run == run })
}

// Heard is what a peer remembers of a fellow's disk.
type Heard struct {
	_ struct{} `cbor:",toarray"`
	// Peer is the fellow's Tag.
	Peer uint32
	Last Stamp
	// Fell is the latest run that was not shown to hold the stamp heard before it, or 0.
	Fell uint32
}

// Tag is short for a peer's ID.
func Tag(peer peerid.ID) uint32 { return binary.BigEndian.Uint32(peer[:]) }

// Memory is what it takes to tell restarts from returns with old disks.
type Memory struct {
	Own     Lineage `cbor:"1,keyasint,omitzero"`
	Fellows []Heard `cbor:"2,keyasint,omitzero"`
	// CopiedIn is the run at whose start the peer found its own disk to be a copy, or 0.
	CopiedIn uint32 `cbor:"3,keyasint,omitzero"`
	// Forks are the fellows whose disks it has known a copy of to run.
	Forks []Fork `cbor:"4,keyasint,omitzero"`
	// Unshown has, for each fellow with a Fell, the stamp that this run was not shown to hold as its Last.
	// It may hold it all the same, since a peer that has long caught up shows only its present run.
	Unshown []Heard `cbor:"5,keyasint,omitzero"`
	// WasDoubled is as in standing.Report.
	WasDoubled bool `cbor:"6,keyasint,omitzero"`
}

// Within reports whether it lists no more than a reply may.
func (m *Memory) Within(maxFellows int) bool {
	return len(m.Own) <= MaxRuns && max(len(m.Fellows), len(m.Forks), len(m.Unshown)) <= maxFellows
}

// Fork is a run that began on a copy of a fellow's disk. The original never had its stamps.
type Fork struct {
	Peer uint32 `cbor:"1,keyasint,omitzero"`
	Run  uint32 `cbor:"2,keyasint,omitzero"`
	// Left is the latest run that was heard right after it and lacked it altogether, or 0.
	Left uint32 `cbor:"3,keyasint,omitzero"`
}

// Lacks reports whether the disk has nothing of a run.
func (l Lineage) Lacks(run uint32) bool { return l.place(run) < 0 }

// isOriginal reports whether all that h has against r's disk is that it lacks the run of a copy.
func (r *Report) isOriginal(h Heard, forks []Fork) bool {
	return slices.ContainsFunc(forks, func(f Fork) bool {
		return f.Peer == h.Peer &&
			(r.Memory.Own.Holds(h.Last) || h.Last.Run == f.Run && r.Memory.Own.Lacks(f.Run)) &&
			(!r.behindSince(h.Fell) || h.Fell == f.Left || h.Fell == f.Run)
	})
}

// wentBack reports whether r's disk has lost something that h remembers, and r has not caught up since.
func (r *Report) wentBack(h Heard) bool {
	if h.Peer != Tag(r.From) {
		return false
	}
	return !r.Memory.Own.Holds(h.Last) || r.behindSince(h.Fell)
}

// behindSince reports whether r has yet to catch up after the start of a run. 0 is none.
func (r *Report) behindSince(run uint32) bool {
	proven, since := r.Memory.Own.place(r.ProvenIn), r.Memory.Own.place(run)
	return run != 0 && (proven < 0 || since >= 0 && proven > since)
}

// copied reports whether r's disk is a copy by its own word, which may or may not be an old one.
func (r *Report) copied() bool { return !r.Proven && r.behindSince(r.Memory.CopiedIn) }

// MayBeOld reports whether the peer or a fellow has reason to think that its disk went back, since it last caught up here.
func (s *State) MayBeOld(self Self, reports []Report) bool {
	own := Report{From: self.ID, History: s.History, Memory: self.Memory}
	objects := func(fellow Report) bool { return slices.ContainsFunc(fellow.Memory.Fellows, own.wentBack) }
	return own.copied() || !s.Proven && slices.ContainsFunc(reports, objects)
}

// onlyRestarted reports whether no member of a set knows of an old disk among those that have yet to catch up,
// and too few are copies or silent to have saved a write, or replaced the set, by themselves.
func onlyRestarted(s Set, group []Report) bool {
	members := slices.DeleteFunc(slices.Clone(group), func(r Report) bool { return r.Liar || !s.Has(r.From) })
	copies := 0
	for _, r := range members {
		copies += btoi(r.copied())
		objects := func(fellow Report) bool { return slices.ContainsFunc(fellow.Memory.Fellows, r.wentBack) }
		if r.NoMemory || !r.Proven && slices.ContainsFunc(members, objects) {
			return false
		}
	}
	return copies == 0 || copies+len(s)-len(members) < s.Majority()
}
