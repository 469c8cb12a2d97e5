package copymark

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/murmur-search/murmur/internal/disk/metakey"
	"github.com/murmur-search/murmur/internal/disk/store"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
)

func check(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

func setMeta(st store.Store, key, value string) error {
	return st.Update(func(w store.Writer) error { return w.Put(store.Meta, []byte(key), []byte(value)) })
}

// marked returns a peer's folder, and a function that tells whether a start takes it for a copy.
func marked(t *testing.T) (dir string, st store.Store, isCopy func() bool) {
	dir = t.TempDir()
	st, err := store.Open(filepath.Join(dir, "store.db"), store.Options{})
	check(t, err)
	t.Cleanup(func() { st.Close() })
	check(t, setMeta(st, string(metakey.Self), "a key"), Put(dir, st))
	return dir, st, func() (copied bool) {
		check(t, Renew(dir, st, func(store.Writer) error { copied = true; return nil }))
		return copied
	}
}

func TestASnapshotOnAnotherDriveIsACopy(t *testing.T) {
	defer func(was string) { blockDevices = was }(blockDevices)
	blockDevices = t.TempDir()
	var stat unix.Stat_t
	drive := t.TempDir()
	partition := filepath.Join(drive, "partition")
	check(t, unix.Stat(drive, &stat), os.Mkdir(partition, 0o700))
	check(t, os.Symlink(partition, fmt.Sprintf("%s/%d:%d", blockDevices, unix.Major(stat.Dev), unix.Minor(stat.Dev))))
	check(t, os.WriteFile(filepath.Join(drive, "serial"), []byte("first"), 0o600))
	_, _, isCopy := marked(t)
	if isCopy() {
		t.Error("a restart is taken for a copy")
	}
	if check(t, os.WriteFile(filepath.Join(drive, "serial"), []byte("second"), 0o600)); !isCopy() {
		t.Error("the snapshot passes for the original")
	}
}

func TestAnEarlierReleasesMarkHoldsForItsOwnFile(t *testing.T) {
	dir, st, isCopy := marked(t)
	for _, off := range []int64{0, 1} {
		marks, _ := filepath.Glob(filepath.Join(dir, "mark-*"))
		born, err := bornAt(marks[0])
		check(t, err, setMeta(st, string(metakey.FolderMark), fmt.Sprint(filepath.Base(marks[0]), " ", born+off)))
		if copied := isCopy(); copied != (off != 0) {
			t.Errorf("born %d ns apart: a copy %v", off, copied)
		}
	}
}

// The filter is this thread's alone, and ends with it. If it traps, the whole test program dies.
func TestAFolderIsMarkedWhereStatxIsBarred(t *testing.T) {
	_, _, isCopy := marked(t)
	runtime.LockOSThread()
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS},
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, Jf: 1, K: unix.SYS_STATX},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_TRAP},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ALLOW},
	}
	program := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	check(t, unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0))
	_, _, errno := unix.Syscall(unix.SYS_PRCTL, unix.PR_SET_SECCOMP, unix.SECCOMP_MODE_FILTER,
		uintptr(unsafe.Pointer(&program)))
	if errno != 0 {
		t.Skip("no seccomp:", errno)
	}
	if isCopy() {
		t.Error("a restart is taken for a copy")
	}
}

func TestKnownBugWithoutGenerationsChownMakesACopy(t *testing.T) {
	mark := filepath.Join(t.TempDir(), "mark")
	made := func(err error) int64 {
		var stat unix.Stat_t
		check(t, err, unix.Stat(mark, &stat))
		return generation(-1, &stat) // the call fails, as on such a file system
	}
	before := made(os.WriteFile(mark, nil, 0o600))
	knownbug.Always(t, func() error {
		for range 50 { // some file systems count in seconds
			time.Sleep(50 * time.Millisecond)
			if made(os.Chown(mark, os.Getuid(), os.Getgid())) != before {
				return errors.New("the mark passes for a new one after a change of owner")
			}
		}
		return nil
	})
}

// A backup by cp -al moves the time of change too.
func TestKnownBugWithoutGenerationsAHardLinkMakesACopy(t *testing.T) {
	mark := filepath.Join(t.TempDir(), "mark")
	made := func(err error) int64 {
		var stat unix.Stat_t
		check(t, err, unix.Stat(mark, &stat))
		return generation(-1, &stat)
	}
	before := made(os.WriteFile(mark, nil, 0o600))
	knownbug.Always(t, func() error {
		for range 50 {
			time.Sleep(50 * time.Millisecond)
			if made(errors.Join(os.Link(mark, mark+".backup"), os.Remove(mark+".backup"))) != before {
				return errors.New("the mark passes for a new one after a backup has linked to it")
			}
		}
		return nil
	})
}
