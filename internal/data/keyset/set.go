// Package keyset decides what is in an author's public set of keys, such as a list of mutes, and what a device must
// write to change it. Everything here is pure.
//
// It is an observed-remove set of ordinary posts, which have no text and the set's label:
//
//   - An entry has one key as its payload. To remove a key, a device deletes the entries that it can see.
//   - A pack has up to 16 keys, and so takes one slot of the rate for them all. It stands for one entry for each key,
//     whose ID follows from the pack. To remove a key, a device posts those entries, deletes the pack, and then
//     that key's entry. Devices that do so at once post the same entries, so each one's tombstones hold for all.
//   - A withdrawal has no keys, and begins an epoch. Every record names its epoch, and those of earlier ones are void.
//   - A leap has no keys either. It announces an epoch above all that the network may have lost, and voids nothing.
//
// No rule of readers compares the dates of records. Only Removals do.
package keyset

import (
	"crypto/sha256"
	"encoding/hex"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/murmur-search/murmur/internal/data/posting"
)

const (
	// WithdrawalLabel marks the record that begins an epoch.
	WithdrawalLabel = "has:withdrawn"
	// epochPrefix begins the label that names an epoch. A record without one is of epoch 0.
	epochPrefix = "has:epoch-"

	keySize = len(posting.Key{})
	// PackSize is the number of keys that fit in one post.
	PackSize = posting.MaxPayload / keySize
)

// Record is one post of a set.
type Record struct {
	// ID and Signed are empty in a record that is yet to be posted, and Time is zero if any date will do.
	ID      string
	Signed  []byte
	Time    time.Time
	Labels  []string
	Payload []byte
	// Signature is set in a record that has been read.
	Signature []byte
	// Pending says that the record is in this device's outbox, and Signed is not needed then. Deleting says that its
	// delete is.
	Pending, Deleting bool
}

// Keys returns those of the payload.
func (r Record) Keys() (keys []posting.Key) {
	for key := range slices.Chunk(r.Payload, keySize) {
		if len(key) == keySize {
			keys = append(keys, posting.Key(key))
		}
	}
	return keys
}

// Epoch returns the one that the record names.
func (r Record) Epoch() uint64 {
	epoch, _ := strconv.ParseUint(strings.TrimPrefix(r.label(epochPrefix), epochPrefix), 10, 32) // malformed is 0
	return epoch
}

// IsUnpacked reports whether the record is an entry that a pack stands for.
func (r Record) IsUnpacked() bool { return r.tag() != "" }

// tag is the label that identifies an unpacked entry, or "".
func (r Record) tag() string { return r.label(posting.UnpackedPrefix) }

// IsWithdrawal reports whether the record begins an epoch.
func (r Record) IsWithdrawal() bool { return slices.Contains(r.Labels, WithdrawalLabel) }

func (r Record) label(prefix string) string {
	for _, label := range r.Labels {
		if strings.HasPrefix(label, prefix) {
			return label
		}
	}
	return ""
}

func newRecord(set string, epoch uint64, keys []posting.Key, labels ...string) Record {
	r := Record{Labels: []string{set}}
	if epoch > 0 {
		r.Labels = append(r.Labels, epochPrefix+strconv.FormatUint(epoch, 10))
	}
	r.Labels = append(r.Labels, labels...)
	for _, key := range keys {
		r.Payload = append(r.Payload, key[:]...)
	}
	return r
}

// EntryTime returns the date of a pack's entries. It is just before the pack's, since readers go from new to old: one
// who comes too late for the pack has its entries still to read.
func EntryTime(pack time.Time) time.Time { return time.UnixMilli(max(pack.UnixMilli()-1, 0)).UTC() }

// unpack returns the entries that a saved record stands for, if it is a pack.
func (r Record) unpack(set string) (entries []Record) {
	keys := r.Keys()
	if len(keys) == 1 {
		return nil
	}
	dateAndSalt := r.Signed[max(len(r.Signed)-16, 0):] // which nobody can guess once the pack is deleted
	for _, key := range keys {
		sum := sha256.Sum256(slices.Concat(key[:], dateAndSalt))
		entry := newRecord(set, r.Epoch(), []posting.Key{key}, posting.UnpackedPrefix+hex.EncodeToString(sum[:12]))
		entry.Time = EntryTime(r.Time)
		entries = append(entries, entry)
	}
	return entries
}

// Set is the records of one set that have not been deleted, in any order.
type Set []Record

// Epoch returns that of the latest saved withdrawal, or 0.
func (s Set) Epoch() (epoch uint64) {
	for _, r := range s {
		if r.IsWithdrawal() && !r.Pending {
			epoch = max(epoch, r.Epoch())
		}
	}
	return epoch
}

// Keys returns the members of the set.
func (s Set) Keys() map[posting.Key]bool {
	keys, epoch := map[posting.Key]bool{}, s.Epoch()
	for _, r := range s {
		if r.Epoch() < epoch || r.Deleting {
			continue
		}
		for _, key := range r.Keys() {
			keys[key] = true
		}
	}
	return keys
}
