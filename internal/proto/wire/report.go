package wire

import (
	"errors"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/base/codec"
	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/dht/lease"
)

var errBadReport = errors.New("a report is out of bounds")

// Stretch is what a peer believes about a span.
type Stretch struct {
	Span  Span
	Named lease.Name
	// Proposed says that the peer would name the set, and is not yet bound by it.
	Proposed bool
	// Leased says that it has a lease under that set, and Bare that it only votes and keeps no copy.
	Leased, Bare bool
	History      lease.History
}

// Report is a peer's stretches, in ascending order. When many peers are lost, neighbouring
// stretches list much the same sets of much the same peers, so each of those is encoded once.
type Report []Stretch

type packedReport struct {
	Peers     []listedPeer    `cbor:"1,keyasint,omitzero"`
	Sets      [][]uint16      `cbor:"2,keyasint,omitzero"`
	Stretches []packedStretch `cbor:"3,keyasint,omitzero"`
}

type packedStretch struct {
	// Skipped is how many positions lie between the last stretch and this one, which is nearly always none.
	Skipped     ring.Position   `cbor:"1,keyasint,omitzero"`
	Width       ring.Position   `cbor:"2,keyasint,omitzero"`
	Named       lease.Name      `cbor:"3,keyasint,omitzero"`
	Flags       uint8           `cbor:"4,keyasint,omitzero"`
	Open        []uint16        `cbor:"5,keyasint,omitzero"`
	Owed        []uint16        `cbor:"6,keyasint,omitzero"`
	Forced      []uint16        `cbor:"7,keyasint,omitzero"`
	Left        []time.Duration `cbor:"8,keyasint,omitzero"`
	ProvenIn    uint32          `cbor:"9,keyasint,omitzero"`
	DoubtUntil  int64           `cbor:"10,keyasint,omitzero"`
	BrokenUntil int64           `cbor:"11,keyasint,omitzero"`
	SureAt      int64           `cbor:"12,keyasint,omitzero"`
	// The waits are in minutes.
	DoubtWaited  uint16      `cbor:"13,keyasint,omitzero"`
	BrokenWaited uint16      `cbor:"14,keyasint,omitzero"`
	DoubtGap     int64       `cbor:"15,keyasint,omitzero"`
	BrokenGap    int64       `cbor:"16,keyasint,omitzero"`
	Loss         *lease.Loss `cbor:"17,keyasint,omitzero"`
}

// flags are in the order of their bits.
func (s *Stretch) flags() [8]*bool {
	h := &s.History
	return [...]*bool{&h.Rooted, &h.Proven, &h.Active, &s.Leased, &s.Bare, &h.Informed, &s.Proposed, &h.OnlySplit}
}

// MarshalCBOR encodes the report, and an empty one as null.
func (r Report) MarshalCBOR() ([]byte, error) {
	if len(r) == 0 {
		return codec.Marshal(nil)
	}
	var packed packedReport
	var listed []lease.Set
	peers, sets := map[peerid.Peer]uint16{}, map[[ring.Voters]peerid.Peer]uint16{}
	pack := func(list []lease.Set) (indexes []uint16) {
		for _, set := range list {
			var key [ring.Voters]peerid.Peer
			copy(key[:], set)
			if at, known := sets[key]; !known || !slices.Equal(listed[at], set) { // a pool is longer than its key
				var members []uint16
				for _, peer := range set {
					if _, known := peers[peer]; !known {
						peers[peer], packed.Peers = uint16(len(packed.Peers)), append(packed.Peers, listedPeer(peer))
					}
					members = append(members, peers[peer])
				}
				sets[key], packed.Sets = uint16(len(packed.Sets)), append(packed.Sets, members)
				listed = append(listed, set)
			}
			indexes = append(indexes, sets[key])
		}
		return indexes
	}
	var next ring.Position
	for i := range r {
		s := &r[i]
		h, waited := &s.History, s.History.Waited.Coarse()
		var flags uint8
		for bit, set := range s.flags() {
			if *set {
				flags |= 1 << bit
			}
		}
		packed.Stretches = append(packed.Stretches, packedStretch{
			Skipped: s.Span.Lo - next, Width: s.Span.Hi - s.Span.Lo, Named: s.Named, Flags: flags,
			Open: pack(h.Open), Owed: pack(h.Owed), Forced: pack(h.Forced), Left: h.Left,
			ProvenIn: h.ProvenIn, DoubtUntil: h.DoubtUntil, BrokenUntil: h.BrokenUntil, SureAt: h.SureAt,
			DoubtWaited: uint16(waited.Doubt / time.Minute), BrokenWaited: uint16(waited.Broken / time.Minute),
			DoubtGap: h.Gaps.Doubt, BrokenGap: h.Gaps.Broken,
		})
		if h.Loss.Until != 0 {
			packed.Stretches[i].Loss = &h.Loss
		}
		next = s.Span.Hi + 1
	}
	return codec.Marshal(&packed)
}

// UnmarshalCBOR decodes a report and checks its bounds.
func (r *Report) UnmarshalCBOR(encoded []byte) error {
	var packed packedReport
	if err := codec.Unmarshal(encoded, &packed); err != nil {
		return err
	}
	valid := len(packed.Stretches) <= MaxStretches
	var sets []lease.Set
	var peers []peerid.Peer
	for _, p := range packed.Peers {
		peers = append(peers, peerid.Peer(p))
	}
	for _, members := range packed.Sets {
		sets = append(sets, pick(peers, members, lease.MaxPool, &valid))
	}
	*r = nil
	var next ring.Position
	for _, s := range packed.Stretches {
		h := lease.History{
			Forced: pick(sets, s.Forced, lease.MaxSets, &valid), Left: s.Left,
			Open: pick(sets, s.Open, lease.MaxSets, &valid), Owed: pick(sets, s.Owed, lease.MaxSets, &valid),
			ProvenIn: s.ProvenIn, DoubtUntil: s.DoubtUntil, BrokenUntil: s.BrokenUntil, SureAt: s.SureAt,
			Waited: lease.Waits{Doubt: time.Duration(s.DoubtWaited) * time.Minute, Broken: time.Duration(s.BrokenWaited) * time.Minute},
			Gaps:   lease.Gaps{Doubt: s.DoubtGap, Broken: s.BrokenGap},
		}
		if s.Loss != nil {
			h.Loss = *s.Loss
		}
		valid = valid && lease.Bounded(h.Open) && lease.Bounded(h.Owed) && lease.Bounded(h.Forced) &&
			len(h.Left) <= len(h.Open) && h.Loss.Valid()
		stretch := Stretch{Span: Span{Lo: next + s.Skipped, Hi: next + s.Skipped + s.Width}, Named: s.Named, History: h}
		for bit, set := range stretch.flags() {
			*set = s.Flags>>bit&1 == 1
		}
		*r, next = append(*r, stretch), stretch.Span.Hi+1
	}
	if !valid {
		return errBadReport
	}
	return nil
}

// pick returns the items at some indexes, and clears valid if those are too many or out of range.
func pick[T any](items []T, indexes []uint16, most int, valid *bool) (picked []T) {
	for n, i := range indexes {
		if int(i) >= len(items) || n == most {
			*valid = false
			break
		}
		picked = append(picked, items[i])
	}
	return picked
}
