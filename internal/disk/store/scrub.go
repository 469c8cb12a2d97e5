package store

import (
	"bytes"
	"time"

	bolt "go.etcd.io/bbolt"
)

// scrubInterval is the least time between two scrubs of an open store.
const scrubInterval = time.Minute

// scrubber decides when free pages, which hold old copies of entries, are overwritten.
type scrubber struct {
	due  bool // An entry has been deleted or replaced since the last scrub.
	next time.Time
	// alarm makes a commit for a scrub that no update brings.
	alarm *time.Timer
}

func (s *scrubber) wanted() bool { return s.due && !time.Now().Before(s.next) }

// remind is called as a commit ends.
func (s *scrubber) remind() {
	if s.due {
		s.alarm.Reset(scrubInterval)
	}
}

// scrubbingWhenQuiet returns the file's store.
func (f *file) scrubbingWhenQuiet() Store {
	c := newCommitter(f)
	f.scrubber.alarm = time.AfterFunc(scrubInterval, func() {
		_ = c.alone(func() error { // Check reports a store that has failed.
			if !f.scrubber.wanted() {
				return nil
			}
			return c.commitNothing()
		})
	})
	f.scrubber.alarm.Stop()
	return c
}

// scrub zeroes the free pages and the log. No reader from before the last commit may be left: it could still be using them.
func (f *file) scrub() error {
	if !f.scrubber.due {
		return nil
	}
	f.scrubber.next = time.Now().Add(scrubInterval)
	err := f.Guard(func() error {
		tx, err := f.beginTx(false)
		if err != nil {
			return err
		}
		defer func() { _ = tx.Rollback() }()
		if err := f.zeroFreePages(tx); err != nil || f.state.Load().sets > 0 {
			return err
		}
		return f.log.wipe()
	})
	f.scrubber.due = err != nil
	return err
}

func (f *file) zeroFreePages(tx *bolt.Tx) error {
	p := f.pages(tx)
	free, err := p.free()
	if err != nil {
		return err
	}
	page, zeros := make([]byte, p.size), make([]byte, p.size)
	for _, id := range free {
		offset := int64(id * p.size)
		if _, err := f.raw.ReadAt(page, offset); err != nil {
			return err
		}
		if !bytes.Equal(page, zeros) {
			if _, err := f.raw.WriteAt(zeros, offset); err != nil {
				return err
			}
		}
	}
	return nil
}
