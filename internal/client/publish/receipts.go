package publish

import (
	"encoding/binary"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/disk/store"
)

// kept is a receipt on disk. That of a deleted or cancelled post has neither its text nor its words.
// A cancelled one shows as deleted, but this peer has saved no tombstone for it, so a delete of it has work to do.
// For that, its Record holds the positions of its terms' shards, 8 bytes each.
type kept struct {
	_      struct{} `cbor:",toarray"`
	State  api.State
	Record []byte
	Shards []keptShard
}

type keptShard struct {
	_        struct{} `cbor:",toarray"`
	Term     string
	Replicas []peerid.ID
	// Acked has a bit for each replica.
	Acked uint8
}

func cancelledReceipt(post *posting.Record) kept {
	k := kept{State: api.Cancelled}
	for _, term := range shard.TermsOf(post) {
		k.Record = binary.BigEndian.AppendUint64(k.Record, uint64(term.Shard.Home))
	}
	return k
}

// homes returns the positions in a cancelled post's receipt. Earlier releases kept none.
func (k kept) homes() (homes []ring.Position) {
	if k.State != api.Cancelled {
		return nil
	}
	for position := range slices.Chunk(k.Record, 8) {
		if len(position) == 8 {
			homes = append(homes, ring.Position(binary.BigEndian.Uint64(position)))
		}
	}
	return homes
}

// keptShards lists the shards of a post's words. The author's own comes first in deliveries, and is no term.
func keptShards(deliveries []*delivery) (shards []keptShard) {
	for _, d := range deliveries[min(1, len(deliveries)):] {
		if d.term.Shard.Content() == shard.People { // the card
			continue
		}
		kept := keptShard{Term: d.term.Name, Acked: d.acked}
		for _, replica := range d.replicas {
			kept.Replicas = append(kept.Replicas, replica.ID)
		}
		shards = append(shards, kept)
	}
	return shards
}

func (k kept) put(w store.Writer, id posting.ID) error {
	return store.PutCBOR(w, store.Receipts, id[:], k)
}

func keptIn(tx store.Reader, id posting.ID) (k kept, ok bool) {
	encoded := tx.Get(store.Receipts, id[:])
	return k, encoded != nil && cbor.Unmarshal(encoded, &k) == nil
}

// IsDeleted reports whether this peer knows that a post of its own is deleted, or was cancelled.
func IsDeleted(tx store.Reader, id posting.ID) bool {
	k, _ := keptIn(tx, id)
	return k.State == api.Deleted || k.State == api.Cancelled
}

func (p *Publisher) kept(id posting.ID) (k kept, ok bool) {
	_ = p.Store.View(func(tx store.Reader) error { // a failed store also fails the write that follows
		k, ok = keptIn(tx, id)
		return nil
	})
	return k, ok
}

// WasCancelled reports whether a post's receipt says that it never left this peer.
func (p *Publisher) WasCancelled(id posting.ID) bool {
	k, _ := p.kept(id)
	return k.State == api.Cancelled
}

// SavedPost returns the post of a receipt that says that it is saved, or nil.
func (p *Publisher) SavedPost(id posting.ID) *posting.Record {
	k, _ := p.kept(id)
	post, err := posting.Parse(k.Record)
	if err != nil || k.State != api.Saved {
		return nil
	}
	return post
}

// Receipt returns the current receipt of a post made on this peer.
func (p *Publisher) Receipt(id posting.ID) (api.Receipt, error) {
	var k kept
	var found bool
	var pending []byte
	err := p.Store.View(func(tx store.Reader) error {
		id = CurrentIn(tx, id)
		k, found = keptIn(tx, id)
		tasksOf(tx, &id, func(key []byte, t task, record *posting.Record) bool {
			// A saved post whose delete has gone out is neither on all of its shards nor off them.
			halfDeleted := k.State == api.Saved && t.Sent && !isDuty(key)
			if record.IsOriginal() || record.IsEdit() && !found || t.Unfinished || halfDeleted {
				k, found, pending = kept{State: api.Pending}, true, key
			}
			return pending == nil
		})
		return nil
	})
	if err != nil {
		return api.Receipt{}, err
	}
	if !found {
		return api.Receipt{}, api.Errorf(api.ErrNotFound, "no post with this id was made on this peer")
	}
	var held api.Hold
	var obstacles []api.Obstacle
	p.mu.Lock()
	if j := p.jobs[string(pending)]; j != nil && j.record.Kind == posting.Post {
		k.Shards, held, obstacles = keptShards(j.progress), j.hold(), j.obstacles()
	}
	p.mu.Unlock()

	if k.State == api.Cancelled {
		k.State = api.Deleted
	}
	receipt := api.Receipt{
		ID: id.String(), Time: id.Time(), State: k.State, Shards: []api.ShardReceipt{}, Held: held, Obstacles: obstacles,
	}
	for _, s := range k.Shards {
		shown := api.ShardReceipt{Term: s.Term, Replicas: []string{}, Acked: []string{}}
		for i, replica := range s.Replicas {
			if shown.Replicas = append(shown.Replicas, replica.String()); s.Acked>>i&1 == 1 {
				shown.Acked = append(shown.Acked, replica.String())
			}
		}
		receipt.Shards = append(receipt.Shards, shown)
	}
	return receipt, nil
}
