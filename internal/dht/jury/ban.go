// Package jury decides when a replica that ignores writes loses its place, and for how long. It does
// no I/O.
//
// A writer that a replica ignores has a neighbour of the replica summon it with the same request. If it
// ignores that too, each of its Size nearest members tries for itself, and votes. Their votes make a
// Ban, which every table checks and obeys. docs/design/serving.md gives the argument.
package jury

import (
	"crypto/ed25519"
	"encoding/binary"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
)

const (
	// Size is the number of members that try a replica, half on each side of it.
	Size = 16
	// Ranks is how near a juror must be for its vote to count. It is over Size/2 because views differ.
	Ranks = 10
	// FirstTerm is the length of a first ban. It doubles with each further one.
	FirstTerm = 10 * time.Minute
	// LongestTerm ends the doubling.
	LongestTerm = 24 * time.Hour
)

// Vote is a juror's signed word that the holder of a place is running, and has ignored a summons.
type Vote struct {
	_     struct{} `cbor:",toarray"`
	Juror peerid.ID
	// Until is the Unix time until which this juror would keep the place empty.
	Until     int64
	Signature [ed25519.SignatureSize]byte
}

// Ban is the votes against a place. It is not against a key, since in a public network a new key gets the same place.
type Ban struct {
	Place ring.Position `cbor:"1,keyasint,omitzero"`
	Votes []Vote        `cbor:"2,keyasint,omitzero"`
}

// Sign returns the key's vote against a place on the network with the given ID.
func Sign(network [16]byte, key ed25519.PrivateKey, place ring.Position, until int64) Vote {
	v := Vote{Juror: peerid.ID(key.Public().(ed25519.PublicKey)), Until: until}
	copy(v.Signature[:], ed25519.Sign(key, v.Signed(network, place)))
	return v
}

// Signed returns what the juror has signed.
func (v Vote) Signed(network [16]byte, place ring.Position) []byte {
	b := binary.BigEndian.AppendUint64(append([]byte("murmur ignores\x00"), network[:]...), uint64(place))
	return binary.BigEndian.AppendUint64(b, uint64(v.Until))
}

// Needed is the number of votes that a ban takes among so many other members: most of a jury, and
// always more than the four of a set that may collude against the fifth.
func Needed(others int) int { return max(min(others, Size)/2+1, ring.Replicas) }

// Ends returns the Unix time until which enough of the eligible jurors keep the place empty, or 0.
// Each names its own time, so that a minority cannot lengthen a ban. Signatures are the caller's to check.
func (b Ban) Ends(eligible func(peerid.ID) bool, others int) int64 {
	var untils []int64
	for i, v := range b.Votes {
		if eligible(v.Juror) && !slices.ContainsFunc(b.Votes[:i], func(earlier Vote) bool { return earlier.Juror == v.Juror }) {
			untils = append(untils, v.Until)
		}
	}
	if slices.Sort(untils); len(untils) < Needed(others) {
		return 0
	}
	return untils[len(untils)-Needed(others)]
}

// Sentence is what a peer remembers of the bans on one place.
type Sentence struct {
	// Ends is the Unix time at which the latest does.
	Ends int64
	Past Past
}

// Past is the part of a Sentence that outlasts a restart. A ban in force is learnt again, with its votes.
type Past struct {
	Bans int `cbor:"1,keyasint,omitzero"`
	// Until is the Unix time at which the last of them ends.
	Until int64 `cbor:"2,keyasint,omitzero"`
}

// Holds reports whether the place is to be empty now.
func (s Sentence) Holds(now time.Time) bool { return now.Unix() < s.Ends }

// Forgiven reports whether the place has been in good standing for so long that a new ban is a first one.
func (s Sentence) Forgiven(now time.Time) bool { return now.Add(-LongestTerm).Unix() >= s.Past.Until }

// With takes in a ban, and reports whether it is news.
func (s Sentence) With(ends int64, now time.Time) (Sentence, bool) {
	if ends <= max(s.Ends, now.Unix()) {
		return s, false
	}
	if now.Unix() >= s.Past.Until {
		s.Past.Bans++
	}
	s.Ends, s.Past.Until = ends, max(s.Past.Until, ends)
	return s, true
}

// Next returns the Until of a vote that is cast now.
func (s Sentence) Next(now time.Time) int64 {
	return now.Add(min(FirstTerm<<min(s.Past.Bans, 8), LongestTerm)).Unix()
}
