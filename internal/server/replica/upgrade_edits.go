package replica

import (
	"cmp"

	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/disk/metakey"
	"github.com/murmur-search/murmur/internal/disk/store"
	"github.com/murmur-search/murmur/internal/server/sieve"
)

// RetractMisplacedEdits mends a store of version 5, which may have whole edits under terms that they drop.
// It comes before any poll, since a neighbour that fetches one takes this peer for a liar.
func RetractMisplacedEdits(s store.Store) error {
	done, err := store.Get(s, store.Meta, []byte(metakey.EditsPlaced))
	if err != nil || done != nil {
		return err
	}
	retractions, err := store.Read(s, func(tx store.Reader) (retractions []shard.Entry) {
		tx.Ascend(store.Postings, nil, nil, func(key, value []byte) bool {
			if !posting.IsEdit(shard.Value(value).Record()) {
				return true
			}
			if e, err := shard.Decode(key, value); err == nil && shard.Drops(e.Record, e.Shard.Home) {
				retractions = append(retractions, shard.EntryFor(e.Shard, e.Record))
			}
			return true
		})
		return retractions
	})
	if err != nil {
		return err
	}
	return store.UpdateFromReserve(s, func(w store.Writer) (err error) {
		for _, e := range retractions {
			key, value := e.Encode()
			err = cmp.Or(err, w.Put(store.Postings, key[:], value), sieve.Forget(w, key))
		}
		return cmp.Or(err, MarkEditsPlaced(w))
	})
}

// MarkEditsPlaced is part of the update that makes a new peer.
func MarkEditsPlaced(w store.Writer) error {
	return w.Put(store.Meta, []byte(metakey.EditsPlaced), []byte{})
}
