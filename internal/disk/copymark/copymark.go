// Package copymark tells a peer's folder from a copy of it. Nothing in a store can, since a copy has all of that.
// So each start makes an empty file, and notes in the store when the system says that it was made. No copy keeps that.
package copymark

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/djherbis/times"

	"github.com/murmur-search/murmur/internal/disk/metakey"
	"github.com/murmur-search/murmur/internal/disk/store"
)

const prefix = "mark-"

// ErrUnnoted means that a folder may be a copy, and that its store could not take note of that. It must not be used.
var ErrUnnoted = errors.New("the folder may have been copied or restored, and its store cannot record that")

// Renew replaces a folder's mark at a start. If the folder is a copy, it first updates the store with copied.
func Renew(dir string, st store.Store, copied func(store.Writer) error) error {
	original, err := isOriginal(dir, st)
	if err == nil && !original {
		err = store.UpdateFromReserve(st, copied)
	}
	if err != nil {
		return fmt.Errorf("%w: %w", ErrUnnoted, err)
	}
	return Put(dir, st)
}

// Put makes a folder pass for the original. The old mark goes last, so a crash leaves a marked folder marked.
func Put(dir string, st store.Store) error {
	name := prefix + rand.Text()
	older, err := marksIn(dir, name)
	if err != nil {
		return err
	}
	mark, err := create(dir, name)
	if err != nil {
		return errors.Join(err, os.RemoveAll(filepath.Join(dir, name)))
	}
	err = store.UpdateFromReserve(st, func(w store.Writer) error {
		return w.Put(store.Meta, []byte(metakey.FolderMark), []byte(mark))
	})
	if errors.Is(err, store.ErrFull) { // after any other failure the store may yet name it
		return errors.Join(err, os.Remove(filepath.Join(dir, name)))
	} else if err != nil {
		return err
	}
	for _, other := range older {
		err = errors.Join(err, os.Remove(filepath.Join(dir, other)))
	}
	return err
}

// marksIn lists the marks in a folder, whose names are as long as one that is given.
func marksIn(dir, like string) (names []string, err error) {
	entries, err := os.ReadDir(dir)
	for _, entry := range entries {
		if name := entry.Name(); len(name) == len(like) && strings.HasPrefix(name, prefix) {
			names = append(names, name)
		}
	}
	return names, err
}

// isOriginal reports whether a store is new, or the folder has the very mark that the store names.
// A peer's store that names none is from before marks, and nothing tells it from a backup of that time.
func isOriginal(dir string, st store.Store) (bool, error) {
	var mark string
	var isNew bool
	err := st.View(func(tx store.Reader) error {
		mark = string(tx.Get(store.Meta, []byte(metakey.FolderMark)))
		isNew = tx.Get(store.Meta, []byte(metakey.Self)) == nil
		return nil
	})
	if err != nil || isNew || mark == "" {
		return isNew, err
	}
	name, _, _ := strings.Cut(mark, " ")
	found, err := describe(dir, name)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return found == mark, err
}

// create makes a mark that outlasts a loss of power, and describes it.
func create(dir, name string) (string, error) {
	f, err := os.OpenFile(filepath.Join(dir, name), os.O_CREATE|os.O_EXCL|os.O_WRONLY, 0o600)
	if err != nil {
		return "", err
	}
	if err := errors.Join(f.Sync(), f.Close(), store.SyncDir(dir)); err != nil {
		return "", err
	}
	return describe(dir, name)
}

func describe(dir, name string) (string, error) {
	file, err := times.Stat(filepath.Join(dir, name))
	if err != nil {
		return "", err
	}
	return fmt.Sprint(name, " ", madeAt(file).UnixNano()), nil
}

// madeAt prefers the time of birth, which a change of owner or mode leaves alone.
func madeAt(file times.Timespec) time.Time {
	switch {
	case file.HasBirthTime():
		return file.BirthTime()
	case file.HasChangeTime():
		return file.ChangeTime()
	default:
		return file.ModTime()
	}
}
