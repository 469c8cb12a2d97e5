package peerid

import (
	"encoding/binary"
	"slices"
)

// Tag is the start of a peer's ID. It tells apart the few members at one position.
type Tag uint32

// TagOf returns a peer's tag.
func TagOf(id ID) Tag { return Tag(binary.BigEndian.Uint32(id[:])) }

// Resolve returns the members with these tags, or nil unless each tag has its own.
func Resolve(tags []Tag, members []ID) (found []ID) {
	for i, tag := range tags {
		at := slices.IndexFunc(members, func(id ID) bool { return TagOf(id) == tag })
		if at < 0 || slices.Contains(tags[:i], tag) {
			return nil
		}
		found = append(found, members[at])
	}
	return found
}
