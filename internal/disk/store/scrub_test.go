package store

import (
	"bytes"
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

func TestDeletedTextLeavesAStoreThatWritesNothingMore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := tempPath(t)
		s := openFile(t, path, Options{})
		must(t, errors.Join(put(s, "first", ""), put(s, "a", "regrettable"), remove(s, "a")))
		must(t, s.View(func(Reader) error { // which puts off the first try
			time.Sleep(scrubInterval + time.Second)
			return nil
		}))
		time.Sleep(scrubInterval)
		if bytes.Contains(append(readFile(t, path), readFile(t, path+".log")...), []byte("regrettable")) {
			t.Error("the text is still there")
		}
		commits := s.Commits()
		if time.Sleep(time.Hour); s.Commits() != commits {
			t.Error("the store goes on committing")
		}
	})
}
