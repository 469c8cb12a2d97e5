package replica

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/disk/store"
)

// A post can pass its recall or a purge by, as in a cut. Whichever holder of the author's shard comes to have both
// puts a tombstone in the post's place, and so takes on the duty of the delete.

// recalled returns the tombstones that are due in an author's shard, now that an entry is stored.
func recalled(tx store.Reader, e *shard.Entry) []shard.Entry {
	if !e.IsAtAuthor() {
		return nil
	}
	author, id := e.Record.Author, e.Record.ID
	posts := shard.Author(author, shard.Posts)
	switch {
	case e.Record.Kind == posting.Post:
		recalls := purgesIn(tx, author)
		if recall := recordIn(tx, shard.Author(author, shard.Recalls), id); recall != nil {
			recalls = append(recalls, recall)
		}
		return tombstonesDue(*e, withNotesOn(tx, e.Record, recalls))
	case e.Shard.Content() != shard.Recalls:
		return nil
	case id.IsSince():
		return tombstonesDueIn(tx, posts, posting.FirstAt(id.Order()), posting.LastAt(id.Order()), purgesIn(tx, author)...)
	case id.Until() > 0:
		return tombstonesDueIn(tx, posts, posting.ID{}, posting.FirstAt(id.Until()), e.Record)
	}
	return tombstonesDueIn(tx, posts, id, id, e.Record)
}

// tombstonesDue returns those that some recalls and purges have for a post in its author's shard.
func tombstonesDue(post shard.Entry, recalls []*posting.Record) (due []shard.Entry) {
	for _, recall := range recalls {
		tombstone := cmp.Or(recall.TombstoneFor(post.Record.ID), recall)
		if tombstone.ID == post.Record.ID && deletes(tombstone, post.Record) && !post.Record.Outlives(recall.ID, recalls) {
			due = append(due, shard.Entry{Shard: post.Shard, Record: tombstone.Unfinished()})
		}
	}
	return due
}

// tombstonesDueIn is tombstonesDue for the posts that are stored in a shard between two IDs.
func tombstonesDueIn(
	tx store.Reader, s shard.Shard, low, high posting.ID, recalls ...*posting.Record,
) (due []shard.Entry) {
	descendShard(tx, s, low, high, func(_ posting.ID, v shard.Value) bool {
		if raw := v.Record(); len(raw) > 0 && posting.KindOf(raw) == posting.Post {
			if post, err := posting.Parse(raw); err == nil {
				due = append(due, tombstonesDue(shard.Entry{Shard: s, Record: post}, withNotesOn(tx, post, recalls))...)
			}
		}
		return true
	})
	return due
}

// withNotesOn adds to some recalls those that may say since when a post is exempt.
func withNotesOn(tx store.Reader, post *posting.Record, recalls []*posting.Record) []*posting.Record {
	if !post.IsExempt() {
		return recalls
	}
	home, order, all := shard.Author(post.Author, shard.Recalls).Home, post.ID.Order(), slices.Clip(recalls)
	ascend(tx, home, posting.FirstAt(order), posting.LastAt(order), func(id posting.ID, v shard.Value) bool {
		if note, err := posting.Parse(v.Record()); err == nil && id.IsSince() {
			all = append(all, note)
		}
		return true
	})
	return all
}

func deletes(recall, post *posting.Record) bool {
	return post != nil && post.Kind == posting.Post && post.Author == recall.Author && recall.Supersedes(post)
}

// recordIn returns nil if the shard has none under that ID.
func recordIn(tx store.Reader, s shard.Shard, id posting.ID) *posting.Record {
	key := shard.KeyAt(s.Position(), id)
	e, _ := shard.Decode(key[:], bytes.Clone(tx.Get(store.Postings, key[:])))
	return e.Record
}

// isInAuthorsChild reports whether an entry lies where its author's shard has handed it over, away from the recalls.
func isInAuthorsChild(e *shard.Entry) bool {
	return e.IsAtAuthor() && e.Shard.Content() == shard.Posts && !e.Shard.IsHome()
}

// heedRecalls reads an author's recalls from the network, and applies them to such a child.
func (r *Replica) heedRecalls(child shard.Shard, author posting.Key) {
	if recalls, _ := r.Recalls(r.ctx, author); len(recalls) > 0 {
		due := store.Peek(r.Store, func(tx store.Reader) []shard.Entry {
			return tombstonesDueIn(tx, child, posting.ID{}, shard.Top(), recalls...)
		})
		_ = r.keep(due, false) // or else the next pass does
	}
}
