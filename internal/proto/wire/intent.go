package wire

import (
	"crypto/sha256"
	"encoding/binary"
	"time"

	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/net/opcode"
	"github.com/murmur-search/murmur/internal/net/transport"
)

// IntendMethod replies whether a replica of the author's shard has taken an Intent on.
var IntendMethod = transport.Method[Request[Intent], Reply[bool]]{
	Code: opcode.Intend, Class: transport.Publish, Stores: true, Habitual: true,
}

const (
	// IntentLife is how long after a post's date its writer may begin a round on the strength of its intent.
	IntentLife = 5 * time.Second
	// IntentOver is the age by which all such rounds have ended, on any link.
	IntentOver = IntentLife + 30*time.Second
	// MaxIntentTerms bounds the reads that an intent can set off.
	MaxIntentTerms = 32
)

// Intent says that a new post may reach its terms before its author's shard. A replica that takes it on looks for the
// post there if it never comes, so that a purge finds whatever shows. Nobody can show the post from it.
type Intent struct {
	ID    posting.ID      `cbor:"1,keyasint,omitzero"`
	Homes []ring.Position `cbor:"2,keyasint,omitzero"`
	// Claim is the author's, on the zero slot, for the Sum.
	Claim []byte `cbor:"3,keyasint,omitzero"`
	// Unheard is as in an Admit.
	Unheard uint64 `cbor:"4,keyasint,omitzero"`
}

// Sum is what the author signs.
func (i *Intent) Sum() posting.Sum {
	message := append([]byte("intent "), i.ID[:]...)
	for _, home := range i.Homes {
		message = binary.BigEndian.AppendUint64(message, uint64(home))
	}
	sum := sha256.Sum256(message)
	return posting.Sum(sum[:])
}

// Author returns that of the post, if she has signed the intent.
func (i *Intent) Author(v *posting.Verifier) (author posting.Key, signed bool) {
	author, signed = v.Endorser(i.Claim, i.Sum())
	return author, signed && i.ID.By(author) && len(i.Homes) <= MaxIntentTerms
}

// IsOver reports whether the post can no longer reach a term that lacks it, but by way of its author's shard.
func (i *Intent) IsOver(now time.Time) bool { return now.Sub(i.ID.Time()) > IntentOver }
