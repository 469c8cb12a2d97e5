package posting

import (
	"crypto/sha256"
	"encoding/binary"
	"time"
)

// A cutoff is a tombstone among its author's recalls whose ID has a label in place of a post's hash.
// That of a purge deletes every post that is dated before its until and has a lower epoch:
//
//	epoch (8) | hash of the author (12) | "swept", or "until" if the author chose the date | until (7)
//
// A purge first announces its epoch with the label "begun". That deletes nothing, and has later posts pass the purge.
// A leap, with the label "leapt", likewise announces an epoch that passes the purges which a shard may have lost.
//
// The first five releases left another kind, which deletes nothing and only holds back pending posts:
//
//	until (8), or 0 for any date | hash of the author (12) | "purge" | number (7)
//
// A note deletes no post, and holds none back. The second kind says when an exempt post was confirmed:
//
//	1 (8) | hash of the author (12) | "dated" | a hash (7)
//	the post's order (8) | hash of the author (12) | "since" | the start of the post's hash (3) | Unix time (4)
const (
	sweptLabel, untilLabel, begunLabel, leapLabel = "swept", "until", "begun", "leapt"
	holdLabel, noteLabel, sinceLabel              = "purge", "dated", "since"
)

func cutoffID(author Key, order uint64, label string, value uint64) ID {
	id := postID(order, author, Sum{})
	binary.BigEndian.PutUint64(id[24:], value)
	copy(id[20:], label)
	return id
}

// PurgeID returns the ID of a purge of the posts below an order. chosen says that until is the author's own choice,
// and not just the time of the purge.
func PurgeID(author Key, epoch uint16, until uint64, chosen bool) ID {
	if chosen {
		return cutoffID(author, uint64(epoch), untilLabel, until)
	}
	return cutoffID(author, uint64(epoch), sweptLabel, until)
}

// BegunID returns the ID that announces a purge.
func BegunID(author Key, epoch uint16, until uint64) ID {
	return cutoffID(author, uint64(epoch), begunLabel, until)
}

// LeapID returns the ID of the leap over a gap up to a Unix time.
func LeapID(author Key, until int64) ID {
	return cutoffID(author, uint64(LeapEpoch(until)), leapLabel, OrderAt(time.Unix(until, 0)))
}

// LeapEpoch is the epoch of that leap, or 0 if there is no gap. Nobody knows how many purges are lost in it, or how
// many earlier leaps. So it is the top ten bits of the date: over 400, and one more every 49 days.
func LeapEpoch(until int64) uint16 { return uint16(min(max(until, 0)>>22, MaxEpoch)) }

// EarlierCutoffID returns the ID that a purge of the first five releases left.
func EarlierCutoffID(author Key, until, number uint64) ID {
	return cutoffID(author, until, holdLabel, number)
}

// NoteID returns the ID of a cutoff that only shows that its author has signed a name.
func NoteID(author Key, name []byte) ID {
	sum := sha256.Sum256(name)
	return cutoffID(author, 1, noteLabel, binary.BigEndian.Uint64(sum[4:]))
}

// ClearedID returns that of the note which says that the delete of a recalled post has reached its terms.
func ClearedID(author Key, post ID) ID { return NoteID(author, append([]byte("cleared "), post[:]...)) }

func (id ID) label() string { return string(id[20:25]) }

func (id ID) value() uint64 { return binary.BigEndian.Uint64(id[24:]) << 8 >> 8 }

// IsCutoff reports whether a tombstone with this ID is a cutoff.
func (id ID) IsCutoff() bool {
	return id.PurgeEpoch() > 0 || id.label() == holdLabel || id.IsNote()
}

// IsNote reports whether this is the ID of a cutoff that deletes no post, and holds none back.
func (id ID) IsNote() bool { return id.label() == noteLabel || id.IsSince() }

// PurgeEpoch is the epoch that a purge begins, and 0 for any other ID.
func (id ID) PurgeEpoch() uint16 {
	if l := id.label(); id.Order() > MaxEpoch || l != sweptLabel && l != untilLabel && !id.IsBegun() {
		return 0
	}
	return uint16(id.Order())
}

// Until is the order of the first post that a purge spares, and 0 for any other ID.
func (id ID) Until() uint64 {
	if id.PurgeEpoch() == 0 {
		return 0
	}
	return id.value()
}

// Purges reports whether this is the ID of a purge that deletes a post.
func (id ID) Purges(post ID) bool { return id.Covers(post) && !id.IsBegun() }

// IsBegun reports whether this is the ID that announces an epoch, and deletes nothing.
func (id ID) IsBegun() bool { return id.label() == begunLabel || id.IsLeap() }

// IsLeap reports whether such an announcement is for a loss, and not for a purge.
func (id ID) IsLeap() bool { return id.label() == leapLabel }

// Covers reports whether this is the ID of a purge that deletes a post, or will unless it is cancelled.
func (id ID) Covers(post ID) bool {
	return id.Author() == post.Author() && post.Order() < id.Until() && post.Epoch() < id.PurgeEpoch()
}

// Number orders the cutoffs that a pending post must have heard of, whatever its date says. It is about their time,
// and 0 for any other ID.
func (id ID) Number() uint64 {
	if id.label() != holdLabel && id.label() != sweptLabel {
		return 0
	}
	return id.value()
}

// CutsOff reports whether this is the ID of a cutoff that keeps a post out of its author's shard. unheard is the
// lowest number that the post's device had not heard of when it took the post, or 0 if the post is not pending.
func (id ID) CutsOff(post ID, unheard uint64) bool {
	spares := id.label() == holdLabel && id.Order() != 0 && post.Order() >= id.Order()
	return id.Purges(post) || unheard > 0 && id.Number() >= unheard && id.Author() == post.Author() && !spares
}
