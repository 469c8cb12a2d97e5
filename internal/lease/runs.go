package lease

import (
	"encoding/binary"
	"slices"

	"github.com/murmur-search/murmur/internal/transport"
)

// Run names the time from one start of a peer to its stop: the start of its ID, and a random number.
type Run uint64

// RunOf returns a peer's run with that number.
func RunOf(peer transport.ID, number uint32) Run {
	return Run(binary.BigEndian.Uint32(peer[:]))<<32 | Run(number)
}

// Runs tells a restart from a return with an old disk.
type Runs struct {
	// Own is the number of the reporter's present run.
	Own uint32
	// Trusted has, for each fellow that it remembers, the last run whose disk had not gone back.
	Trusted []Run
}

// distrusted reports whether a member of the set knows r's peer, and has not found its disk whole in this run.
func distrusted(r *Report, s Set, group []Report) bool {
	present := RunOf(r.From, r.Runs.Own)
	another := func(trusted Run) bool { return trusted>>32 == present>>32 && trusted != present }
	return slices.ContainsFunc(group, func(fellow Report) bool {
		return s.Has(fellow.From) && slices.ContainsFunc(fellow.Runs.Trusted, another)
	})
}
