package store

import (
	"crypto/rand"
	"errors"
	"io"
	"os"
	"time"
)

const (
	// reserveBytes lets a commit rewrite about a hundred pages.
	reserveBytes = 512 << 10
	// spareBytes must be left beside the reserve, for the few small files that a peer writes as it starts.
	spareBytes = 32 << 10
	// reserveRetry is how often a store on a full disk checks for room.
	reserveRetry = time.Second
)

// reserve is a file that is given up when the disk fills, because even a delete writes new pages
// before it frees old ones. The store does not grow again until the reserve is back.
type reserve struct {
	path  string
	held  bool
	retry time.Time
}

func (r *reserve) release() {
	_ = os.Remove(r.path) // If it cannot go, deletes have only the file's own free pages.
	r.held, r.retry = false, time.Now().Add(reserveRetry)
}

// restore reports whether the disk has room for the reserve, and takes it if so.
func (r *reserve) restore() bool {
	if r.held || time.Now().Before(r.retry) {
		return r.held
	}
	if errors.Is(classify(r.write()), ErrFull) || errors.Is(classify(r.probe(spareBytes)), ErrFull) {
		r.release()
		return false
	}
	// Any other failure, such as a read-only directory, says nothing about room.
	r.held = true
	return true
}

// leavesHalf reports whether the disk can take some bytes, and still have half of a released reserve
// for the peer's own deletes.
func (r *reserve) leavesHalf(bytes int64) bool {
	return !errors.Is(classify(r.probe(reserveBytes/2+max(bytes, 0))), ErrFull)
}

func (r *reserve) write() error {
	if info, err := os.Stat(r.path); err == nil && info.Size() == reserveBytes {
		return nil
	}
	return writeRandom(r.path, reserveBytes)
}

func (r *reserve) probe(size int64) error {
	defer os.Remove(r.path + ".new")
	return writeRandom(r.path+".new", size)
}

func writeRandom(path string, size int64) error {
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, fileMode)
	if err != nil {
		return err
	}
	_, err = io.CopyN(f, rand.Reader, size) // Zeros would take no room on a disk that compresses.
	return errors.Join(err, f.Close())
}
