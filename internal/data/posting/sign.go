package posting

import (
	"crypto/ed25519"
	"encoding/binary"
	"fmt"

	"github.com/murmur-search/murmur/internal/base/network"
)

// Signer makes one author's records for one network.
type Signer struct {
	Network [16]byte
	Secret  ed25519.PrivateKey
	// For is set if the author keeps the secret elsewhere, and Secret is a delegate's. The signer then
	// signs only claims. Its other records have a blank signature, for the author to fill.
	For *Principal

	payload      []byte
	labels       []string
	usernameOnly bool

	epoch            uint16
	beforeFormatFour bool
}

// Key is the author's public key.
func (s Signer) Key() Key {
	if s.For != nil {
		return s.For.Key
	}
	return s.ownKey()
}

func (s Signer) ownKey() Key { return Key(s.Secret[ed25519.SeedSize:]) }

// WithPayload returns a signer whose posts and profiles carry an app's bytes.
func (s Signer) WithPayload(payload []byte) Signer {
	s.payload = payload
	return s
}

// Tombstone signs the deletion of one of the signer's posts.
func (s Signer) Tombstone(id ID) (*Record, error) { return s.sign(Tombstone, nil, id[:]) }

// Claim signs the taking of a slot, so that nobody else can use up the author's allowance.
func (s Signer) Claim(slot Slot, sum Sum) (*Record, error) {
	id := SlotID(slot, sum)
	return s.claim(id[:claimSize])
}

// ClaimSpare is Claim for a record that was saved before, and so counts towards no refusal.
func (s Signer) ClaimSpare(slot Slot, sum Sum) (*Record, error) {
	id := SlotID(slot, sum)
	return s.claim(append(id[:claimSize], spareMark))
}

func (s Signer) claim(body []byte) (*Record, error) {
	var permit []byte
	if s.For != nil {
		delegate := s.ownKey()
		permit = append(delegate[:], s.For.Permit...)
	}
	return s.sign(Claim, permit, body)
}

var errPayloadSize = fmt.Errorf("%w: a payload holds at most %d bytes", ErrMalformed, MaxPayload)

func (s Signer) sign(kind Kind, extra, body []byte) (*Record, error) {
	if len(extra) > MaxPayload {
		return nil, errPayloadSize
	}
	raw := header(kind, s.Key())
	if s.nonce() != 0 || len(extra) > 0 || kind == Profile && !s.usernameOnly {
		raw = withExtra(raw, s.nonce(), extra)
	}
	return s.finish(append(raw, body...))
}

func (s Signer) nonce() uint64 {
	if s.For != nil {
		return s.For.Nonce
	}
	return 0
}

// finish fills in the signature, unless that is the author's to make.
func (s Signer) finish(raw []byte) (*Record, error) {
	if s.For == nil || KindOf(raw) == Claim {
		copy(raw, network.Sign(s.Secret, signedBytes(s.Network, raw)))
	}
	return Parse(raw)
}

// header begins a record, with a blank signature.
func header(kind Kind, author Key) []byte {
	return append(append(make([]byte, signatureSize, 256), byte(kind)), author[:]...)
}

// withExtra turns a header into that of format 2.
func withExtra(header []byte, nonce uint64, extra []byte) []byte {
	header[signatureSize] = header[signatureSize]&^formatBits | formatTwo
	return appendField(binary.BigEndian.AppendUint64(header, nonce), extra)
}

// Endorse signs a sum as a claim on the zero slot, which no period has. A delegate can do that too.
func (s Signer) Endorse(sum Sum) []byte {
	claim, err := s.Claim(Slot{}, sum)
	if err != nil {
		return nil
	}
	return claim.Raw
}
