package store

import (
	"cmp"
	"errors"
	"slices"

	bolt "go.etcd.io/bbolt"
)

const (
	// pageOverhead is how many bytes of pages a byte of entries takes at worst: a split leaves two half-empty pages.
	pageOverhead = 2
	// A slow disk puts many edits in each record, and the more a checkpoint has, the more pages they share.
	// maxLoggedEdits bounds its memory, as bbolt holds a copy of each page while it commits.
	maxLoggedEdits = 256
	// pagesPerEdit allows for a leaf and its parent to be copied and split.
	pagesPerEdit = 4
	// bulkSets is the number of writes from which a transaction counts as a bulk load. Its keys come
	// in order, so pages that are split in the middle would stay half empty.
	bulkSets = 1024
)

// fileWriter is a transaction on a file: the next state. A small one is committed to the log. Any
// other goes to bbolt, and takes the logged ones with it.
type fileWriter struct {
	mergedReader
	file   *file
	next   *syncedState
	owned  [TableCount]bool // The tables whose edits it has cloned.
	record []byte           // For the log. Nil once it is too large.
}

func (f *file) Begin() (Transaction, error) {
	next := *f.state.Load()
	next.reverting = nil
	f.db.MaxSize = 0 // A delete must go through, however scattered the free pages.
	w := &fileWriter{file: f, next: &next, record: make([]byte, recordHeaderBytes, 512)}
	w.edits = &next.pending
	return w, f.Guard(func() (err error) {
		if err := cmp.Or(f.failed(), f.checkPlace()); err != nil {
			return err
		}
		w.base.tx, err = f.beginTx(false)
		return err
	})
}

func (w *fileWriter) Set(t Table, k, v []byte, replaces bool) {
	if replaces && t != Meta {
		w.file.scrubber.due = true
	}
	if !w.owned[t] {
		w.edits[t], w.owned[t] = slices.Clone(w.edits[t]), true
	}
	w.next.add(t, k, v)
	if w.next.sets > maxLoggedEdits || w.next.pendingBytes > logBytes {
		w.record = nil
	} else {
		w.record = appendEdit(w.record, t, k, v)
	}
}

func (w *fileWriter) Fits(growth int64, need Need) bool {
	f := w.file
	onDisk := f.reserve.restore() || need == ForUpkeep && f.reserve.leavesHalf(growth*pageOverhead)
	if !onDisk || !w.withinLimit((growth+f.state.Load().pendingBytes)*pageOverhead, need) {
		return false
	}
	f.db.MaxSize = int(f.maxFile)
	return true
}

func (w *fileWriter) withinLimit(more int64, need Need) bool {
	limit := need.shareOf(w.file.maxBytes)
	if limit <= 0 {
		return true
	}
	stats := w.file.db.Stats() // Its FreeAlloc is zero until the first commit.
	return w.base.tx.Size()-int64(stats.FreePageN+stats.PendingPageN)*w.file.pageSize+more <= limit
}

func (w *fileWriter) Commit(sums Totals) error {
	f := w.file
	defer f.scrubber.remind()
	w.next.totals = sums
	w.next.commits++
	small := len(w.record) > recordHeaderBytes && !f.outdated && !f.scrubber.wanted() && !f.log.gone() && w.claimRoom()
	w.Abort()
	if err := f.failed(); err != nil {
		return err
	}
	if small && f.log.write(w.next.txID, w.record) {
		return f.syncLog(w.next, w.record)
	}
	if err := f.checkpoint(w.next); err != nil {
		return err
	}
	// The update is saved, so a scrub that fails or has to give way to readers is only tried again.
	if f.scrubber.wanted() && f.readers.TryLock() {
		f.readers.Unlock() // Readers from now on use no free page.
		_ = f.scrub()
	}
	return nil
}

// syncLog finishes a small commit. Some file systems find out only now that they are full.
func (f *file) syncLog(next *syncedState, record []byte) error {
	err := classify(f.log.sync(f.log.file))
	switch {
	case err == nil:
		f.state.Store(next)
		f.noteCommit()
	case errors.Is(err, ErrFull) && f.log.takeBack(record) == nil:
		f.reserve.release()
	default:
		return f.fail(err)
	}
	return err
}

// claimRoom takes from the disk the pages that bbolt will need for the pending edits. Otherwise a
// disk that filled meanwhile would leave them in the log, in the way of every delete.
func (w *fileWriter) claimRoom() bool {
	f := w.file
	room := int64(w.next.sets)*pagesPerEdit*f.pageSize + w.next.pendingBytes*pageOverhead
	if !f.reserve.held || !w.withinLimit(room, ForPostings) {
		return false
	}
	used := w.base.tx.Size()
	if end := used + int64(wholeBlocks(int(room))); end > f.claimed {
		if !f.mayGrowTo(end) || writeZeros(f.raw, max(f.claimed, used), end) != nil {
			return false
		}
		f.claimed = end
	}
	return true
}

func (w *fileWriter) Abort() { _ = w.base.tx.Rollback() } // It fails only if the transaction has ended.

// checkpoint commits a state to bbolt, and empties the log.
func (f *file) checkpoint(next *syncedState) error {
	id, err := f.commitToBolt(next)
	switch {
	case err == nil:
		f.state.Store(&syncedState{txID: id, commits: next.commits, totals: next.totals})
		if f.outdated = false; f.log.gone() {
			_ = f.log.Close() // bbolt has all that it held, and the next record makes another.
		}
		_ = f.log.follow(id) // The next record tries again.
		f.noteCommit()
	case errors.Is(err, ErrFull) && f.unchanged():
		f.reserve.release()
	default:
		// After a failed sync nobody knows what is on the disk until the file is read again.
		return f.fail(err)
	}
	return err
}

// commitToBolt leaves readers with the state before next.
func (f *file) commitToBolt(next *syncedState) (txID int, err error) {
	err = f.Guard(func() error {
		tx, err := f.beginTx(true)
		if err != nil {
			return err
		}
		defer func() { _ = tx.Rollback() }()
		txID = tx.ID()
		before := *f.state.Load()
		before.reverting = next.pending.revertedTo(&mergedReader{fileReader{tx: tx}, &before.pending})
		f.state.Store(&before)
		if _, err := tx.CreateBucketIfNotExists([]byte{byte(Sieves)}); err != nil {
			return err
		}
		next.applyTo(tx)
		if err := errors.Join(f.failed(), writeHeader(tx, next.totals)); err != nil {
			return err
		}
		return tx.Commit()
	})
	return txID, classify(err)
}

func (s *syncedState) add(t Table, k, v []byte) {
	s.pending.set(t, NewEdit(k, v))
	s.sets++
	s.pendingBytes += int64(len(k) + len(v))
}

func (s *syncedState) applyTo(tx *bolt.Tx) {
	r := fileReader{tx: tx}
	for t := range TableCount {
		if len(s.pending[t]) >= bulkSets {
			r.bucket(t).FillPercent = 0.9
		}
		for _, e := range s.pending[t] {
			var err error
			// bbolt merges a page that has shrunk only after a delete.
			if e.deleted || len(r.bucket(t).Get(e.Key())) > len(e.Value())+checksumBytes {
				err = r.bucket(t).Delete(e.Key())
			}
			if !e.deleted && err == nil {
				err = r.bucket(t).Put(e.Key(), seal(t, e.Key(), e.Value()))
			}
			if err != nil {
				panic(damaged("table %d: %v", t, err)) // The entry was checked, so only damage is left.
			}
		}
	}
}

// unchanged reports whether a failed commit ended before it wrote its meta page.
func (f *file) unchanged() bool {
	tx, err := f.beginTx(false)
	if err != nil {
		return false
	}
	defer func() { _ = tx.Rollback() }()
	return tx.ID() == f.state.Load().txID
}
