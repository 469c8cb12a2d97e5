package wire

import (
	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/net/opcode"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/net/upload"
)

// VoteMethod asks a fellow holder of a home for its own page of a hot query, with its vote.
var VoteMethod = transport.Method[Request[Read], Reply[Page]]{
	Code: opcode.Vote, Class: transport.Search, Sort: sortReads(upload.Crowds),
}

// Vote is a holder's signed list of a query's first results.
type Vote struct {
	_  struct{} `cbor:",toarray"`
	By peerid.ID
	// Lists has a bit for each of the candidates, the lowest first.
	Lists []byte
	// RestsSum is a hash of the rests of its candidates, if they are profiles.
	RestsSum []byte
	// The list has every result from Floor up, or if it is Cut, those that rank before its last.
	Floor posting.ID
	Cut   bool
	// Gap is what the list may lack all the same.
	Gap Gap
	// CastMS is the network's time in Unix milliseconds, and AgeMS how long before that the list was sure to be complete.
	CastMS    int64
	AgeMS     uint32
	Signature []byte
}

// Ballot is some votes, which share their references.
type Ballot struct {
	// Candidates are all that any vote lists, in the order of the results.
	Candidates Refs   `cbor:"1,keyasint,omitzero"`
	Votes      []Vote `cbor:"2,keyasint,omitzero"`
	// Rests has the rest of each candidate's sum, if they are profiles.
	Rests []uint64 `cbor:"3,keyasint,omitzero"`
}
