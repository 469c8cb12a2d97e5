// Package store keeps a peer's state in ordered key-value tables, in a file or on another Medium.
package store

import (
	"errors"
	"time"
)

// Table names one ordered key space. The numbers are part of the file format.
type Table uint8

// The tables of a peer.
const (
	Meta Table = iota
	Postings
	Outbox
	Receipts
	Identities
	Profiles
	Muted
	// Sieves is missing from the files of earlier releases, until their first commit.
	Sieves
	TableCount
)

// Limits on one entry. A key is never empty; a value may be.
const (
	MaxKeyBytes   = 1 << 10
	MaxValueBytes = 8 << 20
)

// StallTime is beyond what a commit takes on a disk that is only slow.
const StallTime = 10 * time.Second

var (
	// ErrFull refuses an update that would grow the store. Reads and updates that shrink it still work.
	ErrFull = errors.New("store: no room left on disk")
	// ErrLocked means that the file is already open, in this process or another.
	ErrLocked = errors.New("store: in use by another peer")
	// ErrDamaged means that the file is not what was written. It is left as it was found.
	ErrDamaged = errors.New("store: file is damaged")
	// ErrVersion means that a newer program wrote the file.
	ErrVersion = errors.New("store: file was written by a newer version")
	// ErrClosed is returned after Close, and after a simulated disk has lost power.
	ErrClosed = errors.New("store: closed")
	// ErrBadEntry refuses an unknown table, an empty key, or a key or value that is too long.
	ErrBadEntry = errors.New("store: invalid entry")
)

// Reader reads one consistent state. The slices it hands out are read-only, and valid only until
// the function given to View or Update returns.
type Reader interface {
	// Get returns nil if the key is absent. An empty value is not nil.
	Get(t Table, key []byte) []byte
	// Ascend calls f for the keys with from <= k <= to, lowest first, until f returns false.
	// A nil bound is open.
	Ascend(t Table, from, to []byte, f func(k, v []byte) bool)
	// Descend covers the same keys as Ascend, highest first: it begins at to.
	Descend(t Table, from, to []byte, f func(k, v []byte) bool)
}

// Writer reads its own writes. It copies what it is given, and must not write during an iteration.
type Writer interface {
	Reader
	Put(t Table, k, v []byte) error
	Delete(t Table, k []byte) error
	// UseReserve lets the update grow a full store, into the room that is kept for deletes. It is for
	// small entries that soon go again.
	UseReserve()
	// MarkUpkeep lets the update use half of the room that new postings must leave.
	MarkUpkeep()
	// MarkBegun lets the update pass MaxBytes. It is for the rest of a write that was accepted below that.
	MarkBegun()
	// MarkRoutine says that a copy of the store which lacks this update lacks no data. Changes leaves it out.
	MarkRoutine()
	// IfRoom runs a part that the update can do without, and undoes it unless there is room to spare.
	IfRoom(part func(Writer) error) error
}

// Store is safe for concurrent use. A function given to View or Update must not wait for anything,
// nor call View, Update or Close.
type Store interface {
	// View runs f on the newest state that has been synced.
	View(f func(Reader) error) error
	// Update runs f once, serially with other updates, and returns after the sync. Concurrent
	// updates share a sync. If f fails, or there is no room for it, its writes are undone.
	Update(f func(Writer) error) error
	// Count is the number of synced entries in a table.
	Count(t Table) int
	// Bytes is the total length of all synced keys and values.
	Bytes() int64
	// Commits counts the commits that View can see. It rises past what an update reads here as that update's writes appear.
	Commits() uint64
	// Changes counts the commits since the store was opened, but for those with only routine updates.
	Changes() uint64
	// Check returns the reason if the store has failed for good, or if what it takes now would not be there after a restart.
	Check() error
	// Full reports whether the last update that was refused for want of room would still find none.
	// If the disk is slow to tell, it answers from what it last knew.
	Full() bool
	// Stalled reports whether the disk has held up one piece of work for over StallTime. Every update waits for that.
	Stalled() bool
	// CommitTime is how long the last commit took.
	CommitTime() time.Duration
	// Backlogged reports whether updates come faster than the disk takes them. Fewer would not help a stalled one.
	Backlogged() bool
	// Close waits for the calls in progress. It may be called again.
	Close() error
}

// CheckEntry returns ErrBadEntry if no store would take an entry.
func CheckEntry(t Table, k, v []byte) error {
	if t >= TableCount || len(k) == 0 || len(k) > MaxKeyBytes || len(v) > MaxValueBytes {
		return ErrBadEntry
	}
	return nil
}

// Totals is the size of a store's contents.
type Totals struct {
	Entries [TableCount]int64
	Bytes   int64
}

// Replace accounts for a key's value changing from old to next. Nil is absent.
func (s *Totals) Replace(t Table, k, old, next []byte) {
	if old != nil {
		s.Entries[t]--
		s.Bytes -= int64(len(k) + len(old))
	}
	if next != nil {
		s.Entries[t]++
		s.Bytes += int64(len(k) + len(next))
	}
}
