package copymark

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/murmur-search/murmur/internal/disk/metakey"
	"github.com/murmur-search/murmur/internal/disk/store"
)

func markIn(t *testing.T, dir string) string {
	marks, err := filepath.Glob(filepath.Join(dir, "mark-*"))
	check(t, err)
	return marks[0]
}

func noted(st store.Store) string {
	return store.Peek(st, func(tx store.Reader) string { return string(tx.Get(store.Meta, []byte(metakey.FolderMark))) })
}

// After a crash the mark that a backup has is still there.
func TestABackupThatIsWrittenOverItsOwnMarkIsACopy(t *testing.T) {
	dir, st, isCopy := marked(t)
	if !strings.Contains(noted(st), "\n"+hasBlock) {
		t.Skip("this file system keeps no block past a file's end")
	}
	if check(t, os.Chown(markIn(t, dir), os.Getuid(), os.Getgid()), os.Chmod(markIn(t, dir), 0o600)); isCopy() {
		t.Error("a change of owner makes a copy")
	}
	if check(t, os.WriteFile(markIn(t, dir), nil, 0o600)); !isCopy() {
		t.Error("it passes for the original")
	}
}

func TestAStoreThatHasTakenAnothersPlaceIsACopy(t *testing.T) {
	dir, old, _ := marked(t)
	check(t, old.Close())
	path := filepath.Join(dir, storeFile)
	content, err := os.ReadFile(path)
	check(t, err, os.WriteFile(path+".new", content, 0o600), os.Rename(path+".new", path))
	st, err := store.Open(path, store.Options{})
	check(t, err)
	defer st.Close()
	if original, err := isOriginal(dir, st); original || err != nil {
		t.Errorf("the original %v, with the error %v", original, err)
	}
}

func TestAMachineOfAnotherGenerationHasACopy(t *testing.T) {
	defer func(was string) { machineGeneration = was }(machineGeneration)
	machineGeneration = filepath.Join(t.TempDir(), "raw")
	_, _, isCopy := marked(t)
	for i, step := range []struct {
		generation string // empty where it cannot be read
		copied     bool
	}{{"a", false}, {"a", false}, {"b", true}, {"b", false}, {"", false}, {"c", false}} {
		check(t, os.WriteFile(machineGeneration, bytes.Repeat([]byte(step.generation), 4096), 0o600))
		if isCopy() != step.copied {
			t.Errorf("start %d: a copy %v", i, !step.copied)
		}
	}
}

func TestAMarkWithNoSignsHoldsForItsOwnFile(t *testing.T) {
	_, st, isCopy := marked(t)
	mark, _, _ := strings.Cut(noted(st), "\n")
	if check(t, setMeta(st, metakey.FolderMark, mark)); isCopy() {
		t.Error("an upgrade makes a copy")
	}
}
