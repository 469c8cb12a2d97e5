package overlay

import (
	"cmp"

	"github.com/fxamacker/cbor/v2"

	"github.com/murmur-search/murmur/internal/dht/standing"
)

// This file brings what earlier releases have stored up to date.

// UnmarshalCBOR also reads a contact of stores up to version 3, which has no token.
func (c *savedContact) UnmarshalCBOR(encoded []byte) error {
	fields := []any{&c.Peer, &c.RTT, &c.Amongst, &c.Token}
	var values []cbor.RawMessage
	err := cbor.Unmarshal(encoded, &values)
	for i := range min(len(values), len(fields)) {
		err = cmp.Or(err, cbor.Unmarshal(values[i], fields[i]))
	}
	return err
}

// savedBaseline returns the baseline, which in a store that has none is the table or the peers that were frozen.
func (o *Overlay) savedBaseline(s *snapshot) standing.Saved {
	if s.baseline != nil {
		return *s.baseline
	}
	saved := standing.Saved{
		WholeArc: o.table.arc(), WholeAt: 1, WholeAgo: s.tables.FrozenFor,
		Enrolled: int64(btoi(!s.own.Fresh)), Split: s.own.Split,
	}
	for _, p := range s.tables.Frozen {
		saved.Seats = append(saved.Seats, standing.SavedSeat{Peer: p})
	}
	if len(saved.Seats) == 0 {
		for m := range o.table.members {
			saved.Seats = append(saved.Seats, standing.SavedSeat{Peer: m.Peer})
		}
	}
	return saved
}
