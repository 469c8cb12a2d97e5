package store

import (
	"errors"
	"io/fs"
	"os"
	"testing"
)

func TestAStoreThatOpensOnAFullDiskGivesUpItsReserve(t *testing.T) {
	path := tempPath(t)
	s := openFile(t, path, Options{})
	must(t, errors.Join(put(s, "a", "1"), s.Close()))
	must(t, os.Symlink("/dev/full", path+".reserve.new")) // The next new file finds no room.
	s = openFile(t, path, Options{})
	_, err := os.Stat(path + ".reserve")
	wantError(t, err, fs.ErrNotExist)
	wantContents(t, s, model{"a": "1"})
	must(t, remove(s, "a"))
}
