package transport

import (
	"crypto/hmac"
	"crypto/rand"
	"encoding/binary"
	"slices"
	"time"

	"golang.org/x/crypto/nacl/box"
)

// A ticket stands in for the secret in an invitation, and any member trades it for that until it expires.
//
//	ticket       expiry, in seconds since 1970 (8) | the secret's MAC of that (32)
//	its hello    prefix | the ticket's MAC of all that is named here (32) | expiry (8) | a new X25519 key (32) | padding
//
// The welcome has the secret in a sealed box for that key, so an old ticket opens no recorded one.
const (
	expiryBytes = 8
	// ticketBytes tells a ticket from a secret.
	ticketBytes = expiryBytes + macBytes
	boxKeyBytes = 32
)

// Ticket returns one that Hello takes in place of s, or nil in an open network.
func (s Secret) Ticket(expires time.Time) Secret {
	if s == nil {
		return nil
	}
	return s.ticket(binary.BigEndian.AppendUint64(nil, uint64(expires.Unix())))
}

func (s Secret) ticket(expiry []byte) Secret { return slices.Concat(expiry, s.mac("ticket", expiry)) }

// HasExpired reports whether s is a ticket that members no longer take.
func (s Secret) HasExpired(now time.Time) bool {
	return len(s) == ticketBytes && int64(binary.BigEndian.Uint64(s)) <= now.Unix()
}

// applicant holds a ticket.
type applicant struct {
	ticket          Secret
	public, private *[boxKeyBytes]byte
}

// newApplicant returns nil unless s is a ticket.
func newApplicant(s Secret) *applicant {
	if len(s) != ticketBytes {
		return nil
	}
	public, private, _ := box.GenerateKey(rand.Reader) // which never fails
	return &applicant{s, public, private}
}

func (a *applicant) hello(call uint64) []byte {
	prefix := appendPrefix(make([]byte, 0, helloBytes), kindHello, call)
	application := slices.Concat(a.ticket[:expiryBytes], a.public[:])
	return append(append(prefix, a.ticket.mac("hello", prefix, application)...), application...)[:helloBytes]
}

// open returns the secret in a welcome, if the ticket was made with that.
func (a *applicant) open(sealed []byte) Secret {
	secret, ok := box.OpenAnonymous(nil, sealed, a.public, a.private)
	if !ok || !hmac.Equal(Secret(secret).ticket(a.ticket[:expiryBytes]), a.ticket) {
		return nil
	}
	return secret
}

// applicantsKey returns nil unless a hello was made with a ticket that is still good.
func (s Secret) applicantsKey(hello packet, now time.Time) *[boxKeyBytes]byte {
	if s == nil || len(hello.body) < macBytes+expiryBytes+boxKeyBytes {
		return nil
	}
	application := hello.body[macBytes:][:expiryBytes+boxKeyBytes]
	ticket := s.ticket(application[:expiryBytes])
	if ticket.HasExpired(now) || !hmac.Equal(hello.body[:macBytes], ticket.mac("hello", hello.header, application)) {
		return nil
	}
	return (*[boxKeyBytes]byte)(application[expiryBytes:])
}
