package store

import (
	"errors"
	"os"
	"sync"
	"sync/atomic"

	"github.com/gofrs/flock"
	bolt "go.etcd.io/bbolt"
)

const (
	// ownShare is the part of MaxBytes, as a divisor, that new postings may not use.
	ownShare = 16
	// pageOverhead is how many bytes of pages a byte of entries takes at worst: a split leaves two half-empty pages.
	pageOverhead = 2
)

// file is the medium of a store in a bbolt file.
type file struct {
	lock     *flock.Flock
	db       *bolt.DB
	raw      *os.File // Owned by db.
	pageSize int64
	maxBytes int64
	state    atomic.Pointer[syncedState]
	failure  atomic.Pointer[error] // Once set, every call fails.

	// Only the holder of the committer's turn uses these.
	reserve  reserve
	scrubber scrubber

	readers    sync.RWMutex // Shared by views. Scrubbing and closing exclude them.
	committing sync.Mutex
}

// syncedState describes the last transaction that is known to be on disk.
type syncedState struct {
	txID   int
	totals totals
}

func (f *file) synced() totals { return f.state.Load().totals }

func (f *file) failed() error {
	if err := f.failure.Load(); err != nil {
		return *err
	}
	return nil
}

func (f *file) fail(err error) error {
	f.failure.CompareAndSwap(nil, &err)
	return err
}

func (f *file) View(read func(Reader) error) error {
	f.readers.RLock()
	defer f.readers.RUnlock()
	return f.guard(func() error {
		tx, err := f.beginSynced()
		if err != nil {
			return err
		}
		defer func() { _ = tx.Rollback() }()
		return read(&fileReader{tx: tx})
	})
}

// beginSynced starts a read. bbolt shows a commit to readers just before its last sync, so a read
// that falls into that moment waits for the outcome.
func (f *file) beginSynced() (*bolt.Tx, error) {
	tx, err := f.beginTx(false)
	if err != nil || tx.ID() <= f.state.Load().txID {
		return tx, err
	}
	_ = tx.Rollback()
	f.committing.Lock()
	defer f.committing.Unlock()
	return f.beginTx(false)
}

// beginTx first checks the meta pages, because bbolt reads them under locks that a panic would leave held.
func (f *file) beginTx(writable bool) (*bolt.Tx, error) {
	if err := f.failed(); err != nil {
		return nil, err
	}
	synced := f.state.Load().txID
	if err := checkMetas(f.raw, f.pageSize); err != nil {
		return nil, f.fail(err)
	}
	tx, err := f.db.Begin(writable)
	if err != nil {
		return nil, err
	}
	if writable {
		synced++
	}
	if tx.ID() < synced {
		_ = tx.Rollback()
		return nil, f.fail(damaged("the last commit has vanished"))
	}
	return tx, nil
}

func (f *file) begin() (transaction, error) {
	w := &fileWriter{file: f}
	return w, f.guard(func() (err error) {
		w.tx, err = f.beginTx(true)
		return err
	})
}

func (f *file) close() error {
	f.readers.Lock()
	defer f.readers.Unlock()
	var err error
	if f.failed() == nil {
		err = f.scrub()
	}
	closed := ErrClosed
	f.failure.Store(&closed)
	return errors.Join(err, f.db.Close(), f.lock.Close())
}

// fileWriter is a transaction on a file.
type fileWriter struct {
	fileReader
	file *file
	sets int
}

// bulkSets is the number of writes from which a transaction counts as a bulk load. Its keys come
// in order, so pages that are split in the middle would stay half empty.
const bulkSets = 1024

func (w *fileWriter) set(t Table, k, v []byte) {
	bucket := w.bucket(t)
	if w.sets++; w.sets >= bulkSets {
		bucket.FillPercent = 0.9
	}
	if t != Meta && bucket.Get(k) != nil {
		w.file.scrubber.due = true
	}
	var err error
	if v == nil {
		err = bucket.Delete(k)
	} else {
		err = bucket.Put(k, seal(t, k, v))
	}
	if err != nil {
		panic(damaged("table %d: %v", t, err)) // The entry was checked, so only damage is left.
	}
}

func (w *fileWriter) fits(growth int64, postings bool) bool {
	f := w.file
	if !f.reserve.restore() {
		return false
	}
	if f.maxBytes <= 0 {
		return true
	}
	limit := f.maxBytes
	if postings {
		limit -= limit / ownShare
	}
	return w.tx.Size()-int64(f.db.Stats().FreeAlloc)+growth*pageOverhead <= limit
}

func (w *fileWriter) commit(sums totals) error {
	f := w.file
	if err := w.sync(sums); err != nil {
		return err
	}
	// The update is saved, so a scrub that fails or has to give way to readers is only tried again.
	if f.scrubber.wanted() && f.readers.TryLock() {
		defer f.readers.Unlock()
		_ = f.scrub()
	}
	return nil
}

func (w *fileWriter) sync(sums totals) error {
	f, id := w.file, w.tx.ID()
	f.committing.Lock()
	defer f.committing.Unlock()
	defer w.abort()
	err := classify(f.guard(func() error {
		if err := errors.Join(f.failed(), writeTotals(w.tx, sums)); err != nil {
			return err
		}
		return w.tx.Commit()
	}))
	switch {
	case err == nil:
		f.state.Store(&syncedState{id, sums})
	case errors.Is(err, ErrFull) && f.unchanged():
		f.reserve.release()
	default:
		// After a failed sync nobody knows what is on the disk until the file is read again.
		return f.fail(err)
	}
	return err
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

func (w *fileWriter) abort() { _ = w.tx.Rollback() } // It fails only if the transaction has ended.
