// Package vote lets a page of a hot query pass through any number of strangers. Each holder of the term's home signs
// the results that it has, and whoever knows the holders can count their votes.
package vote

import (
	"crypto/ed25519"
	"slices"

	"github.com/murmur-search/murmur/internal/base/codec"
	"github.com/murmur-search/murmur/internal/base/network"
	"github.com/murmur-search/murmur/internal/base/peerid"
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

// Cast completes a vote for some results, and returns a ballot of it alone.
func (q Query) Cast(key ed25519.PrivateKey, v wire.Vote, results wire.Refs) wire.Ballot {
	v.By, v.Lists = peerid.ID(key[ed25519.SeedSize:]), bitsFor(results, results)
	v.Signature = ed25519.Sign(key, q.message(v, results))
	return wire.Ballot{Candidates: results, Votes: []wire.Vote{v}}
}

// IsGenuine reports whether a ballot is well formed, and each vote signed by its voter.
func (q Query) IsGenuine(b wire.Ballot) bool {
	if len(b.Votes) > Most || len(b.Candidates) > Most*longestList {
		return false
	}
	// A candidate that stood twice could have its votes divided.
	if hasRepeats(b.Candidates) || hasRepeats(votersOf(b.Votes)) {
		return false
	}
	return !slices.ContainsFunc(b.Votes, func(v wire.Vote) bool {
		return !network.Verify(v.By[:], q.message(v, b.Candidates), v.Signature)
	})
}

// Join puts ballots together. The candidates must be all of theirs, in an order that each of them keeps.
func Join(ballots []wire.Ballot, candidates wire.Refs) wire.Ballot {
	joined := wire.Ballot{Candidates: candidates}
	for _, b := range ballots {
		for _, v := range b.Votes {
			v.Lists = bitsFor(Listed(v, b.Candidates), candidates)
			joined.Votes = append(joined.Votes, v)
		}
	}
	return joined
}

// Listed returns the candidates that a vote is for.
func Listed(v wire.Vote, candidates wire.Refs) (listed wire.Refs) {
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
