package posting

import (
	"encoding/binary"
	"slices"

	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/text"
)

// A retraction is a tombstone of format 4, which deletes only the versions before an edit:
//
//	nonce (8) | zeros (2) | the post's ID (32) | the edit's revision (16) | the homes of the edit's words (8 each)
//
// The shards of the terms that an edit drops keep it, so a later edit or delete need not find them again. Whoever is
// handed an edit can cut its retraction out, so that says where it does not hold.
const (
	retractionSize = len(ID{}) + len(Revision{})
	// maxSpared homes fit in a record. Only hundreds of different characters of an unspaced script give more.
	maxSpared = 480
	// sparingRules have the terms of TextRules. An edit with earlier ones has a retraction that names no homes.
	sparingRules = 2
)

// Words returns the terms of a post's text and labels.
func (r *Record) Words() []string {
	labels, _ := text.LabelTerms(r.Labels)
	return append(text.Terms(r.Text), labels...)
}

// HomeOf returns the position of a name, whose low two bits are left for what its shard holds.
func HomeOf(purpose string, name []byte) ring.Position {
	return ring.Place(purpose, []byte{text.Version}, name) &^ 3
}

// HomeOfWord returns that of a word, hashtag or label.
func HomeOfWord(word string) ring.Position { return HomeOf("word", []byte(word)) }

// Retraction returns that of an edit. Its signature covers the edit's words, so those must stay as they were under the
// edit's text rules.
func (r *Record) Retraction() *Record {
	raw := withExtra(header(Tombstone, r.Author), r.Nonce, nil)
	copy(raw, r.Raw[len(r.Raw)-signatureSize:])
	raw[signatureSize] = byte(Tombstone&^formatBits | formatFour)
	raw = slices.Concat(raw, r.ID[:], r.Revision[:])
	if r.TextRules >= sparingRules {
		words := r.Words()
		for _, word := range words[:min(len(words), maxSpared)] {
			raw = binary.BigEndian.AppendUint64(raw, uint64(HomeOfWord(word)))
		}
	}
	retraction, _ := Parse(raw) // the edit has passed the same checks
	return retraction
}

// Spares reports whether the record is a retraction whose edit has the term at a home.
func (r *Record) Spares(home ring.Position) bool {
	for spared := range slices.Chunk(r.spared, 8) {
		if binary.BigEndian.Uint64(spared) == uint64(home) {
			return true
		}
	}
	return false
}

func (r *Record) parseRetraction(body []byte) bool {
	if len(body) < retractionSize || len(body)%8 != 0 {
		return false
	}
	r.ID, r.Revision, r.spared = ID(body), Revision(body[len(ID{}):]), body[retractionSize:]
	return r.ID.By(r.Author) && r.Revision.follows(r.ID)
}
