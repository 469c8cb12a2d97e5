// Package vote lets a page of a hot query pass through any number of strangers. Each holder of the term's home signs
// the results that it has, and whoever knows the holders can count their votes.
package vote

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"slices"

	"github.com/murmur-search/murmur/internal/base/codec"
	"github.com/murmur-search/murmur/internal/base/network"
	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// longestList is more than a read can ask a relay for.
const longestList = 128

// Query is what votes are about.
type Query struct {
	Network [16]byte
	Home    shard.Shard
	Filter  shard.Filter
}

// message returns the bytes that are signed. They do not depend on the other candidates.
func (q Query) message(v wire.Vote, candidates wire.Refs) []byte {
	listed := Listed(v, candidates)
	v.Lists, v.Signature = nil, nil
	encoded, _ := codec.Marshal([]any{q.Home, q.Filter, v, listed}) // these types always encode
	return slices.Concat([]byte("page "), q.Network[:], encoded)
}

// Cast completes a vote for some results, and returns a ballot of it alone. That has no rests, which would make
// it half as large again: whoever joins it has the records.
func (q Query) Cast(key ed25519.PrivateKey, v wire.Vote, results []*posting.Record) wire.Ballot {
	b := unvoted(results)
	v.By, v.Lists = peerid.ID(key[ed25519.SeedSize:]), bitsFor(b.Candidates, b.Candidates)
	v.RestsSum = sumOf(b.Rests)
	v.Signature = ed25519.Sign(key, q.message(v, b.Candidates))
	return wire.Ballot{Candidates: b.Candidates, Votes: []wire.Vote{v}}
}

func sumOf(rests []uint64) []byte {
	if len(rests) == 0 {
		return nil
	}
	encoded, _ := codec.Marshal(rests) // they always encode
	sum := sha256.Sum256(encoded)
	return sum[:16]
}

func unvoted(candidates []*posting.Record) (b wire.Ballot) {
	for _, r := range candidates {
		if b.Candidates = append(b.Candidates, wire.RefOf(r.ID, r.Sum)); r.Kind == posting.Profile {
			b.Rests = append(b.Rests, wire.RestOf(r.Sum))
		}
	}
	return b
}

// Names reports whether a record is one of a ballot's candidates. An author can make two profiles with one
// reference, and the twin of a listed one could rank anywhere.
func Names(b wire.Ballot, r *posting.Record) bool {
	i := slices.Index(b.Candidates, wire.RefOf(r.ID, r.Sum))
	return i >= 0 && (r.Kind != posting.Profile || i < len(b.Rests) && b.Rests[i] == wire.RestOf(r.Sum))
}

// IsGenuine reports whether a ballot is well formed, and each vote signed by its voter.
func (q Query) IsGenuine(b wire.Ballot) bool {
	if len(b.Votes) > Most || len(b.Candidates) > Most*longestList {
		return false
	}
	if !IsCoherent(b) || hasRepeats(votersOf(b.Votes)) {
		return false
	}
	return !slices.ContainsFunc(b.Votes, func(v wire.Vote) bool {
		return !network.Verify(v.By[:], q.message(v, b.Candidates), v.Signature)
	})
}

// IsCoherent reports whether a ballot's rests, if it has any, are those that were voted for, and no reference stands
// twice, which could divide its votes.
func IsCoherent(b wire.Ballot) bool {
	differs := func(v wire.Vote) bool { return !bytes.Equal(v.RestsSum, sumOf(Listed(v, b.Rests))) }
	return !hasRepeats(b.Candidates) && (len(b.Rests) == 0 || !slices.ContainsFunc(b.Votes, differs))
}

// Join puts ballots together. The candidates must be all of theirs, in an order that each of them keeps.
func Join(ballots []wire.Ballot, candidates []*posting.Record) wire.Ballot {
	joined := unvoted(candidates)
	for _, b := range ballots {
		for _, v := range b.Votes {
			v.Lists = bitsFor(Listed(v, b.Candidates), joined.Candidates)
			joined.Votes = append(joined.Votes, v)
		}
	}
	return joined
}

// Listed returns the candidates that a vote is for.
func Listed[S ~[]E, E any](v wire.Vote, candidates S) (listed S) {
	for i, ref := range candidates {
		if lists(v, i) {
			listed = append(listed, ref)
		}
	}
	return listed
}

func lists(v wire.Vote, candidate int) bool {
	return candidate/8 < len(v.Lists) && v.Lists[candidate/8]>>(candidate%8)&1 == 1
}

func bitsFor(listed, candidates wire.Refs) []byte {
	bits := make([]byte, (len(candidates)+7)/8)
	for i, ref := range candidates {
		if slices.Contains(listed, ref) {
			bits[i/8] |= 1 << (i % 8)
		}
	}
	return bits
}

func votersOf(votes []wire.Vote) (voters []peerid.ID) {
	for _, v := range votes {
		voters = append(voters, v.By)
	}
	return voters
}

func hasRepeats[T comparable](items []T) bool {
	distinct := make(map[T]bool, len(items))
	for _, item := range items {
		distinct[item] = true
	}
	return len(distinct) < len(items)
}
