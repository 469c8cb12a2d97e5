package transport

import (
	"crypto/cipher"
	"crypto/ed25519"
	"crypto/sha512"
	"errors"
	"fmt"

	"filippo.io/edwards25519"
	"github.com/cloudflare/circl/dh/x25519"
	"github.com/murmur-search/murmur/internal/base/peerid"
	"golang.org/x/crypto/blake2b"
	"golang.org/x/crypto/chacha20poly1305"
)

// Agreement returns the X25519 secret of two peers, which compute works out. The secret is
// the same in both directions, so a simulation may remember it for both.
type Agreement func(self, peer peerid.ID, compute func() ([]byte, error)) ([]byte, error)

// hint names a pair key in far fewer bytes than the sender's ID. A collision costs a round trip.
type hint [hintBytes]byte

// direction holds the keys for what one peer sends to another.
type direction struct {
	key  cipher.AEAD
	hint hint
}

// keyring derives pair keys from a peer's long-term key.
type keyring struct {
	self    peerid.ID
	private x25519.Key
	network [16]byte
	secret  Secret
	agree   Agreement
	kept    keptSecrets
}

var errSmallOrder = errors.New("its order is small")

// newKeyring converts the Ed25519 key to X25519 as libsodium and age do.
func newKeyring(key ed25519.PrivateKey, network [16]byte, agree Agreement) *keyring {
	expanded := sha512.Sum512(key.Seed())
	if agree == nil {
		agree = func(_, _ peerid.ID, compute func() ([]byte, error)) ([]byte, error) { return compute() }
	}
	return &keyring{self: peerid.ID(key[ed25519.SeedSize:]), private: x25519.Key(expanded[:]), network: network, agree: agree}
}

// newSession agrees keys with peer. It fails for IDs that are off the curve or of small order.
func (k *keyring) newSession(peer peerid.ID) (*session, error) {
	secret, err := k.agree(k.self, peer, func() ([]byte, error) { return k.sharedSecret(peer) })
	if err != nil {
		return nil, fmt.Errorf("transport: peer %v has an unusable key: %w", peer, err)
	}
	return k.sessionOf(peer, pairSecret(secret)), nil
}

// resume is newSession without the agreement if the peer's secret has been kept, which it reports.
func (k *keyring) resume(peer peerid.ID) (_ *session, wasKept bool, _ error) {
	if secret, ok := k.kept.get(peer); ok {
		return k.sessionOf(peer, secret), true, nil
	}
	s, err := k.newSession(peer)
	return s, false, err
}

func (k *keyring) sessionOf(peer peerid.ID, secret pairSecret) *session {
	out, in := k.derive(secret[:], k.self, peer), k.derive(secret[:], peer, k.self)
	return &session{id: peer, secret: secret, out: out, in: in}
}

// sharedSecret is X25519. The standard library's takes half as long again.
func (k *keyring) sharedSecret(peer peerid.ID) ([]byte, error) {
	point, err := new(edwards25519.Point).SetBytes(peer[:])
	if err != nil {
		return nil, err
	}
	var secret x25519.Key
	if public := x25519.Key(point.BytesMontgomery()); !x25519.Shared(&secret, &k.private, &public) {
		return nil, errSmallOrder
	}
	return secret[:], nil
}

// derive hashes the secret with BLAKE2b-512, like libsodium's crypto_kx. It binds the key to both IDs, since
// several IDs share one X25519 key, and to their order, so that a packet cannot be reflected at its sender.
func (k *keyring) derive(secret []byte, from, to peerid.ID) direction {
	input := make([]byte, 0, 2*blake2b.BlockSize)
	for _, part := range [...][]byte{secret, from[:], to[:], k.network[:], {WireVersion}, []byte("murmur transport")} {
		input = append(input, part...)
	}
	material := blake2b.Sum512(append(input, k.secret...))
	return direction{key: must(chacha20poly1305.New(material[:chacha20poly1305.KeySize])), hint: hint(material[chacha20poly1305.KeySize:])}
}
