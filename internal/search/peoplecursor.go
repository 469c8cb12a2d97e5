package search

import (
	"encoding/base64"
	"encoding/binary"
	"slices"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/posting"
	"github.com/murmur-search/murmur/internal/shard"
)

// peopleCursor is where a search for people goes on. It is a plain cursor, whose checksum also covers what follows it:
//
//	list (1) | low (32) | distance (1) | ID (32) | the promoted (8 each)
type peopleCursor struct {
	list int
	bookmark
	// promoted are the orders of the keys that were shown ahead of their lists: familiar ones, and those on a page that may lack others.
	promoted []uint64
}

const idSize = len(posting.ID{})

func tieOf(lists []shard.List, rest string) shard.Filter {
	return shard.Filter{Text: "@" + lists[len(lists)-1].Text + rest}
}

func (c peopleCursor) encode(lists []shard.List) *string {
	raw := slices.Concat([]byte{byte(c.list)}, c.low[:], []byte{c.past.Distance}, c.past.ID[:])
	for _, order := range c.promoted {
		raw = binary.BigEndian.AppendUint64(raw, order)
	}
	rest := base64.RawURLEncoding.EncodeToString(raw)
	return new(*cursor{high: c.high}.encode(tieOf(lists, rest)) + rest)
}

func parsePeopleCursor(encoded string, lists []shard.List) (peopleCursor, error) {
	plain, rest := splitCursor(encoded)
	head, err := parseCursor(plain, tieOf(lists, rest))
	c := peopleCursor{list: int(head.list), bookmark: bookmark{high: head.high}}
	raw, _ := base64.RawURLEncoding.DecodeString(rest) // the checksum has vouched for it
	if len(raw) >= 2+2*idSize {
		c.list, c.low = int(raw[0]), posting.ID(raw[1:])
		c.past = shard.Rank{Distance: raw[1+idSize], ID: posting.ID(raw[2+idSize:])}
		for raw = raw[2+2*idSize:]; len(raw) >= 8 && len(c.promoted) < maxAhead; raw = raw[8:] {
			c.promoted = append(c.promoted, binary.BigEndian.Uint64(raw))
		}
	}
	if err == nil && (len(raw) > 0 || c.list >= len(lists) || c.low.Compare(c.high) > 0) {
		err = api.Errorf(api.ErrInvalid, "the cursor is damaged")
	}
	return c, err
}
