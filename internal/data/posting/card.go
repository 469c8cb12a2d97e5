package posting

import (
	"bytes"
	"crypto/sha256"
)

// AuthorTag is the hash of a key that the IDs of its posts hold.
type AuthorTag [12]byte

// Tag hashes the key.
func (k Key) Tag() AuthorTag {
	sum := sha256.Sum256(k[:])
	return AuthorTag(sum[:])
}

// Author returns the tag in the ID of a post.
func (id ID) Author() AuthorTag { return AuthorTag(id[8:20]) }

// CardID returns the ID of the card of the author with this tag.
func CardID(tag AuthorTag) (id ID) {
	copy(id[8:], tag[:])
	return id
}

// Card returns the card of a record's author. A card leads from a post's ID to the key under which
// the post is stored. Its ID proves it, so it has no signature and anyone can make it.
func (r *Record) Card() *Record {
	raw := header(Card, r.Author)
	if r.Nonce != 0 {
		raw = withExtra(raw, r.Nonce, nil)
	}
	card, _ := Parse(raw) // it is well formed
	return card
}

func (r *Record) parseCard(body []byte) bool {
	r.ID = CardID(r.Author.Tag())
	return len(body) == 0 && len(r.Payload) == 0 && bytes.Equal(r.Signature(), make([]byte, signatureSize))
}
