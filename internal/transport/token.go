package transport

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"hash"
	"time"

	"github.com/murmur-search/murmur/internal/peerid"
)

const (
	// amplification bounds what an unproven address is sent, as a multiple of what it sent.
	amplification = 3

	tokenEpoch = 5 * time.Minute
	// tokenLife is how long a caller relies on a token. Its issuer accepts it for up to one epoch more.
	tokenLife = 3 * tokenEpoch
)

// token proves that a peer receives at an address: the low byte of an epoch, then 56 bits of a MAC.
type token [8]byte

// tokenMint issues and checks tokens without remembering them. It is not safe for concurrent use.
type tokenMint struct {
	mac     hash.Hash
	scratch []byte
}

func newTokenMint() tokenMint {
	secret := make([]byte, sha256.Size)
	rand.Read(secret)
	return tokenMint{mac: hmac.New(sha256.New, secret)}
}

func (m *tokenMint) issue(to peerid.Peer, now time.Duration) token {
	return m.forEpoch(to, uint64(now/tokenEpoch))
}

func (m *tokenMint) valid(t token, from peerid.Peer, now time.Duration) bool {
	epoch := uint64(now / tokenEpoch)
	age := uint64(byte(epoch) - t[0])
	if age > uint64(tokenLife/tokenEpoch) {
		return false
	}
	want := m.forEpoch(from, epoch-age)
	return hmac.Equal(t[:], want[:])
}

func (m *tokenMint) forEpoch(p peerid.Peer, epoch uint64) token {
	ip := p.Addr.Addr().As16()
	b := binary.BigEndian.AppendUint64(m.scratch[:0], epoch)
	b = binary.BigEndian.AppendUint16(b, p.Addr.Port())
	m.scratch = append(append(b, ip[:]...), p.ID[:]...)
	m.mac.Reset()
	m.mac.Write(m.scratch)
	t := token(m.mac.Sum(m.scratch[:0]))
	t[0] = byte(epoch)
	return t
}
