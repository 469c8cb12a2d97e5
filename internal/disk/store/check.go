package store

import (
	"errors"
	"io/fs"
	"os"
)

// errLogGone says that some synced edits are in a log that a restart would not find. Any commit puts that right.
var errLogGone = damaged("its log has been moved, removed or replaced")

// Check also looks at the files themselves, since an idle peer might not touch the part that has gone for days.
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
		if err := f.checkPlace(); err != nil || !f.log.gone() {
			return err
		}
		return errLogGone
	})
}

// checkPlace does not fail the store for good: its keys can still be read out, and the file may yet be put back.
func (f *file) checkPlace() error {
	if !isAt(f.path, f.opened) {
		return damaged("it has been moved, removed or replaced")
	}
	return nil
}

func isAt(path string, opened fs.FileInfo) bool {
	named, err := os.Stat(path)
	return err == nil && os.SameFile(opened, named)
}

func (c *committer) Check() error {
	if err := c.Medium.Check(); !errors.Is(err, errLogGone) || c.Stalled() {
		return err
	}
	return c.alone(c.commitNothing)
}

func (c *committer) commitNothing() error {
	tx, err := c.begin()
	if err != nil {
		return err
	}
	return tx.Commit(c.Synced())
}
