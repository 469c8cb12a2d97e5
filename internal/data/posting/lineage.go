package posting

import (
	"crypto/subtle"
	"encoding/binary"
)

// A Lineage is the part of a post's hash that no epoch changes. An edit has lost the text from which its ID came, so
// its copy under another key or date keeps this part, and is known by it.
type Lineage [7]byte

// Lineage returns that of the post with this ID.
func (id ID) Lineage() Lineage { return Lineage(id[20:]) }

// WithLineage returns the ID that has the same time, author and epoch.
func (id ID) WithLineage(lineage Lineage) ID {
	epoch := binary.BigEndian.AppendUint16(make([]byte, 3), id.Epoch())
	copy(id[20:], lineage[:])
	subtle.XORBytes(id[27:], lineage[:], epoch)
	return id
}
