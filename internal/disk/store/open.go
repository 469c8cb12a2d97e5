package store

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"syscall"
	"time"

	"github.com/gofrs/flock"
	bolt "go.etcd.io/bbolt"
	bolterrors "go.etcd.io/bbolt/errors"

	"github.com/murmur-search/murmur/internal/base/quietio"
)

const (
	// formatVersion 2 lets entries hold parts that a reader of 1 would take for their records.
	// 3 keeps purges that have ended or were cancelled, which a reader of 2 would run.
	// 4 has seals in hand-overs, which a reader of 3 would take for records, and a table of sieves.
	// 5 has records of format 4, which a reader of 4 would refuse.
	// 6 has retractions that name their edits' words, which a reader of 5 would refuse.
	formatVersion = 6
	fileMode      = 0o600
	// growthBytes is what the file takes beyond its need when it grows. More would fail early on a nearly full disk.
	growthBytes = 128 << 10
	// bbolt's own lock lasts as long as its mapping, which can outlive a killed process by a tenth of
	// a second. So a lock file tells a live owner at once, and bbolt's lock is waited for.
	lingeringLockWait = 5 * time.Second
)

// The header bucket holds the format version and the totals. Each table's bucket is named by its number.
const (
	headerBucket = "murmur"
	versionKey   = "version"
	totalsKey    = "totals"
)

// Options are the settings of a store in a file.
type Options struct {
	// MaxBytes limits the pages in use; zero is no limit. New postings are refused a little earlier,
	// so that other people's data cannot keep a peer from saving its own.
	MaxBytes int64
	// Failed, if set, is called once, when the open store fails for good. It must not use the store.
	Failed func(error)
}

// Open opens the store at path, or creates it. It reads the whole file, and writes nothing to one
// that fails with ErrLocked, ErrDamaged or ErrVersion.
func Open(path string, options Options) (Store, error) {
	path, err := filepath.Abs(path) // The files are looked for again, and the program may change its directory.
	if err != nil {
		return nil, err
	}
	f := &file{
		path:     path,
		lock:     flock.New(path+".lock", flock.SetPermissions(fileMode)),
		maxBytes: options.MaxBytes,
		reserve:  reserve{path: path + ".reserve"},
		log:      commitLog{path: path + ".log", sync: syncData},
		last:     lastCommit{path: path + ".last", sync: syncData},
	}
	if err := f.open(path); err != nil {
		return nil, errors.Join(fmt.Errorf("%s: %w", path, classify(err)), f.lock.Close())
	}
	f.onFailure = options.Failed
	return f.scrubbingWhenQuiet(), nil
}

func (f *file) open(path string) error {
	if locked, err := f.lock.TryLock(); !locked {
		return cmp.Or(err, ErrLocked)
	}
	if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
		if err := create(path, f.log.path, f.last.path); err != nil {
			return err
		}
	}
	if err := f.inspect(path); err != nil {
		return err
	}
	// A restore may have widened the modes. Some file systems have none, and the log may not exist.
	_, _ = os.Chmod(path, fileMode), os.Chmod(f.log.path, fileMode)
	if err := f.attachWithRoom(path); err != nil {
		return err
	}
	opened, err := f.raw.Stat()
	f.opened = opened
	// A killed process may have left its last commit written but not synced.
	if err := errors.Join(err, f.db.Sync(), f.log.resume()); err != nil {
		return errors.Join(err, f.log.Close(), f.db.Close())
	}
	f.db.AllocSize = growthBytes
	if runtime.GOOS == "windows" && f.maxBytes > 0 {
		f.limitInMapSteps(opened.Size())
	}
	f.pageSize = int64(f.db.Info().PageSize)
	f.scrubber.due = true // The last run may have crashed before it could scrub.
	f.reserve.restore()
	f.noteCommit()
	return nil
}

func (f *file) attachWithRoom(path string) error {
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	for _, mapBytes := range mapSizes(info.Size()) {
		if err = f.attach(path, false, mapBytes); !errors.Is(err, syscall.ENOMEM) {
			break
		}
	}
	return err
}

func (f *file) attach(path string, readOnly bool, mapBytes int) (err error) {
	f.db, err = bolt.Open(path, fileMode, &bolt.Options{
		Timeout:         lingeringLockWait,
		ReadOnly:        readOnly,
		InitialMmapSize: mapBytes,
		OpenFile: func(name string, flag int, mode os.FileMode) (*os.File, error) {
			var err error
			if f.raw, err = os.OpenFile(name, flag&^os.O_CREATE, mode); err == nil {
				quietio.KeepAccessTime(f.raw)
			}
			return f.raw, err
		},
	})
	return err
}

// create builds an empty store beside path and then moves it there. So a crash leaves no half-made
// store, and an empty file at path is always a truncated one.
func create(path, logPath, lastPath string) error {
	temp := path + ".new"
	if err := errors.Join(removeAny(temp), removeAny(logPath), removeAny(lastPath)); err != nil {
		return err
	}
	db, err := bolt.Open(temp, fileMode, nil)
	if err != nil {
		return err
	}
	if err := errors.Join(db.Update(format), db.Close()); err != nil {
		return err
	}
	if err := os.Rename(temp, path); err != nil {
		return err
	}
	return SyncDir(filepath.Dir(path))
}

func removeAny(path string) error {
	if err := os.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// SyncDir makes the names in a folder outlast a loss of power.
func SyncDir(path string) error {
	if runtime.GOOS == "windows" {
		return nil // It cannot sync a directory.
	}
	dir, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

func format(tx *bolt.Tx) error {
	for t := range TableCount {
		if _, err := tx.CreateBucket([]byte{byte(t)}); err != nil {
			return err
		}
	}
	if _, err := tx.CreateBucket([]byte(headerBucket)); err != nil {
		return err
	}
	return writeHeader(tx, Totals{})
}

func writeHeader(tx *bolt.Tx, sums Totals) error {
	encoded, err := binary.Append(nil, binary.BigEndian, sums)
	if err != nil {
		return err
	}
	header := tx.Bucket([]byte(headerBucket))
	return errors.Join(header.Put([]byte(versionKey), binary.BigEndian.AppendUint32(nil, formatVersion)), header.Put([]byte(totalsKey), encoded))
}

func readHeader(tx *bolt.Tx) (sums Totals, err error) {
	header := tx.Bucket([]byte(headerBucket))
	if header == nil {
		return sums, damaged("no header")
	}
	var version uint32
	if _, err := binary.Decode(header.Get([]byte(versionKey)), binary.BigEndian, &version); err != nil || version == 0 {
		return sums, damaged("no format version")
	}
	if version > formatVersion {
		return sums, fmt.Errorf("%w: its format is %d and this program reads %d", ErrVersion, version, formatVersion)
	}
	encoded := header.Get([]byte(totalsKey))
	if at := 8 * int(Sieves); predatesSieves(tx) {
		encoded = slices.Concat(encoded[:at], make([]byte, 8), encoded[at:])
	}
	if _, err := binary.Decode(encoded, binary.BigEndian, &sums); err != nil {
		return sums, damaged("no totals")
	}
	return sums, nil
}

// inspect checks the whole file, opened read-only.
func (f *file) inspect(path string) error {
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	if info.Size() < minFileBytes {
		return damaged("truncated to %d bytes", info.Size())
	}
	if err := f.Guard(func() error { return f.attach(path, true, 0) }); err != nil {
		var system syscall.Errno
		if errors.Is(err, bolterrors.ErrTimeout) || errors.As(err, &system) {
			return err
		}
		_ = f.raw.Close() // Still open if bbolt panicked.
		return damaged("%v", err)
	}
	err = f.Guard(func() error {
		return f.db.View(func(tx *bolt.Tx) error {
			if err := f.pages(tx).check(); err != nil {
				return err
			}
			return f.checkEntries(tx)
		})
	})
	return errors.Join(err, f.db.Close())
}

// checkEntries reads every entry, which verifies its checksum, and makes sure that none is missing.
func (f *file) checkEntries(tx *bolt.Tx) error {
	want, err := readHeader(tx)
	if err != nil {
		return err
	}
	f.outdated = outdated(tx)
	var got Totals
	r := &fileReader{tx: tx}
	for t := range TableCount {
		r.ascend(t, nil, nil, func(k, v []byte) bool {
			got.Replace(t, k, nil, v)
			return true
		})
	}
	if got != want {
		return damaged("it holds %v entries instead of %v", got.Entries, want.Entries)
	}
	if err := f.replayLog(tx, want); err != nil {
		return err
	}
	return f.last.check(tx.ID(), f.log.lengthAfter(tx.ID()), hasTornMeta(f.raw, int64(f.db.Info().PageSize)))
}

// replayLog finds the synced state: bbolt's, and whatever the log adds to it.
func (f *file) replayLog(tx *bolt.Tx, sums Totals) error {
	state := &syncedState{txID: tx.ID(), totals: sums}
	f.state.Store(state)
	r := mergedReader{fileReader{tx: tx}, &state.pending}
	return f.log.replay(tx.ID(), func(t Table, k, v []byte) {
		state.totals.Replace(t, k, r.Get(t, k), v)
		state.add(t, k, v)
	})
}
