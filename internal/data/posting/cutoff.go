package posting

import (
	"crypto/sha256"
	"encoding/binary"
)

// A cutoff is an author's word to its own devices: hold back the posts that you took before you heard of this.
// It is a tombstone whose ID has a label in place of a post's hash. A purge's has a number above all before it:
//
//	until (8), or 0 for any date | hash of the author (12) | "purge" | number (7)
//
// Another kind holds back the one post that has been signed anew with the right date:
//
//	1 (8) | hash of the author (12) | "dated" | the end of the post's ID (7)
const purgeLabel, redatedLabel = "purge", "dated"

// AnyDate is the until of a cutoff that holds back posts of all dates.
const AnyDate = 0

// CutoffID returns the ID of a purge's cutoff, for the posts below an order.
func CutoffID(author Key, until, number uint64) ID {
	id := postID(until, author, Sum{})
	binary.BigEndian.PutUint64(id[24:], number)
	copy(id[20:], purgeLabel)
	return id
}

// Redated returns the ID of the cutoff which says that this post has been signed anew.
func (id ID) Redated() ID {
	binary.BigEndian.PutUint64(id[:], 1)
	copy(id[20:], redatedLabel)
	return id
}

// NoteID returns the ID of a cutoff that holds back no post, and only shows that its author has signed a name.
func NoteID(author Key, name []byte) ID {
	id, sum := postID(0, author, Sum{}), sha256.Sum256(name)
	copy(id[20:], sum[:])
	return id.Redated()
}

// Cancelled returns the ID of the note which says that the purge with this cutoff was cancelled.
func (id ID) Cancelled(author Key) ID { return NoteID(author, append([]byte("cancelled "), id[:]...)) }

func (id ID) label() string { return string(id[20:25]) }

// IsCutoff reports whether a tombstone with this ID is a cutoff.
func (id ID) IsCutoff() bool { return id.label() == purgeLabel || id.label() == redatedLabel }

// Number is that of a purge's cutoff, and 0 for any other ID.
func (id ID) Number() uint64 {
	if id.label() != purgeLabel {
		return 0
	}
	return binary.BigEndian.Uint64(id[24:]) << 8 >> 8
}

// CutsOff reports whether this is the ID of a cutoff that holds back a post. unheard is the lowest number
// that the post's device had not heard of when it took the post, or 0 if no cutoff applies.
func (id ID) CutsOff(post ID, unheard uint64) bool {
	covers := id.Author() == post.Author() && (id.Order() == AnyDate || post.Order() < id.Order())
	return unheard > 0 && (covers && id.Number() >= unheard || id == post.Redated())
}
