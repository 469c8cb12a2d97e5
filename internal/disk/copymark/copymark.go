// Package copymark tells a peer's folder from a copy of it. Nothing in a store can, since a copy has all of that.
// So each start makes an empty file, and notes in the store how the system identifies it. No copy can set that.
package copymark

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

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
		// A backup may hold a hard link to it, which is the very file.
		_ = os.Truncate(filepath.Join(dir, other), 1) // a full disk must not keep it from going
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
	mark, noted, _ := strings.Cut(mark, "\n")
	name, rest, _ := strings.Cut(mark, " ")
	look := describe
	if !strings.Contains(rest, " ") {
		look = describeByBirth
	}
	found, err := look(dir, name)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission) {
		return false, nil
	}
	return found == mark && !signsOf(dir, name).contradict(noted), err
}

// create makes a mark that outlasts a loss of power, and describes it.
func create(dir, name string) (string, error) {
	f, err := os.OpenFile(filepath.Join(dir, name), os.O_CREATE|os.O_EXCL|os.O_WRONLY, 0o600)
	if err != nil {
		return "", err
	}
	_ = f.Chmod(0o644) // for the peer's user, if root has marked its folder; some file systems have no modes
	signs := prime(f)
	if err := errors.Join(f.Sync(), f.Close(), store.SyncDir(dir)); err != nil {
		return "", err
	}
	mark, err := describe(dir, name)
	return mark + signs.String(), err
}

func describe(dir, name string) (string, error) {
	file, err := os.Open(filepath.Join(dir, name))
	if err != nil {
		return "", err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return "", err
	}
	identity, err := identify(file)
	return fmt.Sprint(name, " ", info.Size(), " ", identity), err
}
