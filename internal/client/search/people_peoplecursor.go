package search

import (
	"encoding/base64"
	"encoding/binary"
	"slices"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
)

// maxRanked is how many people a search gives by rank. It leaves a cursor room for pages that may lack some.
const maxRanked = maxAhead / 2

// peopleCursor is where a search for people goes on. It is a plain cursor, whose checksum also covers what follows it:
//
//	list (1) | low (32) | distance (1) | ID (32) | ahead (2) | the given (8 each)
type peopleCursor struct {
	// list is the number of lists once the search goes on by key.
	list int
	bookmark
	// given are the orders of the keys that have been shown, and that may be met again.
	given []uint64
	// ahead counts those that were shown ahead of their ranks: familiar ones, and those on a page that may lack others.
	ahead int
	// gapped is as for a walk.
	gapped bool
}

const (
	idSize         = len(posting.ID{})
	peopleHeadSize = 4 + 2*idSize
	// gappedList is added to the list of a gapped cursor.
	gappedList = 0x80
)

func (c peopleCursor) gave(key posting.Key) bool {
	return slices.Contains(c.given, posting.ID(key).Order())
}

// giving returns a cursor that also names some people.
func (c peopleCursor) giving(people ...[]*posting.Record) peopleCursor {
	c.given = slices.Clone(c.given)
	for _, p := range slices.Concat(people...) {
		c.given = append(c.given, p.ID.Order())
	}
	return c
}

func tieOf(lists []shard.List, rest string) shard.Filter {
	return shard.Filter{Text: "@" + lists[len(lists)-1].Text + rest}
}

// encode leaves out the keys that the search has passed for good, and the last that were named if it has no room.
func (c peopleCursor) encode(lists []shard.List) *string {
	list := byte(c.list + gappedList*btoi(c.gapped))
	raw := slices.Concat([]byte{list}, c.low[:], []byte{c.past.Distance}, c.past.ID[:])
	raw = binary.BigEndian.AppendUint16(raw, uint16(min(c.ahead, maxAhead)))
	given := without(c.given, func(order uint64) bool { return c.list == len(lists) && order > c.high.Order() })
	for _, order := range given[:min(len(given), maxAhead)] {
		raw = binary.BigEndian.AppendUint64(raw, order)
	}
	rest := base64.RawURLEncoding.EncodeToString(raw)
	return new(*cursor{high: c.high}.encode(tieOf(lists, rest)) + rest)
}

func parsePeopleCursor(encoded string, lists []shard.List) (peopleCursor, error) {
	plain, rest := splitCursor(encoded)
	head, err := parseCursor(plain, tieOf(lists, rest))
	c := peopleCursor{bookmark: bookmark{high: head.high}}
	if err != nil || encoded == "" {
		return c, err
	}
	raw, _ := base64.RawURLEncoding.DecodeString(rest) // the checksum has vouched for it
	size := len(raw) - peopleHeadSize
	fits := size >= 0 && size%8 == 0 && size <= 8*maxAhead
	if !fits || int(raw[0]&^gappedList) > len(lists) || posting.ID(raw[1:]).Compare(c.high) > 0 {
		return c, api.Errorf(api.ErrInvalid, "the cursor is damaged, or from an earlier release")
	}
	c.list, c.gapped, c.low = int(raw[0]&^gappedList), raw[0]&gappedList != 0, posting.ID(raw[1:])
	c.past = shard.Rank{Distance: raw[1+idSize], ID: posting.ID(raw[2+idSize:])}
	c.ahead = int(binary.BigEndian.Uint16(raw[2+2*idSize:]))
	for order := range slices.Chunk(raw[peopleHeadSize:], 8) {
		c.given = append(c.given, binary.BigEndian.Uint64(order))
	}
	if c.list < len(lists) && len(c.given) >= maxRanked {
		c.list, c.bookmark = len(lists), listStart
	}
	return c, nil
}
