package posting

import (
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"time"
)

// Signer makes one author's records for one network.
type Signer struct {
	Network [16]byte
	Secret  ed25519.PrivateKey
}

// Key is the signer's public key.
func (s Signer) Key() Key { return Key(s.Secret[ed25519.SeedSize:]) }

// Post signs a post. The salt keeps a deleted post's ID from confirming a guess at its text. It
// derives from the secret, so that signing the same text and time again gives the same post.
func (s Signer) Post(at time.Time, text string) (*Record, error) {
	body := binary.BigEndian.AppendUint64(nil, OrderAt(at))
	salt := hmac.New(sha256.New, s.Secret.Seed())
	salt.Write(body)
	salt.Write([]byte(text))
	return s.sign(Post, append(append(body, salt.Sum(nil)[:8]...), text...))
}

// Tombstone signs the deletion of one of the signer's posts.
func (s Signer) Tombstone(id ID) (*Record, error) { return s.sign(Tombstone, id[:]) }

// Profile signs a version of the signer's profile.
func (s Signer) Profile(version uint64, username, displayName, bio string) (*Record, error) {
	body := binary.BigEndian.AppendUint64(nil, version)
	for _, field := range []string{username, displayName} {
		body = append(binary.BigEndian.AppendUint16(body, uint16(len(field))), field...)
	}
	return s.sign(Profile, append(body, bio...))
}

// Claim signs the taking of a slot, so that nobody else can use up the author's allowance.
func (s Signer) Claim(slot Slot, sum Sum) (*Record, error) {
	id := SlotID(slot, sum)
	return s.sign(Claim, id[:12+len(sum)])
}

func (s Signer) sign(kind Kind, body []byte) (*Record, error) {
	key := s.Key()
	raw := append(make([]byte, signatureSize, headerSize+len(body)), byte(kind))
	raw = append(append(raw, key[:]...), body...)
	copy(raw, ed25519.Sign(s.Secret, signedBytes(s.Network, raw)))
	return Parse(raw)
}
