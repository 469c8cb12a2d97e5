package copymark_test

import (
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/murmur-search/murmur/internal/disk/copymark"
	"github.com/murmur-search/murmur/internal/disk/store"
)

// backUp returns a function that writes a folder's files, as they are now, over those that it has by then.
func backUp(t *testing.T, dir string) (restore func()) {
	paths, err := filepath.Glob(filepath.Join(dir, "*"))
	check(t, err)
	files := map[string][]byte{}
	for _, path := range paths {
		files[path], err = os.ReadFile(path)
		check(t, err)
	}
	return func() {
		for path, content := range files {
			check(t, os.WriteFile(path, content, 0o600))
		}
	}
}

func TestABackupOfTheLastRunIsNoticedInItsOwnFolder(t *testing.T) {
	dir := t.TempDir()
	start(t, dir)
	st, err := store.Open(filepath.Join(dir, "store.db"), store.Options{})
	check(t, err)
	st = copymark.Keep(dir, st)
	restore := backUp(t, dir)
	check(t, st.Update(putPost))
	check(t, st.Close())
	time.Sleep(50 * time.Millisecond) // files' times are coarse
	if restore(); !start(t, dir) {
		t.Error("it passes for the original")
	}
}

func TestARunningPeersMarkIsRenewedOnlyAfterChanges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir := t.TempDir()
		start(t, dir)
		st, err := store.Open(filepath.Join(dir, "store.db"), store.Options{})
		check(t, err)
		st = copymark.Keep(dir, st)
		markLater := func() string {
			time.Sleep(2*copymark.RenewEvery + time.Second)
			marks, _ := filepath.Glob(filepath.Join(dir, "mark-*"))
			if len(marks) != 1 {
				t.Fatalf("the marks are %v", marks)
			}
			return marks[0]
		}
		first := markLater()
		check(t, st.Update(putPost))
		if second, third := markLater(), markLater(); second == first || third != second {
			t.Errorf("the marks were %s, %s and %s", first, second, third)
		}
		if check(t, st.Close()); start(t, dir) {
			t.Error("a restart is taken for a copy")
		}
	})
}

func putPost(w store.Writer) error { return w.Put(store.Outbox, []byte("a"), []byte("post")) }
