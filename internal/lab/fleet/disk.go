package fleet

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/murmur-search/murmur/internal/disk/copymark"
	"github.com/murmur-search/murmur/internal/disk/store"
	"github.com/murmur-search/murmur/internal/lab/simdisk"
	"github.com/murmur-search/murmur/internal/node"
)

// SyncDelay is how long a simulated disk takes to sync, as a phone's flash might.
const SyncDelay = 4 * time.Millisecond

// storeFile is the name under which `murmur node` looks for its store in DIR.
const storeFile = "store.db"

// Disk is where a peer keeps its state: a *MemoryDisk, or a folder. The peer
// must be down while its disk is opened, wiped, copied or restored.
type Disk interface {
	Open() (store.Store, error)
	Wipe() error
	// Backup copies the disk. Calling restore puts the copy in its place.
	Backup() (restore func() error, err error)
}

// MemoryDisk is a simulated disk.
type MemoryDisk struct {
	mu   sync.Mutex
	disk *simdisk.Disk
}

func newMemoryDisk() *MemoryDisk {
	d := &MemoryDisk{}
	d.replace(simdisk.NewDisk())
	return d
}

// Device returns the disk that is now in the peer.
func (d *MemoryDisk) Device() *simdisk.Disk {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.disk
}

func (d *MemoryDisk) replace(disk *simdisk.Disk) {
	d.mu.Lock()
	defer d.mu.Unlock()
	disk.SetFull(false)
	disk.SetSyncDelay(SyncDelay)
	d.disk = disk
}

// Open implements Disk.
func (d *MemoryDisk) Open() (store.Store, error) { return d.Device().Open(), nil }

// Wipe implements Disk.
func (d *MemoryDisk) Wipe() error {
	d.replace(simdisk.NewDisk())
	return nil
}

// Backup implements Disk.
func (d *MemoryDisk) Backup() (func() error, error) {
	old := d.Device().Snapshot()
	return func() error { d.replace(old); return nil }, nil
}

// folder is a peer's DIR.
type folder struct{ dir string }

func (f folder) Open() (store.Store, error) {
	if err := os.MkdirAll(f.dir, 0o700); err != nil {
		return nil, err
	}
	st, err := store.Open(filepath.Join(f.dir, storeFile), store.Options{})
	if err != nil {
		return nil, err
	}
	// A store that is written beforehand would count as a backup without a mark.
	if err := copymark.Renew(f.dir, st, node.MarkCopied); err != nil {
		return nil, errors.Join(err, st.Close())
	}
	return st, nil
}

func (f folder) Wipe() error { return os.RemoveAll(f.dir) }

func (f folder) Backup() (func() error, error) {
	old, err := os.MkdirTemp(filepath.Dir(f.dir), filepath.Base(f.dir)+"-old-")
	if err != nil {
		return nil, err
	}
	if err := os.CopyFS(old, os.DirFS(f.dir)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	return func() error { return errors.Join(f.Wipe(), os.Rename(old, f.dir)) }, nil
}
