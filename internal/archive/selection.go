package archive

import (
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

// Fingerprint tells a record from the others of its file. Murmur's own can differ in more than text and time.
func (r Record) Fingerprint() Fingerprint {
	if r.Native == nil {
		return FingerprintOf(r.Text, r.Time)
	}
	return FingerprintOf(fmt.Sprintf("%q %q %x", r.Text, r.Native.Labels, r.Native.Payload), r.Time)
}

// A Selection settles what no record can tell alone: that a post is in the file twice, or that
// another record edits, deletes or hides it. The zero value is ready for use.
type Selection struct {
	seed       maphash.Seed
	candidates []candidate
	lastEdit   map[uint64]int64  // by origin
	gone       map[uint64]Reason // by origin or source id
	byAuthor   map[string][]dated
	vanished   map[string]int64
}

type candidate struct {
	post           Fingerprint
	origin, source uint64
	edited         int64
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
	c := candidate{source: maphash.String(s.seed, r.SourceID)}
	if !r.Vanished.IsZero() {
		s.vanished[r.Author] = max(s.vanished[r.Author], r.Vanished.UnixMicro())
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
		c.post = r.Fingerprint()
		if r.Author != "" {
			s.byAuthor[strings.Clone(r.Author)] = append(s.byAuthor[r.Author], dated{len(s.candidates), r.Time.UnixMicro()})
		}
		s.candidates = append(s.candidates, c)
	}
}

// Settle returns the posts to publish, each with its rank among the records that were not left out.
// It counts the others in leftOut.
func (s *Selection) Settle(leftOut map[Reason]int) map[Fingerprint]int {
	chosen := make(map[Fingerprint]int, len(s.candidates))
	vanished := map[int]bool{}
	for author, until := range s.vanished {
		for _, post := range s.byAuthor[author] {
			vanished[post.rank] = post.time <= until
		}
	}
	for rank, c := range s.candidates {
		switch _, repeated := chosen[c.post]; {
		case s.gone[c.origin] != "":
			leftOut[s.gone[c.origin]]++
		case s.gone[c.source] != "", vanished[rank]:
			leftOut[Withdrawn]++
		case c.edited < s.lastEdit[c.origin]:
			leftOut[Superseded]++
		case repeated:
			leftOut[Repeated]++
		default:
			chosen[c.post] = rank
		}
	}
	return chosen
}
