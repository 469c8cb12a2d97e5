package transport

import (
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"time"

	"github.com/murmur-search/murmur/internal/base/peerid"
)

const (
	// amplification bounds what an unproven address is sent, as a multiple of what it sent.
	amplification = 3

	tokenEpoch = time.Hour
	// tokenEpochs is how long a caller relies on a token, which is time to check each of its contacts twice.
	// The issuer accepts it for one more.
	tokenEpochs = 6
)

// Token proves that a peer receives at an address: the low byte of an epoch, then 56 bits of a MAC.
// The zero value proves nothing.
type Token [8]byte

func epochAt(now time.Time) int64 { return now.Unix() / int64(tokenEpoch/time.Second) }

// age is in epochs.
func (t Token) age(now time.Time) int64 { return int64(byte(epochAt(now)) - t[0]) }

func (t Token) isWithin(epochs int64, now time.Time) bool {
	return t != Token{} && t.age(now) <= epochs
}

// Mint issues and checks one peer's tokens without remembering them. They outlast its restarts.
type Mint struct{ secret []byte }

// NewMint returns the mint of the peer with this key.
func NewMint(key ed25519.PrivateKey) Mint {
	return Mint{must(hkdf.Key(sha256.New, key.Seed(), nil, "murmur tokens", sha256.Size))}
}

// Issue returns the token for a peer at its address.
func (m Mint) Issue(to peerid.Peer, now time.Time) Token { return m.forEpoch(to, epochAt(now)) }

func (m Mint) valid(t Token, from peerid.Peer, now time.Time) bool {
	want := m.forEpoch(from, epochAt(now)-t.age(now))
	return t.isWithin(tokenEpochs, now) && hmac.Equal(t[:], want[:])
}

func (m Mint) forEpoch(p peerid.Peer, epoch int64) Token {
	encoded, _ := p.MarshalBinary() // never fails
	mac := hmac.New(sha256.New, m.secret)
	mac.Write(binary.BigEndian.AppendUint64(encoded, uint64(epoch)))
	t := Token(mac.Sum(nil))
	t[0] = byte(epoch)
	return t
}
