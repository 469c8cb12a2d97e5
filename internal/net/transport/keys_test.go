package transport

import (
	"bytes"
	"crypto/ecdh"
	"crypto/sha512"
	"testing"

	"filippo.io/edwards25519"
	"github.com/murmur-search/murmur/internal/base/peerid"
)

// Any 32 bytes can be named as an ID: half are off the curve, and most of the rest outside the prime subgroup.
func TestTheSharedSecretIsX25519ForAnyID(t *testing.T) {
	ids := []peerid.ID{{}, {1}, {31: 0x80}}
	for i := range 200 {
		ids = append(ids, sha512.Sum512_256([]byte{byte(i)}))
	}
	for i, id := range ids {
		var want []byte
		if point, err := new(edwards25519.Point).SetBytes(id[:]); err == nil {
			seed := sha512.Sum512(testKey(i).Seed())
			want, _ = must(ecdh.X25519().NewPrivateKey(seed[:32])).ECDH(must(ecdh.X25519().NewPublicKey(point.BytesMontgomery())))
		}
		got, err := newKeyring(testKey(i), [16]byte{}, nil).sharedSecret(id)
		if !bytes.Equal(got, want) || (err == nil) != (want != nil) {
			t.Errorf("%v: got %x, %v; want %x", id, got, err, want)
		}
	}
}

func BenchmarkNewSession(b *testing.B) {
	keys, peer := newKeyring(testKey(1), [16]byte{}, nil), peerid.ID(testKey(2)[32:])
	b.ReportAllocs()
	for b.Loop() {
		must(keys.newSession(peer))
	}
}
