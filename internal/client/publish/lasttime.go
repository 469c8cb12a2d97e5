package publish

import (
	"encoding/binary"
	"time"

	"github.com/murmur-search/murmur/internal/dht/clock"
	"github.com/murmur-search/murmur/internal/disk/metakey"
	"github.com/murmur-search/murmur/internal/disk/store"
)

// The last confirmed time is kept, so that a write which is taken offline after a restart is never dated before it.
var lastTimeKey = []byte(metakey.LastTime)

// NoteTime keeps the network's time, if that is known, as part of an update.
func NoteTime(w store.Writer, c *clock.Clock) error {
	if !c.Confirmed() {
		return nil
	}
	return w.Put(store.Meta, lastTimeKey, binary.BigEndian.AppendUint64(nil, uint64(c.Now().UnixMicro())))
}

// ResumeTime gives a new clock the time that was last kept.
func ResumeTime(s store.Store, c *clock.Clock) error {
	kept, err := store.Get(s, store.Meta, lastTimeKey)
	if len(kept) == 8 {
		c.Resume(time.UnixMicro(int64(binary.BigEndian.Uint64(kept))))
	}
	return err
}
