package sieve

import (
	"errors"
	"slices"

	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/disk/store"
)

// maxRows ends a block of very long posts early, which bounds the time and memory that it takes.
const maxRows = 32 * maxEntries

// ErrChanged means that the entries changed while their block was being made.
var ErrChanged = errors.New("sieve: the entries have changed")

// Extend makes one block, for the highest entries of a span of posts that have none. It returns what is left of the
// span, and reports false if that is nothing.
func Extend(st store.Store, span Span) (rest Span, more bool, err error) {
	var d *draft
	err = st.View(func(tx store.Reader) error {
		if high, found := highestGap(tx, span); found {
			d = draftFrom(tx, Span{At: span.At, High: high})
		}
		return nil
	})
	if err != nil || d == nil {
		return span, false, err
	}
	values := d.encode()
	err = st.Update(func(w store.Writer) error { return d.put(w, values) })
	span.High, more = d.low.Previous()
	return span, more && err == nil, err
}

// highestGap returns where the next block is to end. Blocks touch, so that a scan need not look between them.
// But the highest ends with its last entry, or each new post would remove it.
func highestGap(tx store.Reader, span Span) (high posting.ID, found bool) {
	high = shard.Top()
	holdsAny := func(low posting.ID) bool {
		low = slices.MaxFunc([]posting.ID{low, span.Low}, posting.ID.Compare)
		top := slices.MinFunc([]posting.ID{high, span.High}, posting.ID.Compare)
		eachEntry(tx, span.At, low, top, func(id posting.ID, _ shard.Value) bool {
			if found = true; high == shard.Top() {
				high = id
			}
			return false
		})
		return found
	}
	more := true
	eachBlock(tx, span.At, span.Low, span.High.Next(), func(b block) bool {
		if more = !holdsAny(b.high.Next()); more {
			high, more = b.low.Previous()
		}
		return more
	})
	if more {
		holdsAny(posting.ID{})
	}
	return high, found
}

// draft is a block in the making.
type draft struct {
	block
	ids []posting.ID
	// edits has the sum of each entry that is one, and else zeros. An ID does not tell a post's versions apart.
	edits []posting.Sum
	rows  []uint32
}

// draftFrom describes a span's highest entries. It takes in the blocks below them that fit whole, so small ones merge.
func draftFrom(tx store.Reader, span Span) *draft {
	d := &draft{block: block{at: span.At, high: span.High}}
	low, n := span.Low, 0
	eachEntry(tx, span.At, span.Low, span.High, func(id posting.ID, _ shard.Value) bool {
		if n++; n > maxEntries {
			low = id.Next()
			eachBlock(tx, span.At, id, id, func(b block) bool {
				low = b.high.Next()
				return false
			})
		}
		return n <= maxEntries
	})
	if eachEntry(tx, span.At, low, span.High, d.add) {
		d.low = low
	}
	return d
}

// add reports whether there is room for another entry's terms.
func (d *draft) add(id posting.ID, value shard.Value) bool {
	if post, err := posting.Parse(value.Record()); err == nil && post.Kind == posting.Post {
		for _, term := range append(shard.TermsOf(post), shard.TraitsOf(post)...) {
			d.rows = append(d.rows, rowOf(term.Shard.Home, d.entries))
		}
		if post.IsEdit() {
			d.rows = append(d.rows, rowOf(edited, d.entries))
		}
	}
	if mayHide(value) {
		d.tombstones.add(d.entries)
	}
	d.edits = append(d.edits, editIn(value))
	d.low, d.ids, d.entries = id, append(d.ids, id), d.entries+1
	return len(d.rows) < maxRows
}

// edited is a term that all edits have. They are listed as tombstones too, since one that does not match hides a post.
var edited = shard.Word(" edited").Shard.Home

func mayHide(value shard.Value) bool {
	return posting.KindOf(value.Record()) == posting.Tombstone || posting.IsEdit(value.Record())
}

func editIn(value shard.Value) (sum posting.Sum) {
	if posting.IsEdit(value.Record()) {
		return value.Sum()
	}
	return sum
}

func (d *draft) encode() (values [parts][]byte) {
	values[headPart] = d.head()
	for _, id := range d.ids {
		values[stemsPart] = append(values[stemsPart], id[:stemBytes]...)
	}
	slices.Sort(d.rows)
	for _, row := range d.rows {
		values[partOf(row)] = append(values[partOf(row)], byte(row>>16), byte(row>>8), byte(row))
	}
	return values
}

func (d *draft) put(w store.Writer, values [parts][]byte) error {
	place := 0
	same := eachEntry(w, d.at, d.low, d.high, func(id posting.ID, value shard.Value) bool {
		place++
		return place <= d.entries && d.ids[place-1] == id && d.tombstones.has(place-1) == mayHide(value) &&
			d.edits[place-1] == editIn(value)
	})
	if !same || place < d.entries {
		return ErrChanged
	}
	err := forgetBetween(w, d.at, d.low, d.high)
	for part, value := range values {
		if err == nil && value != nil {
			err = w.Put(store.Sieves, d.key(part), value)
		}
	}
	return err
}
