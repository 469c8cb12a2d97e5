package posting

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/murmur-search/murmur/internal/data/text"
)

// Post signs a post. The salt keeps a deleted post's ID from confirming a guess at its text. It
// derives from the secret, so that signing the same text and time again gives the same post.
func (s Signer) Post(at time.Time, text string) (*Record, error) {
	body := binary.BigEndian.AppendUint64(nil, OrderAt(at))
	salt := hmac.New(sha256.New, s.saltKey())
	salt.Write(body)
	salt.Write([]byte(text))
	salt.Write(s.payload)
	salt.Write([]byte(strings.Join(s.labels, labelSeparator)))
	return s.sign(Post, s.payload, append(append(body, salt.Sum(nil)[:8]...), text...))
}

func (r *Record) parsePost(format byte, body []byte) error {
	ok := format <= formatThree
	if format == formatThree {
		body, ok = r.parseLabels(body)
	}
	if !ok || len(body) < 16 || binary.BigEndian.Uint64(body) > math.MaxInt64 {
		return ErrMalformed
	}
	r.ID, r.Text = postID(binary.BigEndian.Uint64(body), r.Author, r.Sum), string(body[16:])
	if err := text.CheckLabelled(r.Text, r.Labels); err != nil {
		return fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	return nil
}
