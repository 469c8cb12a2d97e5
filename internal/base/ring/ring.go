// Package ring is the arithmetic of the circle on which peers and shards have their places.
package ring

import (
	"crypto/sha256"
	"encoding/binary"
	"math"
)

// Replicas is the number of storing peers, from a position onwards, that hold its shards.
const Replicas = 5

// Quorum is the number of replicas that save a write or answer a read.
const Quorum = 3

// Confirming is the number of peers whose word a whole answer takes, be it a page, a route, an outline or a vote.
// A quorum of liars meets by chance in any large network.
const Confirming = Quorum + 1

// Voters is the number of storing peers, from a position onwards, most of whom must agree on its replicas.
const Voters = 9

// Position is a place on the ring. Subtraction wraps, so b-a is the way forward from a to b.
type Position uint64

// Place hashes its parts to a position. The purpose keeps different uses apart.
func Place(purpose string, parts ...[]byte) Position {
	input := append(append(make([]byte, 0, 128), purpose...), 0)
	for _, part := range parts {
		input = append(input, part...)
	}
	sum := sha256.Sum256(input)
	return Position(binary.BigEndian.Uint64(sum[:]))
}

// Arc is the positions after From, up to and including To. From == To is the whole ring.
type Arc struct {
	_        struct{} `cbor:",toarray"`
	From, To Position
}

// Contains reports whether p lies on the arc.
func (a Arc) Contains(p Position) bool { return p-a.From-1 <= a.To-a.From-1 }

// Share is the part of the ring that the arc covers, in (0, 1].
func (a Arc) Share() float64 { return (float64(a.To-a.From-1) + 1) / math.Exp2(64) }
