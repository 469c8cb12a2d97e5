package store

import (
	"bytes"
	"os"
	"testing"
)

// A power cut leaves the note of the last commit as it was last synced.
func TestDamageToACommitJustBeforeAPowerCutIsNoticed(t *testing.T) {
	path := tempPath(t)
	s := openFile(t, path, Options{})
	must(t, put(s, "first", ""))
	syncedNote := readFile(t, path+".last")
	s.(*committer).Medium.(*file).last.sync = func(*os.File) error {
		syncedNote = readFile(t, path+".last")
		return nil
	}
	must(t, put(s, "last", "word"))
	left := crash(t, path)
	must(t, os.WriteFile(left+".last", syncedNote, fileMode))
	flipByte(t, left+".log", bytes.Index(readFile(t, left+".log"), []byte("word")))
	_, err := Open(left, Options{})
	wantError(t, err, ErrDamaged)
}
