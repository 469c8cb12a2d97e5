package transport

import (
	"crypto/cipher"
	"crypto/ecdh"
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/sha512"
	"fmt"
	"slices"

	"filippo.io/edwards25519"
	"golang.org/x/crypto/chacha20poly1305"
)

// Agreement returns the X25519 secret of two peers, which compute works out. The secret is
// the same in both directions, so a simulation may remember it for both.
type Agreement func(self, peer ID, compute func() ([]byte, error)) ([]byte, error)

// hint names a pair key in far fewer bytes than the sender's ID. A collision costs a round trip.
type hint [hintBytes]byte

// direction holds the keys for what one peer sends to another.
type direction struct {
	key  cipher.AEAD
	hint hint
}

// keyring derives pair keys from a peer's long-term key.
type keyring struct {
	self    ID
	private *ecdh.PrivateKey
	network [16]byte
	agree   Agreement
}

// newKeyring converts the Ed25519 key to X25519 as libsodium and age do.
func newKeyring(key ed25519.PrivateKey, network [16]byte, agree Agreement) (*keyring, error) {
	scalar := sha512.Sum512(key.Seed())
	private, err := ecdh.X25519().NewPrivateKey(scalar[:32])
	if err != nil {
		return nil, fmt.Errorf("transport: convert key: %w", err)
	}
	if agree == nil {
		agree = func(_, _ ID, compute func() ([]byte, error)) ([]byte, error) { return compute() }
	}
	return &keyring{self: ID(key[ed25519.SeedSize:]), private: private, network: network, agree: agree}, nil
}

// newSession agrees keys with peer. It fails for IDs that are off the curve or of small order.
func (k *keyring) newSession(peer ID) (*session, error) {
	secret, err := k.agree(k.self, peer, func() ([]byte, error) { return k.sharedSecret(peer) })
	if err != nil {
		return nil, fmt.Errorf("transport: peer %v has an unusable key: %w", peer, err)
	}
	root, err := hkdf.Extract(sha256.New, secret, k.network[:])
	if err != nil {
		return nil, err
	}
	s := &session{id: peer}
	if s.out, err = deriveDirection(root, k.self, peer); err != nil {
		return nil, err
	}
	if s.in, err = deriveDirection(root, peer, k.self); err != nil {
		return nil, err
	}
	return s, nil
}

func (k *keyring) sharedSecret(peer ID) ([]byte, error) {
	point, err := new(edwards25519.Point).SetBytes(peer[:])
	if err != nil {
		return nil, err
	}
	public, err := ecdh.X25519().NewPublicKey(point.BytesMontgomery())
	if err != nil {
		return nil, err
	}
	return k.private.ECDH(public)
}

// deriveDirection binds the key to both IDs, since several IDs share one X25519 key, and to
// their order, so that a packet cannot be reflected at its sender.
func deriveDirection(root []byte, from, to ID) (direction, error) {
	info := slices.Concat([]byte("murmur transport"), []byte{WireVersion}, from[:], to[:])
	material, err := hkdf.Expand(sha256.New, root, string(info), chacha20poly1305.KeySize+hintBytes)
	if err != nil {
		return direction{}, err
	}
	key, err := chacha20poly1305.New(material[:chacha20poly1305.KeySize])
	return direction{key: key, hint: hint(material[chacha20poly1305.KeySize:])}, err
}
