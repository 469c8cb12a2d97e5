//go:build linux || darwin

package store

import (
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/murmur-search/murmur/internal/lab/knownbug"
	"github.com/murmur-search/murmur/internal/lab/long"
)

func TestFileIsPrivate(t *testing.T) {
	path := tempPath(t)
	openFile(t, path, Options{})
	info, err := os.Stat(path)
	must(t, err)
	if info.Mode() != 0o600 {
		t.Fatalf("mode %v", info.Mode())
	}
}

// ranApart runs a test in a process of its own, and is false in that one. A limit on files would also stop the log that `go test` keeps.
func ranApart(t *testing.T) bool {
	const variable = "MURMUR_TEST_LIMITED"
	if os.Getenv(variable) != "" {
		return false
	}
	limited := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.run=^"+t.Name()+"$")
	limited.Env = append(os.Environ(), variable+"=1")
	out, err := limited.CombinedOutput()
	t.Logf("%s", out)
	must(t, err)
	return true
}

// The limit stands for another program, which takes the room that the reserve has left.
func TestKnownBugADiskThatIsKeptFullStopsDeletes(t *testing.T) {
	if ranApart(t) {
		return
	}
	path := tempPath(t)
	s := openFile(t, path, Options{})
	file, err := os.Stat(path)
	must(t, err)
	must(t, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &syscall.Rlimit{Cur: uint64(file.Size()), Max: uint64(file.Size())}))
	knownbug.Always(t, func() error {
		return UpdateFromReserve(s, func(w Writer) error { return w.Put(Meta, []byte("deletes"), make([]byte, reserveBytes/4)) })
	})
}

func TestFileThatCannotGrow(t *testing.T) {
	long.Test(t)
	if ranApart(t) {
		return
	}
	var before syscall.Rlimit
	must(t, syscall.Getrlimit(syscall.RLIMIT_FSIZE, &before))
	lift := func() { must(t, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &before)) }
	defer lift()
	must(t, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &syscall.Rlimit{Cur: 256 << 10, Max: before.Max}))
	path := tempPath(t)
	s := openFile(t, path, Options{})
	wantError(t, put(s, "k", "v"), ErrFull) // Not even the reserve fits.
	must(t, s.Close())

	must(t, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &syscall.Rlimit{Cur: reserveBytes, Max: before.Max}))
	wantSurvivesFullDisk(t, path, lift)
}

// TestFullFileSystem needs a directory on a file system of 2 to 4 MiB, such as a tmpfs.
func TestFullFileSystem(t *testing.T) {
	dir := os.Getenv("MURMUR_TEST_SMALL_FS")
	if dir == "" {
		t.Skip("MURMUR_TEST_SMALL_FS is not set")
	}
	other := filepath.Join(dir, "other")
	must(t, os.WriteFile(other, make([]byte, 1<<20), fileMode))
	wantSurvivesFullDisk(t, filepath.Join(dir, "store"), func() { must(t, os.Remove(other)) })
}

func wantSurvivesFullDisk(t *testing.T, path string, makeRoom func()) {
	synctest.Test(t, func(t *testing.T) {
		s := openFile(t, path, Options{})
		want := fill(t, s)
		wantError(t, put(s, "more", "1"), ErrFull)
		wantShrinks(t, s, want)
		must(t, s.Close())
		s = openFile(t, path, Options{})
		wantContents(t, s, want)
		makeRoom()
		time.Sleep(reserveRetry)
		must(t, Load(s, Postings, numberedModel(8000, 9000).Entries))
	})
}
