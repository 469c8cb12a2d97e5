package posting

import "encoding/binary"

// A cutoff is an author's word to its own devices: of the posts dated before some time, publish none that
// was asked for before another. It is a tombstone whose ID has that second time in place of a post's hash:
//
//	until (8) | hash of the author (12) | "purge" | made, in microseconds since 1970 (7)
const cutoffLabel = "purge"

// CutoffID returns the ID of the cutoff, made at some time, for the posts below an order.
func CutoffID(author Key, until uint64, made int64) ID {
	id := postID(until, author, Sum{})
	binary.BigEndian.PutUint64(id[24:], uint64(made))
	copy(id[20:], cutoffLabel)
	return id
}

// IsCutoff reports whether a tombstone with this ID is a cutoff.
func (id ID) IsCutoff() bool { return string(id[20:20+len(cutoffLabel)]) == cutoffLabel }

// CutsOff reports whether this is the ID of a cutoff that stops a post which its device accepted at some time.
func (id ID) CutsOff(post ID, accepted int64) bool {
	made := int64(binary.BigEndian.Uint64(id[24:]) << 8 >> 8)
	return id.IsCutoff() && id.Author() == post.Author() && post.Order() < id.Order() && accepted > 0 && accepted <= made
}

// Sequel returns the ID of the cutoff that says that this one's purge has ended. It is made a microsecond earlier, so it stops nothing more.
func (id ID) Sequel() ID {
	binary.BigEndian.PutUint64(id[24:], binary.BigEndian.Uint64(id[24:])-1)
	return id
}
