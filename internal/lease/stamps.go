package lease

import (
	"encoding/binary"
	"slices"

	"github.com/murmur-search/murmur/internal/transport"
)

// Stamp is a point in the life of a peer's disk. A run lasts from a start of the peer to its stop, and has a random number.
type Stamp struct {
	_          struct{} `cbor:",toarray"`
	Run, Count uint32
}

// Lineage has the last stamp that a disk holds of each run, the present one first.
type Lineage []Stamp

// Holds reports whether the disk has kept a stamp. The present run cannot have lost any.
func (l Lineage) Holds(stamp Stamp) bool {
	i := l.place(stamp.Run)
	return i == 0 || i > 0 && l[i].Count >= stamp.Count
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
func Tag(peer transport.ID) uint32 { return binary.BigEndian.Uint32(peer[:]) }

// Memory is what it takes to tell restarts from returns with old disks.
type Memory struct {
	Own     Lineage `cbor:"1,keyasint,omitzero"`
	Fellows []Heard `cbor:"2,keyasint,omitzero"`
}

// wentBack reports whether r's disk has lost something that h remembers, and r has not caught up since.
func (r *Report) wentBack(h Heard) bool {
	if h.Peer != Tag(r.From) {
		return false
	}
	proven, fell := r.Memory.Own.place(r.ProvenIn), r.Memory.Own.place(h.Fell)
	return !r.Memory.Own.Holds(h.Last) || h.Fell != 0 && (proven < 0 || fell >= 0 && proven > fell)
}

// onlyRestarted reports whether no member of a set knows of an old disk among those that have yet to catch up.
func onlyRestarted(s Set, group []Report) bool {
	members := slices.DeleteFunc(slices.Clone(group), func(r Report) bool { return r.Liar || !s.Has(r.From) })
	for _, r := range members {
		objects := func(fellow Report) bool { return slices.ContainsFunc(fellow.Memory.Fellows, r.wentBack) }
		if r.NoMemory || !r.Proven && slices.ContainsFunc(members, objects) {
			return false
		}
	}
	return true
}
