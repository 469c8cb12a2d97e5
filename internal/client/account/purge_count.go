package account

import (
	"cmp"

	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/disk/metakey"
	"github.com/murmur-search/murmur/internal/disk/store"
)

// Until a purge is over, each of its deletes leaves a key, so that the count outlasts a restart:
//
//	"purge-count/" | the order's id | the post's ID  →  nothing

func (o purgeOrder) countPrefix() []byte { return []byte(metakey.PurgeCountPrefix + o.id()) }

func (o purgeOrder) isOver() bool { return o.Stage == ended || o.Stage == cancelled }

// noteCounted returns what goes to disk with a delete. A purge must work on a full disk, and its count need not.
func (o purgeOrder) noteCounted(post posting.ID) func(store.Writer) error {
	return func(w store.Writer) error {
		if stored, err := decodeOrder(w.Get(store.Meta, orderKey(o.id()))); err != nil || stored.isOver() {
			return nil //nolint:nilerr // the order has gone with its identity
		}
		key := append(o.countPrefix(), post[:]...)
		return w.IfRoom(func(w store.Writer) error { return w.Put(store.Meta, key, nil) })
	}
}

// resumeCount takes in the deletes from before a start. Those that are not saved yet are in the outbox.
func (p *purge) resumeCount(tx store.Reader) *purge {
	prefix := p.countPrefix()
	keys := keysUnder(tx, store.Meta, prefix)
	for _, key := range keys {
		p.counted.Store(posting.ID(key[len(prefix):]), nil)
	}
	p.deleted.Store(int64(max(p.Deleted, len(keys))))
	return p
}

func (o purgeOrder) forgetCount(w store.Writer) (err error) {
	for _, key := range keysUnder(w, store.Meta, o.countPrefix()) {
		err = cmp.Or(err, w.Delete(store.Meta, key))
	}
	return err
}
