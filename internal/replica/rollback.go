package replica

import (
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/murmur-search/murmur/internal/lease"
	"github.com/murmur-search/murmur/internal/quorum"
	"github.com/murmur-search/murmur/internal/store"
	"github.com/murmur-search/murmur/internal/transport"
	"github.com/murmur-search/murmur/internal/wire"
)

// Nothing on a disk shows that it is an old copy. So a replica stamps its disk as time goes on, tells
// its fellows each stamp once it is synced, and must show them after a restart that it still has it.

const (
	// A stamp rides on a write at most every stampGap, and gets a sync of its own after idleStampGap.
	stampGap, idleStampGap = time.Second, time.Minute
	// runsKept bounds the earlier runs whose last stamps a disk keeps.
	runsKept = 8

	stampsKey = "replica/stamps"
)

// stamps are those of the peer's own disk, and the last that it has heard from each fellow.
type stamps struct {
	// earlier has the last stamp of each earlier run, newest first. It never changes.
	earlier []wire.Stamp

	mu sync.Mutex
	// synced is the newest stamp on disk, and issued the count of the newest that may be.
	synced   wire.Stamp
	issued   uint32
	issuedAt time.Time
	fellows  map[transport.ID]fellow
}

// fellow is what is remembered of another peer's disk.
type fellow struct {
	_ struct{} `cbor:",toarray"`
	// Trusted is its last run that began with everything that it had told us of, or has caught up since.
	Trusted uint32
	Stamp   wire.Stamp
}

type savedStamps struct {
	_       struct{} `cbor:",toarray"`
	Own     []wire.Stamp
	Fellows map[transport.ID]fellow
}

func loadStamps(st store.Store, run uint32) (*stamps, error) {
	saved := savedStamps{Fellows: map[transport.ID]fellow{}}
	err := st.View(func(tx store.Reader) error {
		if encoded := tx.Get(store.Meta, []byte(stampsKey)); encoded != nil && (cbor.Unmarshal(encoded, &saved) != nil || saved.Fellows == nil) {
			return fmt.Errorf("%w: the stamps do not decode", store.ErrDamaged)
		}
		return nil
	})
	return &stamps{earlier: saved.Own[:min(len(saved.Own), runsKept)], synced: wire.Stamp{Run: run}, fellows: saved.Fellows}, err
}

// add puts a new stamp into an update, unless the last is younger than gap. confirm must follow its sync.
func (s *stamps) add(w store.Writer, gap time.Duration) (count uint32, err error) {
	s.mu.Lock()
	if time.Since(s.issuedAt) < gap {
		s.mu.Unlock()
		return 0, nil
	}
	s.issued, s.issuedAt = s.issued+1, time.Now()
	stamp := wire.Stamp{Run: s.synced.Run, Count: s.issued}
	encoded, err := cbor.Marshal(savedStamps{Own: append([]wire.Stamp{stamp}, s.earlier...), Fellows: s.fellows})
	s.mu.Unlock()
	if err != nil {
		return 0, err
	}
	return stamp.Count, w.Put(store.Meta, []byte(stampsKey), encoded)
}

func (s *stamps) confirm(count uint32) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.synced.Count = max(s.synced.Count, count)
}

// stampAlone syncs a stamp in an update of its own, unless the last is younger than gap.
func (s *stamps) stampAlone(st store.Store, gap time.Duration) error {
	var count uint32
	err := st.Update(func(w store.Writer) (err error) {
		count, err = s.add(w, gap)
		return err
	})
	if err == nil {
		s.confirm(count)
	}
	return err
}

// own returns what a poll says of the disk. Only a peer that has yet to catch up needs its past believed.
func (s *stamps) own(proven bool) wire.Disk {
	s.mu.Lock()
	defer s.mu.Unlock()
	if proven {
		return wire.Disk{Stamp: s.synced, Proven: true}
	}
	return wire.Disk{Stamp: s.synced, Earlier: s.earlier}
}

// hear takes in what a fellow says of its disk, unless that disk has gone back.
func (s *stamps) hear(from transport.ID, disk wire.Disk) {
	s.mu.Lock()
	defer s.mu.Unlock()
	f := s.fellows[from]
	reaches := func(last wire.Stamp) bool { return last.Run == f.Stamp.Run && last.Count >= f.Stamp.Count }
	if !disk.Proven && disk.Stamp.Run != f.Trusted && f.Stamp.Count > 0 && !slices.ContainsFunc(disk.Earlier, reaches) {
		return
	}
	if f.Trusted = disk.Stamp.Run; disk.Stamp.Count > 0 || disk.Proven {
		f.Stamp = disk.Stamp
	}
	s.fellows[from] = f
}

// recall returns the peer's own run and those that it trusts, in an order that does not change.
func (s *stamps) recall() lease.Runs {
	s.mu.Lock()
	defer s.mu.Unlock()
	runs := lease.Runs{Own: s.synced.Run}
	for id, f := range s.fellows {
		runs.Trusted = append(runs.Trusted, lease.RunOf(id, f.Trusted))
	}
	slices.Sort(runs.Trusted)
	return runs
}

func (s *stamps) keepOnly(listed func(transport.ID) bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.DeleteFunc(s.fellows, func(id transport.ID, _ fellow) bool { return !listed(id) })
}

// stampWhileIdle keeps an old copy from passing for the disk of a peer that has had nothing to store.
func (r *Replica) stampWhileIdle() {
	for quorum.Sleep(r.ctx, idleStampGap) {
		r.stamps.keepOnly(r.table.Load().lists)
		_ = r.stamps.stampAlone(r.Store, idleStampGap/2) // a disk that takes no stamp takes no writes either
	}
}
