package wire

import "github.com/murmur-search/murmur/internal/data/posting"

// Cleared tells the replicas of an author's shard that the author has
// taken Winner to the shards of these versions too, so that they need not.
type Cleared struct {
	Winner posting.Sum   `cbor:"1,keyasint,omitzero"`
	Losers []posting.Sum `cbor:"2,keyasint,omitzero"`
	ID     posting.ID    `cbor:"3,keyasint,omitzero"`
	// Signature is the author's. A delegate's would let a gateway that was used once spoil every later delete.
	Signature []byte `cbor:"4,keyasint,omitzero"`
}

// Message returns the bytes that the author signs.
func (c *Cleared) Message(network [16]byte) []byte {
	message := append(append([]byte("cleared "), network[:]...), c.Winner[:]...)
	for _, loser := range c.Losers {
		message = append(message, loser[:]...)
	}
	return message
}

// Excuses reports whether this is word of a record from its own author.
func (c *Cleared) Excuses(winner *posting.Record, v *posting.Verifier) bool {
	return c.Winner == winner.Sum && v.Signature(winner.Author[:], c.Message(v.Network), c.Signature)
}
