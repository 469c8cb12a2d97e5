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

	"github.com/djherbis/times"

	"github.com/murmur-search/murmur/internal/store"
)

const (
	prefix = "mark-"
	// markKey has the last mark's name, a space, and when it was made.
	markKey = "folder/mark"
)

// Renew replaces a folder's mark. If the store was last open beside another, copied is part of the same update.
// The old mark goes last, so a crash at any point leaves the folder passing for itself.
func Renew(dir string, st store.Store, copied func(store.Writer) error) error {
	name := prefix + rand.Text()
	mark, err := create(dir, name)
	if err != nil {
		return errors.Join(err, os.RemoveAll(filepath.Join(dir, name)))
	}
	err = st.Update(func(w store.Writer) error {
		if last := string(w.Get(store.Meta, []byte(markKey))); last != "" {
			lastName, _, _ := strings.Cut(last, " ")
			found, err := describe(dir, lastName)
			if err != nil && !errors.Is(err, fs.ErrNotExist) {
				return err
			}
			if found != last {
				if err := copied(w); err != nil {
					return err
				}
			}
		}
		return w.Put(store.Meta, []byte(markKey), []byte(mark))
	})
	if err != nil {
		return err
	}
	entries, err := os.ReadDir(dir)
	for _, entry := range entries {
		if other := entry.Name(); other != name && len(other) == len(name) && strings.HasPrefix(other, prefix) {
			err = errors.Join(err, os.Remove(filepath.Join(dir, other)))
		}
	}
	return err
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

// describe prefers the time of birth, which a change of owner or mode leaves alone.
func describe(dir, name string) (string, error) {
	file, err := times.Stat(filepath.Join(dir, name))
	if err != nil {
		return "", err
	}
	made := file.ModTime()
	if file.HasBirthTime() {
		made = file.BirthTime()
	} else if file.HasChangeTime() {
		made = file.ChangeTime()
	}
	return fmt.Sprint(name, " ", made.UnixNano()), nil
}
