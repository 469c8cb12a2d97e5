package keyset

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"slices"

	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/text"
)

// A tombstone ends only a record that its device has seen. So a change also leaves a removal, which ends the earlier
// records that are still to come, from an outbox or from a file. It names each key by a tag that only the author's
// secret gives. Readers ignore it, and the author's devices apply it.

const (
	removedPrefix = "has:removed-"
	// removalSize keys fit in one removal, beside the label of their set.
	removalSize = text.MaxLabels - 1
)

// Removals makes and reads those of one of an author's sets.
type Removals struct {
	Set    string
	Secret []byte
}

// Label is that of the set's removals.
func (r Removals) Label() string { return posting.RemovalsOf(r.Set) }

// Tag returns the label by which a removal names a key.
func (r Removals) Tag(key posting.Key) string {
	mac := hmac.New(sha256.New, r.Secret)
	mac.Write(slices.Concat([]byte(r.Label()), key[:]))
	return removedPrefix + hex.EncodeToString(mac.Sum(nil)[:12])
}

// Of returns the removals that name some keys.
func (r Removals) Of(keys []posting.Key) (removals []Record) {
	for some := range slices.Chunk(keys, removalSize) {
		removal := Record{Labels: []string{r.Label()}}
		for _, key := range some {
			removal.Labels = append(removal.Labels, r.Tag(key))
		}
		removals = append(removals, removal)
	}
	return removals
}

// Named returns those of some keys that a removal names.
func (r Removals) Named(removal Record, keys []posting.Key) []posting.Key {
	return slices.DeleteFunc(slices.Clone(keys), func(key posting.Key) bool {
		return !slices.Contains(removal.Labels, r.Tag(key))
	})
}

// Ended returns the keys of a record that some removals end. Two devices' clocks can differ, so a record that is only
// just earlier may have been made later, and stays.
func (r Removals) Ended(record Record, removals ...Record) (keys []posting.Key) {
	for _, removal := range removals {
		if removal.Time.Sub(record.Time) > posting.ClockSlack {
			keys = append(keys, r.Named(removal, record.Keys())...)
		}
	}
	return keys
}

// Without returns the entries that keep a record's other keys in the set, if it is a pack.
func (r Removals) Without(record Record, ended []posting.Key) []Record {
	keys := asSet(ended)
	return slices.DeleteFunc(record.unpack(r.Set), func(entry Record) bool { return entry.isEntryOf(keys) })
}
