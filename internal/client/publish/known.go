package publish

import (
	"cmp"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/dht/lease"
	"github.com/murmur-search/murmur/internal/disk/metakey"
	"github.com/murmur-search/murmur/internal/disk/store"
)

// known is what an author's last post here has learnt for the next.
//
//	"known/" | the author's key  →  the note
type known struct {
	_ struct{} `cbor:",toarray"`
	// Carded is when the card was saved, in seconds since 1970, or 0 if it must be.
	Carded int64
	// Gate are the replicas that admitted the post. They are asked at once, and count when contacts have named them.
	Gate lease.Set
}

// cardLasts is how long a card is taken to be saved.
const cardLasts = 24 * time.Hour

func knownKey(author posting.Key) []byte { return append([]byte(metakey.KnownPrefix), author[:]...) }

func (p *Publisher) knownOf(author posting.Key) (k known) {
	_ = p.Store.View(func(tx store.Reader) error { // without it a post only takes longer
		return cbor.Unmarshal(tx.Get(store.Meta, knownKey(author)), &k)
	})
	if p.Verifier.Now().Sub(time.Unix(k.Carded, 0)).Abs() > cardLasts {
		k.Carded = 0
	}
	return k
}

// noteKnown is part of the update that ends a write.
func (j *job) noteKnown(w store.Writer) error {
	if j.subject.Kind != posting.Post {
		return nil
	}
	next := known{Carded: cmp.Or(j.known.Carded, j.Verifier.Now().Unix()), Gate: j.known.Gate}
	return store.PutCBOR(w, store.Meta, knownKey(j.subject.Author), next)
}

// PrepareKnown writes the note that an author's post at that time would have left. The lab's devices start with it.
func PrepareKnown(w store.Writer, author posting.Key, posted time.Time, gate lease.Set) error {
	return store.PutCBOR(w, store.Meta, knownKey(author), known{Carded: posted.Unix(), Gate: gate})
}
