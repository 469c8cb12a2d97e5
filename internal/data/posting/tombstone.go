package posting

import (
	"math"
	"slices"
)

// A tombstone's author signs one ID. Anyone may add a trailer to that, which the signature does not cover:
//
//	the ID that was signed (32) | a post's ID (32), if the first is a purge's | 1, if it is unfinished
//
// With a post's ID, it is the tombstone that the purge implies for that post. So a holder can delete what a purge has
// missed, and any reader can check that.
//
// An unfinished tombstone lies in its author's shard while the post's terms may still lack it. Whoever has taken it to
// all of those replaces it by the finished one, which is the evidence that the delete is saved.
const unfinishedMark = 1

func (r *Record) parseTombstone(body []byte) bool {
	in := fieldReader{rest: body}
	copy(r.ID[:], in.take(len(ID{})))
	r.trailerSize = len(in.rest)
	if len(in.rest) >= len(ID{}) {
		purge := r.ID
		r.ID = ID(in.take(len(ID{})))
		in.require(purge.Purges(r.ID) && !r.ID.IsCutoff())
	}
	if len(in.rest) > 0 {
		in.require(in.number(1) == unfinishedMark && len(in.rest) == 0 && !r.ID.IsCutoff())
	}
	return !in.failed && r.ID.By(r.Author) && r.ID.Order() <= math.MaxInt64
}

// withTrailer returns nil if the tombstone cannot have that one.
func (r *Record) withTrailer(trailer ...[]byte) *Record {
	other, _ := Parse(slices.Concat(r.Raw[:len(r.Raw)-r.trailerSize], slices.Concat(trailer...)))
	return other
}

// TombstoneFor returns the tombstone that a purge implies for a post, or nil if this is no purge that deletes it.
func (r *Record) TombstoneFor(post ID) *Record {
	if r.Kind != Tombstone || !r.ID.Purges(post) {
		return nil
	}
	return r.withTrailer(post[:])
}

// Purge returns the purge that has implied this tombstone, or nil.
func (r *Record) Purge() *Record {
	if r.trailerSize < len(ID{}) {
		return nil
	}
	return r.withTrailer()
}

// IsUnfinished reports whether this is a tombstone that may not have reached its post's terms.
func (r *Record) IsUnfinished() bool { return r.trailerSize%len(ID{}) != 0 }

// Unfinished returns that version of a post's tombstone. Any other record has only one.
func (r *Record) Unfinished() *Record {
	if !r.IsDelete() || r.ID.IsCutoff() || r.IsUnfinished() {
		return r
	}
	return r.withTrailer(r.Raw[len(r.Raw)-r.trailerSize:], []byte{unfinishedMark})
}

// Finished undoes Unfinished.
func (r *Record) Finished() *Record {
	if !r.IsUnfinished() {
		return r
	}
	return r.withTrailer(r.Raw[len(r.Raw)-r.trailerSize : len(r.Raw)-1])
}

// tombstoneRank puts a finished tombstone above an unfinished one, and then the author's own above an implied one.
func (r *Record) tombstoneRank() (rank int) {
	if !r.IsUnfinished() {
		rank += 2
	}
	if r.trailerSize < len(ID{}) {
		rank++
	}
	return rank
}
