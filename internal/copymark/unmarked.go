package copymark

import (
	"os"
	"time"

	"github.com/djherbis/times"
)

// Earlier releases left no mark. Their stores are judged once, by the times of the file.

// A copy is written in one go. These allow for a slow disk or link.
const (
	copyLeeway         = time.Minute
	copyBytesPerSecond = 1 << 20
)

// Past is what shows whether a store without a mark is a copy.
type Past struct {
	// Born and Written are when its file was made and last written. Born is zero if the system keeps no such time.
	Born, Written time.Time
	Size          int64
	// Joined is when the store says that its peer last entered the ring, or zero.
	Joined time.Time
}

// Look returns the past of a store's file, which must not have been opened yet. A missing one has none.
func Look(path string) Past {
	info, err := os.Stat(path)
	if err != nil {
		return Past{}
	}
	past := Past{Written: info.ModTime(), Size: info.Size()}
	if file, err := times.Stat(path); err == nil && file.HasBirthTime() {
		past.Born = file.BirthTime()
	}
	return past
}

// showsCopy reports whether the store is older than its file, and no peer has run on it since.
// besideMark says that the folder has a mark, and so has held a later store.
func (p Past) showsCopy(besideMark bool) bool {
	if p.Written.Before(p.Born) {
		return true // the copy has kept the original's time
	}
	if p.Joined.IsZero() {
		return false
	}
	copyTime := copyLeeway + time.Duration(p.Size/copyBytesPerSecond)*time.Second
	return besideMark || p.Born.Unix() > p.Joined.Unix() && p.Written.Sub(p.Born) < copyTime
}
