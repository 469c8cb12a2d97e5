package store

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"sync"
	"sync/atomic"

	"github.com/gofrs/flock"
	bolt "go.etcd.io/bbolt"
)

// file is the medium of a store in a bbolt file and its log.
type file struct {
	path      string
	opened    fs.FileInfo // The file that was at path.
	lock      *flock.Flock
	db        *bolt.DB
	raw       *os.File // Owned by db.
	pageSize  int64
	maxBytes  int64
	maxFile   int64 // If not zero, updates that add data stop at this size of the file.
	state     atomic.Pointer[syncedState]
	failure   atomic.Pointer[error] // Once set, every call fails.
	onFailure func(error)

	// Only the holder of the committer's turn uses these.
	reserve  reserve
	scrubber scrubber
	log      commitLog
	last     lastCommit
	claimed  int64 // The disk has given the file room up to here.
	outdated bool  // The header has an older version, so the next commit may not go to the log.

	readers sync.RWMutex // Shared by views. Never held exclusively across a write, except to close.
}

// syncedState is what is known to be on disk: a transaction of bbolt's, and the logged edits since.
// Once published it never changes.
type syncedState struct {
	txID    int
	commits uint64
	totals  Totals // With the pending edits.
	pending pending
	// The writes that made the pending edits, and their bytes.
	sets         int
	pendingBytes int64
	// reverting is set during a checkpoint. These edits turn bbolt's next transaction back into this state.
	reverting *pending
}

func (f *file) Synced() Totals { return f.state.Load().totals }

func (f *file) Commits() uint64 { return f.state.Load().commits }

func (f *file) failed() error {
	if err := f.failure.Load(); err != nil {
		return *err
	}
	return nil
}

// fail ends the store. Its error is never ErrFull, which says that an update was undone and that room would help.
func (f *file) fail(err error) error {
	if errors.Is(err, ErrFull) {
		err = errors.New("store: a sync has failed, so the last update may or may not be saved: " + err.Error())
	}
	if f.failure.CompareAndSwap(nil, &err) && f.onFailure != nil {
		f.onFailure(err)
	}
	return err
}

func (f *file) View(read func(Reader) error) error {
	f.readers.RLock()
	defer f.readers.RUnlock()
	return f.Guard(func() error {
		tx, edits, err := f.beginSynced()
		if err != nil {
			return err
		}
		defer func() { _ = tx.Rollback() }()
		return read(&mergedReader{fileReader{tx: tx}, edits})
	})
}

// beginSynced starts a read, and returns the edits that make it the synced state. bbolt shows a commit
// to readers before its last sync, and a search must neither see that nor wait for a slow disk.
func (f *file) beginSynced() (*bolt.Tx, *pending, error) {
	for {
		state := f.state.Load()
		tx, err := f.beginTx(false)
		switch {
		case err != nil || tx.ID() == state.txID:
			return tx, &state.pending, err
		case f.state.Load() == state:
			return tx, cmp.Or(state.reverting, &state.pending), nil
		}
		_ = tx.Rollback()
	}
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

func (f *file) Close() error {
	f.scrubber.alarm.Stop()
	f.readers.Lock()
	defer f.readers.Unlock()
	var err error
	if f.failed() == nil {
		err = f.settle()
	}
	closed := ErrClosed
	f.failure.Store(&closed)
	return errors.Join(err, f.log.Close(), f.last.Close(), f.db.Close(), f.lock.Close())
}

// settle leaves everything in bbolt's file, and no deleted entry.
func (f *file) settle() error {
	if f.log.file == nil && f.Commits() == 0 {
		return errors.Join(f.scrub(), f.last.Close(), removeAny(f.last.path))
	}
	err := f.checkpoint(f.state.Load())
	// bbolt takes a damaged meta page for a torn commit and goes back one, so that one must lack
	// nothing. On a full disk this is also a second try, with the reserve's room.
	if err == nil || errors.Is(err, ErrFull) {
		err = f.checkpoint(f.state.Load())
	}
	switch {
	case err == nil:
		return errors.Join(f.scrub(), f.log.Close(), f.last.Close(), removeAny(f.last.path), removeAny(f.log.path))
	case f.failed() == nil:
		return f.scrub() // The disk is full, and the log stays for the next run.
	default:
		return err
	}
}
