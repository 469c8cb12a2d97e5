// Package source marks an imported post with what it is a copy of. The mark is the post's payload, so any of the
// author's devices can tell two versions of one post from two posts, and which version is the newer.
package source

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"time"
)

// A Mark names one version of a post elsewhere. Its ID means something only among the author's posts of one second.
type Mark struct {
	ID uint64
	// Edited is in seconds since 1970, which is all that some exports give. It is 0 for the first version.
	Edited int64
}

const format = "import:%016x:%d"

// MarkOf returns the mark of a post that has some id at its source, and was edited there at some time, or never.
func MarkOf(id string, edited time.Time) Mark {
	sum := sha256.Sum256([]byte(id))
	return Mark{ID: binary.BigEndian.Uint64(sum[:]), Edited: max(edited.Unix(), 0)}
}

// Payload returns the mark as a post carries it.
func (m Mark) Payload() []byte { return fmt.Appendf(nil, format, m.ID, m.Edited) }

// Parse returns the mark that a payload is, if it is one.
func Parse(payload []byte) (m Mark, ok bool) {
	_, err := fmt.Sscanf(string(payload), format, &m.ID, &m.Edited)
	return m, err == nil && string(m.Payload()) == string(payload)
}
