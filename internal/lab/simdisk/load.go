package simdisk

import (
	"bytes"
	"errors"
	"fmt"
	"iter"

	"github.com/murmur-search/murmur/internal/disk/store"
)

// loadBatchBytes bounds the memory that one transaction of a bulk load takes.
const loadBatchBytes = 4 << 20

// Load puts entries, whose keys must rise, into a table. It copies them, so the iterator may reuse
// its buffers. It is not atomic, and no update may be in progress.
// To fill many simulated disks with the same entries, see Disk.Share.
func Load(s store.Store, t store.Table, entries iter.Seq2[[]byte, []byte]) error {
	if o, simulated := s.(opened); simulated {
		run, err := NewRun(entries)
		if err != nil {
			return err
		}
		if err = o.mount.share(t, run); !errors.Is(err, ErrOccupied) {
			return err
		}
		entries = run.all()
	}
	next, stop := iter.Pull2(entries)
	defer stop()
	var last []byte
	for more := true; more; {
		err := s.Update(func(w store.Writer) error {
			for size := 0; size < loadBatchBytes; {
				var k, v []byte
				if k, v, more = next(); !more {
					break
				}
				if err := errors.Join(checkOrder(last, k), w.Put(t, k, v)); err != nil {
					return err
				}
				last = append(last[:0], k...)
				size += len(k) + len(v)
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func checkOrder(last, key []byte) error {
	if bytes.Compare(last, key) >= 0 {
		return fmt.Errorf("%w: key %x does not come after %x", store.ErrBadEntry, key, last)
	}
	return nil
}
