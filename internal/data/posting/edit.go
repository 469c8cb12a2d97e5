package posting

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"math"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/base/network"
)

// An edit is a later version of a post, with the same ID. It is a post of format 4 with the field
//
//	the hash in the post's ID (12) | the time of the edit (8)
//
// and the post's own time. After its text, and outside its signature and sum, comes the signature of its retraction.
const editFieldSize = 12 + 8

// Revision orders the edits of one post: the edit's time, then its salt. It is zero in a post's first version.
type Revision [16]byte

// guessMark begins the salt of an edit whose date nothing has confirmed. Of two edits of one date, that is the later.
const guessMark = "\xff\xff\xff\xff"

// IsGuess reports whether the edit's date may be wrong by any amount.
func (v Revision) IsGuess() bool { return string(v[8:8+len(guessMark)]) == guessMark }

// Time is when the edit was made, or zero for a first version.
func (v Revision) Time() time.Time {
	if v == (Revision{}) {
		return time.Time{}
	}
	return time.UnixMicro(int64(v.order())).UTC()
}

func (v Revision) order() uint64 { return binary.BigEndian.Uint64(v[:]) }

// follows reports whether a post with this ID can have the revision.
func (v Revision) follows(id ID) bool {
	return !id.IsCutoff() && id.Order() < v.order() && v.order() <= math.MaxInt64
}

// IsEdit reports whether the record is a later version of a post.
func (r *Record) IsEdit() bool { return r.Action() == Edit }

// IsOriginal reports whether the record is a post's first version, which displaces nothing.
func (r *Record) IsOriginal() bool { return r.Action() == Original }

// IsRetraction reports whether the record is a tombstone that stands for an edit.
func (r *Record) IsRetraction() bool { return r.Action() == Retraction }

// IsDelete reports whether the record is a tombstone that deletes every version, or a cutoff. Action tells
// those apart.
func (r *Record) IsDelete() bool { return r.Kind == Tombstone && r.Revision == Revision{} }

// IsEdit is Record.IsEdit for a well-formed record that is not parsed.
func IsEdit(raw []byte) bool {
	isFour := len(raw) > flagsAt+signatureSize && Kind(raw[signatureSize]) == Post&^formatBits|formatFour
	return isFour && raw[flagsAt]&hasEdit != 0
}

// Edit signs the version that follows one of the signer's posts. It has a new text, and the same labels and payload.
func (s Signer) Edit(post *Record, at time.Time, text string) (*Record, error) {
	return s.edit(post, max(OrderAt(at), post.ID.Order()+1, post.Revision.order()+1), text, "")
}

// AsGuess signs an edit anew, with the same date and a mark that this may be wrong.
func (s Signer) AsGuess(edit *Record) (*Record, error) {
	return s.edit(edit, edit.Revision.order(), edit.Text, guessMark)
}

func (s Signer) edit(post *Record, order uint64, text, mark string) (*Record, error) {
	f, _ := readPost(post.Raw)
	f.textRules, f.epoch, f.nonce = max(TextRules, sparingRules)|f.textRules&exemptMark, 0, s.nonce()
	f.edit = binary.BigEndian.AppendUint64(bytes.Clone(post.ID[20:]), order)
	salt := hmac.New(sha256.New, s.saltKey())
	salt.Write(slices.Concat(f.edit, []byte(text)))
	f.body = slices.Concat(post.ID[:8], salt.Sum([]byte(mark))[:8], []byte(text))
	edit, err := Parse(append(f.inFormatFour(s.Key()), make([]byte, signatureSize)...))
	if err != nil || s.For != nil {
		return edit, err
	}
	sign := func(r *Record) []byte { return network.Sign(s.Secret, r.Signed(s.Network)) }
	return Parse(slices.Concat(sign(edit), edit.Raw[signatureSize:len(edit.Raw)-signatureSize], sign(edit.Retraction())))
}

// parseEdit ends the parsing of a post that has the field. A set is changed by records of its own.
func (r *Record) parseEdit(f *postFields) bool {
	copy(r.ID[20:], f.edit)
	r.Revision = Revision(slices.Concat(f.edit[12:], f.body[8:16]))
	return f.epoch == 0 && r.Revision.follows(r.ID) && !r.IsSetRecord()
}

// revises is Supersedes for two versions of a post, of which one at least is an edit or a retraction.
func (r *Record) revises(other *Record) bool {
	switch {
	case r.IsDelete() || other.IsDelete():
		return r.IsDelete()
	case r.Revision != other.Revision:
		return bytes.Compare(r.Revision[:], other.Revision[:]) > 0
	case r.Kind != other.Kind:
		return r.Kind == Post
	}
	return bytes.Compare(r.Sum[:], other.Sum[:]) > 0
}
