package store

import (
	"bytes"
	"errors"
	"sync/atomic"
)

// maxBatchUpdates keeps a steady stream of updates from putting off the first one's sync for ever.
const maxBatchUpdates = 256

// medium is what differs between a file and a simulated disk.
type medium interface {
	View(func(Reader) error) error
	// synced is the size of the state that View sees.
	synced() totals
	Commits() uint64
	Check() error
	// begin is called only when no other transaction is open.
	begin() (transaction, error)
	// guard runs f, and turns any damage that f runs into into an error.
	guard(f func() error) error
	close() error
}

// transaction is a medium's pending writes. It ends with commit or abort, on any goroutine.
type transaction interface {
	Reader
	// set stores a copy of k and v. A nil v deletes, and replaces says that the key was there.
	set(t Table, k, v []byte, replaces bool)
	// fits reports whether the transaction may add this many bytes, new postings among them or not.
	fits(growth int64, postings bool) bool
	commit(totals) error
	abort()
}

// committer adds group commit to a medium. Updates that queued up during one sync run in the next
// transaction, each on its caller's goroutine, and the last in line commits for all. Nobody waits
// for company, so a lone update is not delayed.
type committer struct {
	medium
	turn    chan struct{} // A lock on the fields below. Not a mutex, as its holder may sleep.
	waiting atomic.Int32  // Updates that are certain to take the turn.
	open    *batch
	closed  bool
}

// batch is the updates that share a transaction.
type batch struct {
	tx      transaction
	totals  totals
	updates int
	changed bool
	err     error // Fails every update. Final once done is closed.
	done    chan struct{}
}

func newCommitter(m medium) *committer {
	return &committer{medium: m, turn: make(chan struct{}, 1)}
}

func (c *committer) Count(t Table) int {
	if t >= tableCount {
		return 0
	}
	return int(c.synced().Entries[t])
}

func (c *committer) Bytes() int64 { return c.synced().Bytes }

func (c *committer) Update(f func(Writer) error) error {
	c.waiting.Add(1)
	c.turn <- struct{}{}
	c.waiting.Add(-1)
	b, err := c.join()
	if err != nil {
		<-c.turn
		return err
	}
	err = c.takeTurn(b, f)
	// Even an update that wrote nothing waits: it may have read the unsynced writes of others.
	<-b.done
	if b.err != nil {
		return b.err
	}
	return err
}

func (c *committer) join() (*batch, error) {
	if c.closed {
		return nil, ErrClosed
	}
	if c.open == nil {
		tx, err := c.begin()
		if err != nil {
			return nil, err
		}
		c.open = &batch{tx: tx, totals: c.synced(), done: make(chan struct{})}
	}
	c.open.updates++
	return c.open, nil
}

// takeTurn runs f and gives up the turn, also if f panics.
func (c *committer) takeTurn(b *batch, f func(Writer) error) error {
	w := &writer{Reader: b.tx, batch: b}
	before, keep := b.totals, false
	defer func() {
		if !keep {
			b.err = c.guard(w.undo)
		}
		b.changed = b.changed || len(w.replaced) > 0
		if b.err != nil || b.updates >= maxBatchUpdates || c.waiting.Load() == 0 {
			c.finish()
		}
		<-c.turn
	}()
	err := c.guard(func() error { return f(w) })
	// Room is judged on the whole update, so that a post can always give way to its tombstone.
	if err == nil && b.totals.Bytes > before.Bytes && !w.usesReserve {
		postings := b.totals.Entries[Postings] > before.Entries[Postings]
		if !b.tx.fits(b.totals.Bytes-c.synced().Bytes, postings) {
			err = ErrFull
		}
	}
	keep = err == nil
	return err
}

func (c *committer) finish() {
	b := c.open
	if b.err == nil && b.changed {
		b.err = b.tx.commit(b.totals)
	} else {
		b.tx.abort()
	}
	c.open = nil
	close(b.done)
}

// alone runs f while no transaction is open.
func (c *committer) alone(f func() error) error {
	c.turn <- struct{}{}
	defer func() { <-c.turn }()
	if c.open != nil {
		c.finish()
	}
	return f()
}

func (c *committer) Close() error {
	return c.alone(func() error {
		if c.closed {
			return nil
		}
		c.closed = true
		return c.close()
	})
}

// writer is one update's part of a batch. It remembers what it replaced, so that it can be undone alone.
type writer struct {
	Reader
	batch       *batch
	replaced    []entry
	iterations  int
	usesReserve bool
}

func (w *writer) UseReserve() { w.usesReserve = true }

type entry struct {
	table      Table
	key, value []byte
}

var errIterating = errors.New("store: write during an iteration")

func (w *writer) Ascend(t Table, from, to []byte, f func(k, v []byte) bool) {
	w.iterations++
	w.Reader.Ascend(t, from, to, f)
	w.iterations--
}

func (w *writer) Descend(t Table, from, to []byte, f func(k, v []byte) bool) {
	w.iterations++
	w.Reader.Descend(t, from, to, f)
	w.iterations--
}

func (w *writer) Put(t Table, k, v []byte) error {
	if v == nil {
		v = []byte{}
	}
	return w.write(t, k, v)
}

func (w *writer) Delete(t Table, k []byte) error { return w.write(t, k, nil) }

func (w *writer) write(t Table, k, v []byte) error {
	if err := checkEntry(t, k, v); err != nil {
		return err
	}
	if w.iterations > 0 {
		return errIterating
	}
	old := w.Get(t, k)
	if (old == nil) == (v == nil) && bytes.Equal(old, v) {
		return nil
	}
	w.replaced = append(w.replaced, entry{t, bytes.Clone(k), old})
	w.batch.tx.set(t, k, v, old != nil)
	w.batch.totals.replace(t, k, old, v)
	return nil
}

func (w *writer) undo() error {
	for i := len(w.replaced) - 1; i >= 0; i-- {
		e := w.replaced[i]
		w.batch.totals.replace(e.table, e.key, w.Get(e.table, e.key), e.value)
		w.batch.tx.set(e.table, e.key, e.value, true)
	}
	w.replaced = nil
	return nil
}
