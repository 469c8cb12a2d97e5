package store

import "os"

// Check also looks at the file itself, since an idle peer might not touch the part that has gone for days.
func (f *file) Check() error {
	f.readers.RLock()
	defer f.readers.RUnlock()
	return f.Guard(func() error {
		tx, err := f.beginTx(false)
		if err != nil {
			return err
		}
		defer func() { _ = tx.Rollback() }()
		open, err := f.raw.Stat()
		if err != nil {
			return err
		}
		if open.Size() < tx.Size() {
			return f.fail(damaged("it has been cut from %d bytes to %d", tx.Size(), open.Size()))
		}
		// The store still works, and the file may yet be put back.
		if named, err := os.Stat(f.db.Path()); err != nil || !os.SameFile(open, named) {
			return damaged("it has been moved, removed or replaced")
		}
		return nil
	})
}
