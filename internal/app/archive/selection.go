package archive

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"hash/maphash"
	"strings"
	"time"
)

// A Fingerprint stands for a text and a time, which with an identity make a post.
type Fingerprint [16]byte

// FingerprintOf returns the fingerprint of a post. A post's time counts to the microsecond.
func FingerprintOf(text string, at time.Time) Fingerprint {
	sum := sha256.Sum256(append(binary.BigEndian.AppendUint64(nil, uint64(at.UnixMicro())), text...))
	return Fingerprint(sum[:])
}

// Fingerprint tells a record from the others of its file. Murmur's own can differ in more than text and time,
// and edited ones in their ids alone.
func (r Record) Fingerprint() Fingerprint {
	if r.Native == nil {
		return FingerprintOf(r.Text, r.Time)
	}
	id := ""
	if !r.Native.Edited.IsZero() {
		id = r.Native.ID
	}
	return FingerprintOf(fmt.Sprintf("%q %q %x %s", r.Text, r.Native.Labels, r.Native.Payload, id), r.Time)
}

// textAndMinute is the same for the copies of a post, some of which may have lost their seconds.
func textAndMinute(text string, at time.Time) Fingerprint {
	return FingerprintOf(text, at.Truncate(time.Minute))
}

func textAndID(text, id string) Fingerprint { return FingerprintOf(id+"\x00"+text, time.Time{}) }

// A Selection settles what no record can tell alone: that a post is in the file twice, or that
// another record edits, deletes or hides it. The zero value is ready for use.
type Selection struct {
	seed       maphash.Seed
	candidates []candidate
	lastEdit   map[uint64]int64  // by origin
	gone       map[uint64]Reason // by any name of a candidate
	byAuthor   map[string][]dated
	vanished   map[string]int64
}

type candidate struct {
	post Fingerprint
	// These are the names by which another record can hide it.
	origin, source, text, textAndMinute, textAndID uint64
	edited                                         int64
	// isUnique says that no other post can have its origin. With a date alone or a rounded id, many do.
	isUnique bool
}

// A dated is a candidate that names its author, who may ask to vanish.
type dated struct {
	rank int
	time int64
}

// Add takes the next record of the file.
func (s *Selection) Add(r Record) {
	if s.gone == nil {
		s.seed, s.lastEdit, s.gone = maphash.MakeSeed(), map[uint64]int64{}, map[uint64]Reason{}
		s.byAuthor, s.vanished = map[string][]dated{}, map[string]int64{}
	}
	for _, origin := range r.Withdraws {
		if origin != "" {
			s.gone[maphash.String(s.seed, origin)] = Withdrawn
		}
	}
	for _, hidden := range r.Hides {
		s.gone[maphash.Comparable(s.seed, hidden)] = NotPublic
	}
	c := candidate{source: maphash.String(s.seed, r.SourceID)}
	if !r.Vanished.IsZero() {
		s.vanished[r.Author] = max(s.vanished[r.Author], r.Vanished.UnixMicro())
	}
	if r.Native != nil { // exports may have been joined
		r.Origin, r.Edited = r.Native.ID, r.Native.Edited
	}
	if r.Origin != "" {
		c.origin = maphash.String(s.seed, r.Origin)
		if !r.Edited.IsZero() {
			c.edited = r.Edited.UnixMicro()
			s.lastEdit[c.origin] = max(s.lastEdit[c.origin], c.edited)
		}
		if r.LeftOut == NotPublic {
			s.gone[c.origin] = NotPublic
		}
	}
	if r.LeftOut == "" {
		text := tidy(r.Text) // Murmur's own is not tidy yet
		c.post, c.isUnique = r.Fingerprint(), r.Origin != "" && r.SourceID != "" && r.Dating == Timed
		c.text = maphash.Comparable(s.seed, textAndID(text, ""))
		c.textAndID = maphash.Comparable(s.seed, textAndID(text, r.SourceID))
		c.textAndMinute = maphash.Comparable(s.seed, textAndMinute(text, r.Time))
		if r.Author != "" {
			s.byAuthor[strings.Clone(r.Author)] = append(s.byAuthor[r.Author], dated{len(s.candidates), r.Time.UnixMicro()})
		}
		s.candidates = append(s.candidates, c)
	}
}

// Settle returns the posts to publish, each with its rank among the records that were not left out.
// It counts the others in leftOut.
func (s *Selection) Settle(leftOut map[Reason]int) map[Fingerprint]int {
	s.hideCopies()
	chosen := make(map[Fingerprint]int, len(s.candidates))
	disputed, taken := s.disputedOrigins(), map[uint64]bool{}
	for rank, c := range s.candidates {
		switch _, repeated := chosen[c.post]; {
		case s.gone[c.textAndMinute] != "":
			leftOut[s.gone[c.textAndMinute]]++
		case c.edited < s.lastEdit[c.origin]:
			leftOut[Superseded]++
		case disputed[c.origin]:
			leftOut[Disputed]++
		case repeated, taken[c.origin]:
			leftOut[Repeated]++
		default:
			chosen[c.post], taken[c.origin] = rank, c.isUnique
		}
	}
	return chosen
}

// hideCopies notes each post that is gone by its text and minute, since a copy may lack the id or author that tells.
func (s *Selection) hideCopies() {
	for author, until := range s.vanished {
		for _, post := range s.byAuthor[author] {
			if post.time <= until {
				s.gone[s.candidates[post.rank].textAndMinute] = Withdrawn
			}
		}
	}
	for _, c := range s.candidates {
		if reason := cmp.Or(s.gone[c.origin], s.gone[c.source], s.gone[c.text], s.gone[c.textAndID]); reason != "" {
			s.gone[c.textAndMinute] = reason
		}
	}
}

// disputedOrigins finds the posts whose last edit has several texts. Any of those may be one that was taken back.
func (s *Selection) disputedOrigins() map[uint64]bool {
	texts, disputed := map[uint64]uint64{}, map[uint64]bool{}
	for _, c := range s.candidates {
		if !c.isUnique || c.edited < s.lastEdit[c.origin] {
			continue
		}
		if text, found := texts[c.origin]; found && text != c.text {
			disputed[c.origin] = true
		}
		texts[c.origin] = c.text
	}
	return disputed
}
