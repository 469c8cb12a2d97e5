package posting

import (
	"crypto/hmac"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/binary"
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/murmur-search/murmur/internal/data/text"
)

// A post of format 4 has this after its author:
//
//	text rules (1) | flags (1) | the fields that the flags name, in their order | time (8) | salt (8) | text
//
// A new field takes the next flag. A post with a flag that is unknown here is malformed.
const (
	hasEpoch   = 1 << iota // epoch (2)
	hasNonce               // nonce (8)
	hasPayload             // length (2) | payload
	hasLabels              // length (2) | the labels, with a space between them
	hasEdit                // see edit.go, which also adds to the end
	unknownFlag

	flagsAt = headerSize + 1
)

// TextRules is the version of the rules for terms under which posts are signed now. Formats 1 to 3 have 0.
const TextRules = 1

// MaxEpoch is the highest epoch. An author's later purges all have this one.
const MaxEpoch = 1023

// postFields are what a post has after its author.
type postFields struct {
	textRules       uint8
	epoch           uint16
	nonce           uint64
	payload, labels []byte
	edit            []byte
	// body is the time, the salt and the text.
	body []byte
}

// InEpoch returns a signer whose posts pass their author's purges up to this epoch.
func (s Signer) InEpoch(epoch uint16) Signer {
	s.epoch = epoch
	return s
}

// AsBeforeFormatFour returns a signer whose posts are those of the first five releases.
func (s Signer) AsBeforeFormatFour() Signer {
	s.beforeFormatFour = true
	return s
}

// Post signs a post. The salt keeps a deleted post's ID from confirming a guess at its text. It
// derives from the secret, so that signing the same text and time again gives the same post.
func (s Signer) Post(at time.Time, text string) (*Record, error) {
	if len(s.payload) > MaxPayload {
		return nil, errPayloadSize
	}
	f := postFields{textRules: TextRules, epoch: s.epoch, nonce: s.nonce(), payload: s.payload}
	f.labels = []byte(strings.Join(s.labels, labelSeparator))
	f.body = binary.BigEndian.AppendUint64(nil, OrderAt(at))
	if s.saltKey() == nil { // an unpacked record goes with its pack, and so passes no purge
		f.epoch = 0
	}
	salt := hmac.New(sha256.New, s.saltKey())
	for _, part := range [][]byte{f.body, []byte(text), f.payload, f.labels} {
		salt.Write(part)
	}
	f.body = append(append(f.body, salt.Sum(nil)[:8]...), text...)
	if s.beforeFormatFour {
		return s.finish(f.inEarliestFormat(s.Key()))
	}
	return s.finish(f.inFormatFour(s.Key()))
}

func (f *postFields) inFormatFour(author Key) []byte {
	raw := append(header(Post&^formatBits|formatFour, author), f.textRules, 0)
	if f.epoch != 0 {
		raw[flagsAt] |= hasEpoch
		raw = binary.BigEndian.AppendUint16(raw, f.epoch)
	}
	if f.nonce != 0 {
		raw[flagsAt] |= hasNonce
		raw = binary.BigEndian.AppendUint64(raw, f.nonce)
	}
	if len(f.payload) > 0 {
		raw[flagsAt] |= hasPayload
		raw = appendField(raw, f.payload)
	}
	if len(f.labels) > 0 {
		raw[flagsAt] |= hasLabels
		raw = appendField(raw, f.labels)
	}
	if len(f.edit) > 0 {
		raw[flagsAt] |= hasEdit
	}
	return append(append(raw, f.edit...), f.body...)
}

// inEarliestFormat encodes all but the text rules and the epoch, in the first of formats 1 to 3 that can hold it.
func (f *postFields) inEarliestFormat(author Key) []byte {
	raw := header(Post, author)
	if f.nonce != 0 || len(f.payload)+len(f.labels) > 0 {
		raw = withExtra(raw, f.nonce, f.payload)
	}
	if len(f.labels) > 0 {
		raw[signatureSize] = byte(Post&^formatBits | formatThree)
		raw = appendField(raw, f.labels)
	}
	return append(raw, f.body...)
}

// sum hashes the earliest format, so that a draft has one ID in every release and under all text rules.
// An epoch gives it another, from which ID.Epoch reads it back.
func (f *postFields) sum(author Key) Sum {
	sum := hashOf(f.inEarliestFormat(author)[signatureSize:])
	if f.epoch != 0 {
		sum = hashOf(binary.BigEndian.AppendUint16(sum[:], f.epoch))
		subtle.XORBytes(sum[7:12], sum[:5], binary.BigEndian.AppendUint16(make([]byte, 3), f.epoch))
	}
	return sum
}

// IDInEpoch returns the ID that a post's first version has if it is signed in an epoch.
func (r *Record) IDInEpoch(epoch uint16) ID {
	f, _ := readPost(r.Raw)
	f.epoch = epoch
	return postID(r.ID.Order(), r.Author, f.sum(r.Author))
}

// Epoch is that of the post with this ID, so that a purge can be applied without the post. It is the exclusive or of
// the first and the last five bytes of the post's hash, which leaves each of them random for those who use it alone.
// One post in a billion has an epoch by chance, and only its author's own tombstone is sure to delete that.
func (id ID) Epoch() uint16 {
	var both [8]byte
	subtle.XORBytes(both[3:], id[20:25], id[27:])
	if epoch := binary.BigEndian.Uint64(both[:]); epoch <= MaxEpoch {
		return uint16(epoch)
	}
	return 0
}

// readPost splits a post of any format. A field that it names must not be empty or zero, so a post has one spelling.
func readPost(raw []byte) (f postFields, ok bool) {
	in := fieldReader{rest: raw[headerSize:]}
	switch raw[signatureSize] & formatBits {
	case formatTwo:
		f.nonce, f.payload = in.number(8), in.field()
		in.require(f.nonce != 0 || len(f.payload) > 0)
	case formatThree:
		f.nonce, f.payload, f.labels = in.number(8), in.field(), in.field()
		in.require(len(f.labels) > 0)
	case formatFour:
		f.readFlagged(&in)
	}
	f.body = in.rest
	return f, !in.failed
}

func (f *postFields) readFlagged(in *fieldReader) {
	f.textRules = uint8(in.number(1))
	flags := in.number(1)
	in.require(f.textRules&^exemptMark != 0 && flags < unknownFlag)
	if flags&hasEpoch != 0 {
		f.epoch = uint16(in.number(2))
		in.require(f.epoch != 0 && f.epoch <= MaxEpoch)
	}
	if flags&hasNonce != 0 {
		f.nonce = in.number(8)
		in.require(f.nonce != 0)
	}
	if flags&hasPayload != 0 {
		f.payload = in.field()
		in.require(len(f.payload) > 0)
	}
	if flags&hasLabels != 0 {
		f.labels = in.field()
		in.require(len(f.labels) > 0)
	}
	if flags&hasEdit != 0 {
		f.edit = in.take(editFieldSize)
		in.rest = in.rest[:max(len(in.rest)-signatureSize, 0)]
	}
}

func (r *Record) parsePost() error {
	f, ok := readPost(r.Raw)
	if !ok || len(f.payload) > MaxPayload || len(f.body) < 16 || binary.BigEndian.Uint64(f.body) > math.MaxInt64 {
		return ErrMalformed
	}
	r.ID, r.Text = postID(binary.BigEndian.Uint64(f.body), r.Author, r.Sum), string(f.body[16:])
	r.TextRules, r.exempt, r.Nonce = f.textRules&^exemptMark, f.textRules&exemptMark != 0, f.nonce
	if len(f.payload) > 0 {
		r.Payload = f.payload
	}
	if len(f.labels) > 0 {
		r.Labels = strings.Split(string(f.labels), labelSeparator)
	}
	if err := text.CheckLabelled(r.Text, r.Labels); err != nil {
		return fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	if f.edit != nil && !r.parseEdit(&f) {
		return ErrMalformed
	}
	return nil
}
