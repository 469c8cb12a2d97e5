package posting

import (
	"bytes"
	"fmt"
)

// permitKind sets a permit's bytes apart from every record's.
const permitKind Kind = 0x25

// Principal is an author who keeps the secret and lets a delegate claim slots. The delegate can thus
// finish a write after the author has gone, and spend the author's allowance, but never speak for the author.
type Principal struct {
	Key   Key
	Nonce uint64
	// Permit is the author's signature of PermitBytes.
	Permit []byte
}

// PermitBytes returns what the author signs to let this signer claim slots.
func (s Signer) PermitBytes() []byte { return permitBytes(s.Network, s.Key(), s.ownKey()) }

func permitBytes(network [16]byte, author, delegate Key) []byte {
	return signedBytes(network, append(header(permitKind, author), delegate[:]...))
}

// Assemble makes a record, still to be verified, from its signed bytes and their signature.
func Assemble(network [16]byte, signed, signature []byte) (*Record, error) {
	rest, ok := bytes.CutPrefix(signed, append([]byte(signedPrefix), network[:]...))
	if !ok || len(signature) != signatureSize {
		return nil, fmt.Errorf("%w: it is for another network, or its signature is not of %d bytes", ErrMalformed, signatureSize)
	}
	return Parse(append(bytes.Clone(signature), rest...))
}
