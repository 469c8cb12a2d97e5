package murmur

import (
	"cmp"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/disk/copymark"
	"github.com/murmur-search/murmur/internal/disk/store"
	"github.com/murmur-search/murmur/internal/node"
	"github.com/murmur-search/murmur/internal/server/replica"
)

const storeFile = "store.db"

// openFolder opens the peer's store, and notes there if the folder is a copy.
func (cfg Config) openFolder() (store.Store, error) {
	if err := os.MkdirAll(cfg.Dir, 0o700); err != nil {
		return nil, err
	}
	log := cmp.Or(cfg.Log, slog.New(slog.DiscardHandler))
	st, err := store.Open(filepath.Join(cfg.Dir, storeFile), store.Options{
		MaxBytes: cfg.MaxDiskBytes,
		Failed: func(err error) {
			log.Error("the store has failed, and saves nothing more until the peer is restarted", "err", err)
		},
	})
	if err != nil {
		return nil, err
	}
	err = copymark.Renew(cfg.Dir, st, func(w store.Writer) error {
		log.Warn("the folder has been copied or restored, or is of an early release, so it counts as a backup; " +
			"if it was only moved or upgraded, stop the peer and run `murmur mark-latest`")
		return node.MarkCopied(w)
	})
	if errors.Is(err, copymark.ErrUnnoted) {
		return nil, errors.Join(err, st.Close())
	}
	if err != nil { // a full disk must not stop the start
		log.Warn("cannot mark the folder, so a restored copy of it may go unnoticed", "err", err)
	}
	return copymark.Keep(cfg.Dir, st), nil
}

// MarkLatest gives the operator's word that a stopped peer's folder has all that the peer ever saved, and that
// no other copy of it will run. Use it after moving a folder, or upgrading one of the first two releases.
// Without it such a folder counts as a backup, and several at once make answers partial.
//
// Never use it on a backup, nor at every start: answers could then lack saved posts and not say so.
// It fails with ErrLocked while the peer runs.
func MarkLatest(dir string) error {
	path := filepath.Join(dir, storeFile)
	if _, err := os.Stat(path); dir == "" || errors.Is(err, fs.ErrNotExist) {
		return api.Errorf(ErrInvalid, "%q is not a peer's folder: it has no %s", dir, storeFile)
	}
	st, err := store.Open(path, store.Options{})
	if err != nil {
		return err
	}
	if err = store.UpdateFromReserve(st, replica.UnmarkCopied); err == nil {
		err = copymark.Put(dir, st)
	}
	if _, missing := os.Stat(filepath.Join(dir, gatewayFolder, storeFile)); missing == nil && err == nil {
		err = MarkLatest(filepath.Join(dir, gatewayFolder))
	}
	return errors.Join(err, st.Close())
}
