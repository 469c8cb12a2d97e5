package store

import (
	"bytes"
	"errors"
	"os"
	"testing"

	"github.com/murmur-search/murmur/internal/knownbug"
)

// The note of the last commit is not synced, so a power cut can leave the one before.
func TestKnownBugDamageToACommitJustBeforeAPowerCutGoesUnnoticed(t *testing.T) {
	path := tempPath(t)
	s := openFile(t, path, Options{})
	must(t, put(s, "first", ""))
	earlierNote := readFile(t, path+".last")
	must(t, put(s, "last", "word"))
	left := crash(t, path)
	must(t, os.WriteFile(left+".last", earlierNote, fileMode))
	flipByte(t, left+".log", bytes.Index(readFile(t, left+".log"), []byte("word")))
	knownbug.Always(t, func() error {
		reopened, err := Open(left, Options{})
		if errors.Is(err, ErrDamaged) {
			return nil
		}
		must(t, err)
		wantContents(t, reopened, model{"first": ""})
		must(t, reopened.Close())
		return errors.New("the store opens without a commit that it had confirmed")
	})
}
