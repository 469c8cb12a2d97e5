package store

import (
	"bytes"
	"errors"
	"sync/atomic"
	"time"
)

// maxBatchUpdates keeps a steady stream of updates from putting off the first one's sync for ever.
const maxBatchUpdates = 256

// A disk is backlogged while backlogUpdates wait, and a commit takes backlogTime longer than one of lightValues does.
// Slow commits alone do not show that, since fewer writes may not make them quicker.
const backlogUpdates, lightValues, backlogTime = 8, 8, 250 * time.Millisecond

// Medium is what differs between a file and a simulated disk.
type Medium interface {
	View(func(Reader) error) error
	// Synced is the size of the state that View sees.
	Synced() Totals
	Commits() uint64
	Check() error
	// Begin is called only when no other transaction is open.
	Begin() (Transaction, error)
	// Guard runs f, and turns any damage that f runs into into an error.
	Guard(f func() error) error
	Close() error
}

// Transaction is a medium's pending writes. It ends with Commit or Abort, on any goroutine.
type Transaction interface {
	Reader
	// Set stores a copy of k and v. A nil v deletes, and replaces says that the key was there.
	Set(t Table, k, v []byte, replaces bool)
	// Fits reports whether the transaction may add this many bytes.
	Fits(growth int64, need Need) bool
	Commit(Totals) error
	Abort()
}

// committer adds group commit to a medium. Updates that queued up during one sync run in the next
// transaction, each on its caller's goroutine, and the last in line commits for all. Nobody waits
// for company, so a lone update is not delayed.
type committer struct {
	Medium
	turn     chan struct{} // A lock on the fields below. Not a mutex, as its holder may sleep.
	waiting  atomic.Int32  // Updates that are certain to take the turn.
	shortage shortage
	// heldSince is when the turn was taken, or nil. Its holder may wait for the disk long before it commits.
	heldSince atomic.Pointer[time.Time]
	// commitTime is how long the last commit took, and lightTime the last that changed few values.
	commitTime, lightTime atomic.Int64
	changes               atomic.Uint64
	open                  *batch
	closed                bool
}

// batch is the updates that share a transaction.
type batch struct {
	tx     Transaction
	totals Totals
	// syncedBytes is the size of the state that it began from.
	syncedBytes int64
	updates     int
	changed     int   // How many values.
	matters     bool  // An update that is not routine has changed one.
	err         error // Fails every update. Final once done is closed.
	done        chan struct{}
}

func (b *batch) fits(need Need) bool { return b.tx.Fits(b.totals.Bytes-b.syncedBytes, need) }

// On returns the store that m holds.
func On(m Medium) Store { return newCommitter(m) }

func newCommitter(m Medium) *committer { return &committer{Medium: m, turn: make(chan struct{}, 1)} }

func (c *committer) Count(t Table) int {
	if t >= TableCount {
		return 0
	}
	return int(c.Synced().Entries[t])
}

func (c *committer) Bytes() int64 { return c.Synced().Bytes }

func (c *committer) Update(f func(Writer) error) error {
	c.waiting.Add(1)
	c.lock()
	c.waiting.Add(-1)
	b, err := c.join()
	if err != nil {
		c.unlock()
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

func (c *committer) lock() {
	c.turn <- struct{}{}
	c.heldSince.Store(new(time.Now()))
}

func (c *committer) unlock() {
	c.heldSince.Store(nil)
	<-c.turn
}

func (c *committer) begin() (Transaction, error) {
	if c.closed {
		return nil, ErrClosed
	}
	return c.Begin()
}

func (c *committer) join() (*batch, error) {
	if c.open == nil {
		tx, err := c.begin()
		if err != nil {
			return nil, err
		}
		c.open = &batch{tx: tx, totals: c.Synced(), syncedBytes: c.Bytes(), done: make(chan struct{})}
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
			b.err = c.Guard(w.undo)
		}
		b.changed += len(w.replaced)
		b.matters = b.matters || len(w.replaced) > 0 && !w.isRoutine
		if b.err != nil || b.updates >= maxBatchUpdates || c.waiting.Load() == 0 {
			c.finish()
		}
		c.unlock()
	}()
	err := c.Guard(func() error { return f(w) })
	// Room is judged on the whole update, so that a post can always give way to its tombstone.
	if err == nil && b.totals.Bytes > before.Bytes && !w.usesReserve {
		need := ForOwn
		if b.totals.Entries[Postings] > before.Entries[Postings] || b.totals.Entries[Sieves] > before.Entries[Sieves] {
			need = ForPostings
		} else if w.isBegun {
			need = ForBegun
		}
		if fits := b.fits(need) || w.isUpkeep && b.fits(ForUpkeep); !fits {
			c.shortage.note(need, b.totals.Bytes-before.Bytes)
			err = ErrFull
		}
	}
	keep = err == nil
	return err
}

func (c *committer) finish() {
	b := c.open
	if b.err == nil && b.changed > 0 {
		if b.err = c.commit(b); errors.Is(b.err, ErrFull) {
			c.shortage.note(ForOwn, 1) // The reserve has been given up, and nothing fits until it is back.
		}
	} else {
		b.tx.Abort()
	}
	c.open = nil
	close(b.done)
}

func (c *committer) commit(b *batch) error {
	began := time.Now()
	err := b.tx.Commit(b.totals)
	took := int64(time.Since(began))
	if c.commitTime.Store(took); b.changed <= lightValues {
		c.lightTime.Store(took)
	}
	if err == nil && b.matters {
		c.changes.Add(1)
	}
	return err
}

func (c *committer) Changes() uint64 { return c.changes.Load() }

func (c *committer) CommitTime() time.Duration { return time.Duration(c.commitTime.Load()) }

func (c *committer) Backlogged() bool {
	since := c.heldSince.Load()
	if since == nil || c.waiting.Load() < backlogUpdates || c.Stalled() {
		return false
	}
	return max(c.CommitTime(), time.Since(*since))-time.Duration(c.lightTime.Load()) > backlogTime
}

func (c *committer) Stalled() bool {
	since := c.heldSince.Load()
	return since != nil && time.Since(*since) > StallTime
}

// alone runs f while no transaction is open.
func (c *committer) alone(f func() error) error {
	c.lock()
	defer c.unlock()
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
		return c.Medium.Close()
	})
}

// writer is one update's part of a batch. It remembers what it replaced, so that it can be undone alone.
type writer struct {
	Reader
	batch       *batch
	replaced    []entry
	iterations  int
	isUpkeep    bool
	isBegun     bool
	isRoutine   bool
	usesReserve bool
}

func (w *writer) UseReserve() { w.usesReserve = true }

func (w *writer) MarkUpkeep() { w.isUpkeep = true }

func (w *writer) MarkBegun() { w.isBegun = true }

func (w *writer) MarkRoutine() { w.isRoutine = true }

func (w *writer) IfRoom(f func(Writer) error) error {
	part, before := &writer{Reader: w.Reader, batch: w.batch, iterations: w.iterations}, w.batch.totals.Bytes
	defer func() { w.replaced = append(w.replaced, part.replaced...) }()
	if err := f(part); err != nil || w.batch.totals.Bytes <= before || w.batch.fits(ForExtras) {
		return err
	}
	return part.undo()
}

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
	if err := CheckEntry(t, k, v); err != nil {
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
	w.batch.tx.Set(t, k, v, old != nil)
	w.batch.totals.Replace(t, k, old, v)
	return nil
}

func (w *writer) undo() error {
	for i := len(w.replaced) - 1; i >= 0; i-- {
		e := w.replaced[i]
		w.batch.totals.Replace(e.table, e.key, w.Get(e.table, e.key), e.value)
		w.batch.tx.Set(e.table, e.key, e.value, true)
	}
	w.replaced = nil
	return nil
}
