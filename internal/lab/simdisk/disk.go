// Package simdisk gives stores a simulated disk in memory, and loads stores in bulk.
package simdisk

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/murmur-search/murmur/internal/disk/store"
)

// Disk is a simulated disk in memory, for running many peers in one process. It holds no channel
// or goroutine, so it may be filled outside a synctest bubble and opened inside one.
type Disk struct {
	syncDelay  atomic.Int64
	writeDelay atomic.Int64
	syncing    atomic.Int64
	full       atomic.Bool

	mu      sync.Mutex
	durable *image // What would survive a power loss.
	mounted *mount // The one store that still works, if any.
}

// NewDisk returns an empty disk that syncs at once.
func NewDisk() *Disk { return &Disk{durable: &image{}} }

// Open returns a store on the disk. An earlier store that is still open fails from now on.
func (d *Disk) Open() store.Store {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.mounted = &mount{disk: d}
	d.mounted.visible.Store(d.durable)
	return opened{store.On(d.mounted), d.mounted}
}

// PowerLoss makes the open store fail with ErrClosed from now on. A write reaches the disk halfway
// through its sync delay, so an update that has not returned may or may not survive, but only whole.
func (d *Disk) PowerLoss() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.mounted = nil
}

// Snapshot returns an independent disk with what would survive a power loss now. It takes constant time.
func (d *Disk) Snapshot() *Disk {
	d.mu.Lock()
	defer d.mu.Unlock()
	return &Disk{durable: d.durable}
}

// SetSyncDelay sets how long a sync takes.
func (d *Disk) SetSyncDelay(delay time.Duration) { d.syncDelay.Store(int64(delay)) }

// SetWriteDelay sets how much longer a sync takes for each value that it writes.
func (d *Disk) SetWriteDelay(delay time.Duration) { d.writeDelay.Store(int64(delay)) }

// Syncing is how long all syncs so far have taken.
func (d *Disk) Syncing() time.Duration { return time.Duration(d.syncing.Load()) }

// SetFull sets whether updates that would grow the store fail with ErrFull.
func (d *Disk) SetFull(full bool) { d.full.Store(full) }

// Share adds the entries of run with from <= key <= to (nil is open) to a table, without copying
// them. The table must have no keys among them, and no update may be in progress.
func (d *Disk) Share(t store.Table, run *Run, from, to []byte) error {
	part := run.between(from, to)
	switch {
	case t >= store.TableCount:
		return store.ErrBadEntry
	case len(part.slots) == 0:
		return nil
	case d.full.Load():
		return store.ErrFull
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	next, err := d.durable.withRun(t, part)
	if err != nil {
		return err
	}
	d.durable = next
	if d.mounted != nil {
		d.mounted.visible.Store(next)
	}
	return nil
}

// opened is a store on a Disk.
type opened struct {
	store.Store
	mount *mount
}

// mount is the medium of a store on a Disk.
type mount struct {
	disk    *Disk
	visible atomic.Pointer[image]
}

// ifPowered runs f under the disk's lock, unless the store has been closed or has lost power.
func (m *mount) ifPowered(f func()) error {
	m.disk.mu.Lock()
	defer m.disk.mu.Unlock()
	if m.disk.mounted != m {
		return store.ErrClosed
	}
	f()
	return nil
}

func (m *mount) View(f func(store.Reader) error) error {
	var state *image
	if err := m.ifPowered(func() { state = m.visible.Load() }); err != nil {
		return err
	}
	return f(state)
}

func (m *mount) share(t store.Table, run *Run) error {
	return m.View(func(store.Reader) error { return m.disk.Share(t, run, nil, nil) })
}

func (m *mount) Synced() store.Totals { return m.visible.Load().totals }

func (m *mount) Commits() uint64 { return m.visible.Load().commits }

func (m *mount) Check() error { return m.ifPowered(func() {}) }

func (m *mount) Guard(f func() error) error { return f() }

func (m *mount) Begin() (store.Transaction, error) {
	tx := &draft{mount: m}
	return tx, m.ifPowered(func() { tx.image = *m.visible.Load() })
}

func (m *mount) Close() error {
	_ = m.ifPowered(func() { m.disk.mounted = nil }) // Nothing is left to close after a power loss.
	return nil
}

// draft is a transaction on a Disk: the next image.
type draft struct {
	written int64 // counts the values that have been set
	image
	mount *mount
	owned [store.TableCount]bool // The tables whose edits it has cloned.
}

func (d *draft) Set(t store.Table, k, v []byte, _ bool) {
	l := &d.tables[t]
	switch {
	case l.edits == nil:
		l.edits = newEdits()
	case !d.owned[t]:
		// Clone writes to its receiver, which snapshots share, so it is given a private header.
		header := *l.edits
		l.edits = header.Clone()
	}
	d.owned[t] = true
	if v != nil {
		d.written++
	}
	l.set(k, v)
}

func (d *draft) Fits(_ int64, need store.Need) bool {
	return !d.mount.disk.full.Load() || need == store.ForUpkeep
}

func (d *draft) Commit(sums store.Totals) error {
	d.totals = sums
	d.commits++
	m, next := d.mount, d.image
	delay := time.Duration(m.disk.syncDelay.Load() + d.written*m.disk.writeDelay.Load())
	m.disk.syncing.Add(int64(delay))
	time.Sleep(delay / 2)
	if err := m.ifPowered(func() { m.disk.durable = &next }); err != nil {
		return err
	}
	time.Sleep(delay - delay/2)
	return m.ifPowered(func() { m.visible.Store(&next) })
}

func (d *draft) Abort() {}
