package replica

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/disk/store"
	"github.com/murmur-search/murmur/internal/server/sieve"
)

// No reader looks in a child whose hand-over only a returning side had. So its holders file copies of its records under
// their term's home, and visits bring those.

// refile stores copies under the homes that they belong to.
func (r *Replica) refile(entries []shard.Entry) error {
	for batch := range slices.Chunk(entries, dropBatch) {
		err := r.Store.Update(func(w store.Writer) error {
			for i := range batch {
				key, value := batch[i].Encode()
				wins, _, err := against(w.Get(store.Postings, key[:]), &batch[i])
				if err == nil && wins {
					err = cmp.Or(w.Put(store.Postings, key[:], value), sieve.Forget(w, key))
				}
				if err != nil {
					return err
				}
			}
			return nil
		})
		for i := range batch {
			r.index.Touch(batch[i].Key())
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// refileLostChildren does so for those of some children that no hand-over leads to, and takes them off the list.
// It returns their places, since what is neither refiled nor taken must be restored from there.
func (r *Replica) refileLostChildren(children map[shard.Shard]posting.ID) (lost spans) {
	for child, sample := range children {
		home := shard.Shard{Home: child.Home}
		if leads, _ := r.leadsTo(r.ctx, home, child, sample); leads || r.ctx.Err() != nil {
			continue
		}
		delete(children, child)
		lost = lost.plus(span{Lo: child.Position(), Hi: child.Position()})
		entries := store.Peek(r.Store, func(tx store.Reader) (entries []shard.Entry) {
			descendShard(tx, child, posting.ID{}, shard.Top(), func(_ posting.ID, v shard.Value) bool {
				if record, err := posting.Parse(bytes.Clone(v.Record())); err == nil {
					entries = append(entries, shard.Entry{Shard: home, Record: record})
				}
				return true
			})
			return entries
		})
		if err := r.refile(entries); err != nil {
			r.Log.Warn("cannot copy a lost shard's records to their term", "error", err)
		}
	}
	return lost
}

// restore writes what this peer has in some spans anew, on loans, to the terms that lack it.
func (r *Replica) restore(ctx context.Context, lost spans) {
	r.Courier.Restore(ctx, func(s shard.Shard) bool { return lost.overlaps(span{Lo: s.Position(), Hi: s.Position()}) })
}

// forgetLanes keeps writers from being sent to lanes that only the homes of this peer's side had opened.
func (r *Replica) forgetLanes() {
	r.Notices.Forget()
	r.handovers.links.Purge()
}

// children returns the stored shards that are no homes, with the ID of a record of each.
func (r *Replica) children() map[shard.Shard]posting.ID {
	found := map[shard.Shard]posting.ID{}
	_ = r.Store.View(func(tx store.Reader) error { // a store that has failed has none
		tx.Ascend(store.Postings, nil, nil, func(key, value []byte) bool {
			at, id := shard.SplitKey(key)
			_, isHandover := shard.HandoverOf(id)
			if in := shard.Value(value).Shard(at); !in.IsHome() && !isHandover {
				found[in] = id
			}
			return true
		})
		return nil
	})
	return found
}
