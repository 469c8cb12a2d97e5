package posting

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"time"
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

// A delegate's key is drawn until its first ten bits give the week of its permit. So a permit has a date, and yet the
// form that every release accepts.
const weekBits = 10

// Week counts from 1970, and wraps after nineteen years.
type Week uint16

// WeekAt returns that of a time.
func WeekAt(t time.Time) Week { return Week(t.Unix()/(7*24*60*60)) % (1 << weekBits) }

// PermitWeek returns the week that a permit for this signer names.
func (s Signer) PermitWeek() Week { return weekOf(s.ownKey()) }

// WeekOfPermit reads the week from the PermitBytes of any delegate of this signer's author.
func (s Signer) WeekOfPermit(message []byte) (week Week, ok bool) {
	var delegate Key
	copy(delegate[:], message[max(0, len(message)-len(delegate)):])
	return weekOf(delegate), bytes.Equal(message, permitBytes(s.Network, s.Key(), delegate))
}

func weekOf(delegate Key) Week { return Week(binary.BigEndian.Uint16(delegate[:]) >> (16 - weekBits)) }

// Before returns the week before.
func (w Week) Before() Week { return (w - 1) % (1 << weekBits) }

// HasLapsedPermit reports whether a delegate has signed the claim, with a permit that is over a week from now.
func (r *Record) HasLapsedPermit(now time.Time) bool {
	if r.permit == nil {
		return false
	}
	named, present := weekOf(Key(r.permit)), WeekAt(now)
	return named != present && named != present.Before() && named.Before() != present
}

// Assemble makes a record, still to be verified, from its signed bytes and their signature.
func Assemble(network [16]byte, signed []byte, signatures ...[]byte) (*Record, error) {
	signature := signatures[0]
	rest, ok := bytes.CutPrefix(signed, append([]byte(signedPrefix), network[:]...))
	if !ok || len(signature) != signatureSize {
		return nil, fmt.Errorf("%w: it is for another network, or its signature is not of %d bytes", ErrMalformed, signatureSize)
	}
	raw := append(bytes.Clone(signature), rest...)
	if !IsEdit(append(raw, make([]byte, signatureSize)...)) { // an edit is not whole without its second signature
		return Parse(raw)
	} else if len(signatures) < 2 || len(signatures[1]) != signatureSize {
		return nil, fmt.Errorf("%w: an edit has a second signature, of its retraction", ErrMalformed)
	}
	return Parse(append(raw, signatures[1]...))
}
