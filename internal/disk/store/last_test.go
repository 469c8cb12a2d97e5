package store

import (
	"bytes"
	"os"
	"strings"
	"testing"
)

// crash copies the files of an open store, all of them, to a new path.
func crash(t *testing.T, path string) string {
	left := tempPath(t)
	for _, suffix := range []string{"", ".log", ".last"} {
		if data, err := os.ReadFile(path + suffix); err == nil {
			must(t, os.WriteFile(left+suffix, data, fileMode))
		}
	}
	return left
}

func flipByte(t *testing.T, path string, at int) {
	data := readFile(t, path)
	data[at] ^= 1
	must(t, os.WriteFile(path, data, fileMode))
}

func TestAStoreThatHasLostItsLastCommitIsRefused(t *testing.T) {
	small := func(s Store) error { return put(s, "last", "word") }
	large := func(s Store) error { return Load(s, Postings, numberedModel(10, 10+2*maxLoggedEdits).Entries) }
	for name, c := range map[string]struct {
		commit func(Store) error
		spoil  func(path string, txID int)
	}{
		"a removed log": {small, func(path string, _ int) { must(t, os.Remove(path+".log")) }},
		"a damaged last record": {small, func(path string, _ int) {
			flipByte(t, path+".log", bytes.Index(readFile(t, path+".log"), []byte("word")))
		}},
		"a damaged meta page": {large, func(path string, txID int) {
			must(t, removeAny(path+".log"))
			flipByte(t, path, txID%metaPages*os.Getpagesize()+metaFreelistAt)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			path := tempPath(t)
			s := openFile(t, path, Options{})
			must(t, put(s, "first", ""))
			must(t, c.commit(s))
			want, err := contents(s)
			must(t, err)
			wantContents(t, openFile(t, crash(t, path), Options{}), want)

			left := crash(t, path)
			c.spoil(left, s.(*committer).Medium.(*file).state.Load().txID)
			_, err = Open(left, Options{})
			if wantError(t, err, ErrDamaged); !strings.Contains(err.Error(), left+".last") {
				t.Errorf("the error does not say how to go on: %v", err)
			}
			must(t, os.Remove(left+".last"))
			wantContents(t, openFile(t, left, Options{}), model{"first": ""})
		})
	}
}

func TestABackupOpensInTheFolderOfAStoreThatCrashed(t *testing.T) {
	path := tempPath(t)
	s := openFile(t, path, Options{})
	must(t, put(s, "a", "1"))
	must(t, s.Close())
	backup := readFile(t, path)
	s = openFile(t, path, Options{})
	for _, key := range []string{"b", "c", "d"} {
		must(t, put(s, key, "2"))
		left := crash(t, path)
		must(t, os.WriteFile(left, backup, fileMode))
		must(t, removeAny(left+".log"))
		wantContents(t, openFile(t, left, Options{}), model{"a": "1"})
	}
}
