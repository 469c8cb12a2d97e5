package search

import (
	"context"
	"crypto/sha256"
	"encoding/base64"
	"slices"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
)

// A cursor never passes a range that no page has vouched for. A page that may lack posts gives what it has all the
// same, so its cursor names those. The next page reads the range again, and leaves them out. It then reads on from
// where the last page ended, and not at once, since the two would share one upload. The first may take all of its
// time, so a page that got no further has the next begin with the second.

// maxAhead bounds the results that a cursor names. Beyond it, a walk goes on below them, and is flagged to its end.
const maxAhead = 400

// fingerprint is a hash of a post's whole ID. No part would do, since an edit names its date and its end freely.
type fingerprint [9]byte

func fingerprintOf(id posting.ID) fingerprint {
	sum := sha256.Sum256(id[:])
	return fingerprint(sum[:])
}

// walk is where a search for posts goes on.
type walk struct {
	// Every due post above high has been given.
	high posting.ID
	// ahead are the others that have been given. No page has reached down to untouched, which is at most high.
	ahead     []fingerprint
	untouched posting.ID
	// gapped says that it has passed a range unvouched after all, for want of room.
	gapped bool
	// onwardFirst says that the last page was short, and got no further than the one before.
	onwardFirst bool
}

// hasOnward reports whether earlier pages have ended between the walk's top and its end.
func (w walk) hasOnward() bool { return w.untouched != w.high && w.untouched != posting.ID{} }

// find looks for the walk's next page.
func (w walk) find(ctx context.Context, find finder, limit int) finding {
	if !w.hasOnward() {
		return find(ctx, quest{high: w.high, want: limit + len(w.ahead)})
	}
	var again, onward finding
	if w.onwardFirst {
		onward = find(ctx, quest{high: w.untouched, want: limit})
	}
	if !w.onwardFirst || ctx.Err() == nil {
		again = find(ctx, quest{high: w.high, want: limit + len(w.ahead)})
	}
	if again.sure() {
		return again
	}
	if !w.onwardFirst && ctx.Err() == nil {
		onward = find(ctx, quest{high: w.untouched, want: limit})
	}
	f := onward
	f.results, f.shards = resultsOf([]finding{again, f}), onePerTerm(slices.Concat(again.shards, f.shards))
	for i := range f.shards {
		f.shards[i].Covered = false
	}
	f.doubtful = true
	return f
}

// page cuts the finding of the walk's quest to a limit, and says where the walk goes on, if it does.
func (w walk) page(f finding, limit int) (results []*posting.Record, next *walk) {
	found := f.results
	f.results = without(found, func(r *posting.Record) bool { return slices.Contains(w.ahead, fingerprintOf(r.ID)) })
	if !f.sure() {
		results = f.results[:min(len(f.results), limit, maxAhead-len(w.ahead))]
		before := w.untouched
		switch below, ok := f.floor.Previous(); {
		case len(results) < len(f.results):
		case ok:
			w.untouched = lower(w.untouched, below)
		case f.progressed:
			w.untouched = posting.ID{}
		}
		w = w.giving(results)
		w.onwardFirst = w.hasOnward() && w.untouched == before && len(results) < limit
		return results, &w
	}
	results, high := f.page(quest{high: w.high, want: limit})
	if high == nil {
		return results, nil
	}
	next = &walk{high: *high, untouched: *high, gapped: w.gapped}
	if high.Compare(w.untouched) > 0 {
		passed := from(found, high.Next())
		next.untouched, next.ahead = w.untouched, without(w.ahead, func(given fingerprint) bool {
			return slices.ContainsFunc(passed, func(r *posting.Record) bool { return fingerprintOf(r.ID) == given })
		})
	}
	return results, next
}

// giving returns the walk after a page that vouches for nothing. Not even our own time, which may lag, lowers its top.
func (w walk) giving(results []*posting.Record) walk {
	w.ahead = slices.Clone(w.ahead)
	for _, r := range results {
		below, _ := r.ID.Previous()
		w.ahead, w.untouched = append(w.ahead, fingerprintOf(r.ID)), lower(w.untouched, below)
	}
	if len(w.ahead) == maxAhead {
		return walk{high: w.untouched, untouched: w.untouched, gapped: true}
	}
	return w
}

// The first byte after a plain cursor is one of the first two, perhaps with the third. With 1 or 2, the fingerprints
// are of another kind.
const wholeWalk, gappedWalk, onwardFirst = 8, 16, 4

// encode returns a plain cursor if nothing is ahead or passed. Otherwise that holds untouched, and its checksum also covers what follows it:
//
//	whole or gapped (1) | high (32) | the fingerprints (9 each)
func (w walk) encode(query string) *string {
	if w.untouched == w.high && !w.gapped {
		return cursor{high: w.high}.encode(shard.Filter{Text: query})
	}
	raw := append([]byte{wholeWalk}, w.high[:]...)
	if w.gapped {
		raw[0] = gappedWalk
	}
	if w.onwardFirst {
		raw[0] |= onwardFirst
	}
	for _, given := range w.ahead {
		raw = append(raw, given[:]...)
	}
	rest := base64.RawURLEncoding.EncodeToString(raw)
	return new(*cursor{high: w.untouched}.encode(shard.Filter{Text: query + rest}) + rest)
}

func parseWalk(encoded, query string) (walk, error) {
	plain, rest := splitCursor(encoded)
	head, err := parseCursor(plain, shard.Filter{Text: query + rest})
	if err != nil || rest == "" {
		return walk{high: head.high, untouched: head.high}, err
	}
	raw, err := base64.RawURLEncoding.DecodeString(rest)
	size := len(raw) - 1 - idSize
	if err != nil || size < 0 || size%len(fingerprint{}) != 0 || size > maxAhead*len(fingerprint{}) ||
		raw[0]&^onwardFirst != wholeWalk && raw[0]&^onwardFirst != gappedWalk ||
		posting.ID(raw[1:]).Compare(shard.Top()) > 0 {
		return walk{}, api.Errorf(api.ErrInvalid, "the cursor is damaged, or from an earlier release")
	}
	w := walk{high: posting.ID(raw[1:]), untouched: head.high, gapped: raw[0]&gappedWalk != 0}
	w.onwardFirst = raw[0]&onwardFirst != 0
	for given := range slices.Chunk(raw[1+idSize:], len(fingerprint{})) {
		w.ahead = append(w.ahead, fingerprint(given))
	}
	return w, nil
}

// splitCursor returns the plain cursor with which any other begins, and what follows that.
func splitCursor(encoded string) (plain, rest string) {
	n := min(len(encoded), len(*cursor{}.encode(shard.Filter{})))
	return encoded[:n], encoded[n:]
}
