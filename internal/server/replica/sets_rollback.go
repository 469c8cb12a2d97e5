package replica

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/dht/lease"
	"github.com/murmur-search/murmur/internal/dht/overlay"
	"github.com/murmur-search/murmur/internal/dht/standing"
	"github.com/murmur-search/murmur/internal/disk/metakey"
	"github.com/murmur-search/murmur/internal/disk/store"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// Nothing on a disk shows that it is an old copy. So a replica stamps its disk as time goes on, tells
// its fellows each stamp once it is synced, and is believed after a restart only if it still has what they remember.

const (
	// A stamp rides on a write at most every stampGap, and gets a sync of its own after idleStampGap.
	stampGap, idleStampGap = time.Second, time.Minute
)

// stamps are those of the peer's own disk, and the last that it has heard from each fellow.
type stamps struct {
	// earlier has the last stamp of each earlier run, newest first. It never changes.
	earlier lease.Lineage
	wall    func() time.Time
	// news says that a fellow's disk has gone back or been copied. Unless that is saved, a restart would hold the old stamps against it anew.
	news async.Signal

	mu sync.Mutex
	// synced is the newest stamp on disk, and issued the count of the newest that may be.
	synced   lease.Stamp
	issued   uint32
	issuedAt time.Time
	// begun is as under metakey.Begun. Runs of earlier versions have no date.
	begun map[uint32]int64
	// firstAt is when this run's first stamp was synced.
	firstAt time.Time
	// copiedIn is the run that began on a copy, while some stretch has not caught up since. behind says that one in the window has not.
	copiedIn uint32
	behind   bool
	// forked says that this run began on a copy.
	forked bool
	// caughtUpAt is the Unix time at which behind was last cleared, or 0.
	caughtUpAt int64
	fellows    map[peerid.ID]lease.Heard
	unshown    map[peerid.ID]lease.Heard
	forks      map[peerid.ID]lease.Fork
}

// MarkCopied records that a store is a copy, and so may lack what its peer has acknowledged.
func MarkCopied(w store.Writer) error {
	return cmp.Or(putCopied(w, 0), disownEarlyPast(w), overlay.MarkCopied(w))
}

// UnmarkCopied takes MarkCopied back, on the operator's word that the store lacks nothing.
func UnmarkCopied(w store.Writer) (err error) {
	for _, key := range []string{metakey.ReplicaCopied, metakey.PushedOut, metakey.CopyUntil, metakey.OverlayCopied} {
		err = cmp.Or(err, w.Delete(store.Meta, []byte(key)))
	}
	return err
}

// OnCopy reports whether the peer runs on a copy of its disk, and has yet to catch up.
func (r *Replica) OnCopy() bool {
	r.stamps.mu.Lock()
	defer r.stamps.mu.Unlock()
	return r.stamps.behind
}

func putCopied(w store.Writer, run uint32) error {
	return w.Put(store.Meta, []byte(metakey.ReplicaCopied), binary.BigEndian.AppendUint32(nil, run))
}

// disownEarlyPast is for a copy from when the network had too few members to save anything. Whatever has been saved since
// went to sets that it knows nothing of, so it must not tell newcomers that its history goes back to the founding.
func disownEarlyPast(w store.Writer) error {
	var saved savedTable
	if cbor.Unmarshal(w.Get(store.Meta, []byte(metakey.ReplicaTable)), &saved) != nil {
		return nil // it has no table, or a damaged one that the start refuses
	}
	saved.Founded = false
	for i := range saved.Stretches {
		if s := &saved.Stretches[i]; len(s.Named) < ring.Quorum {
			s.History.Rooted = false
		}
	}
	return putTable(w, saved)
}

type savedStamps struct {
	_       struct{} `cbor:",toarray"`
	Own     lease.Lineage
	Fellows map[peerid.ID]lease.Heard
}

func loadStamps(st store.Store, run uint32, wall func() time.Time) (*stamps, error) {
	saved := savedStamps{Fellows: map[peerid.ID]lease.Heard{}}
	s := &stamps{wall: wall, news: async.NewSignal(), synced: lease.Stamp{Run: run}}
	err := st.View(func(tx store.Reader) error {
		if copied := tx.Get(store.Meta, []byte(metakey.ReplicaCopied)); len(copied) == 4 {
			s.copiedIn = cmp.Or(binary.BigEndian.Uint32(copied), run)
			s.behind, s.forked = true, s.copiedIn == run
		} else if copied := tx.Get(store.Meta, []byte(metakey.PushedOut)); len(copied) == 4 {
			s.copiedIn = binary.BigEndian.Uint32(copied)
		}
		if until := tx.Get(store.Meta, []byte(metakey.CopyUntil)); len(until) == 8 {
			s.caughtUpAt = int64(binary.BigEndian.Uint64(until))
		}
		if err := cmp.Or(getMap(tx, metakey.Forks, &s.forks), getMap(tx, metakey.Unshown, &s.unshown), getMap(tx, metakey.Begun, &s.begun)); err != nil {
			return err
		}
		if encoded := tx.Get(store.Meta, []byte(metakey.Stamps)); encoded != nil && (cbor.Unmarshal(encoded, &saved) != nil || saved.Fellows == nil) {
			return fmt.Errorf("%w: the stamps do not decode", store.ErrDamaged)
		}
		return nil
	})
	s.earlier, s.fellows = saved.Own[:min(len(saved.Own), wire.MaxRuns-1)], saved.Fellows
	maps.DeleteFunc(s.begun, func(run uint32, _ int64) bool { return s.earlier.Lacks(run) })
	for _, stamp := range s.earlier {
		s.issued = max(s.issued, stamp.Count)
	}
	return s, err
}

// getMap reads a map, which is empty if the store lacks it.
func getMap[K comparable, V any](tx store.Reader, key string, into *map[K]V) error {
	*into = map[K]V{}
	if encoded := tx.Get(store.Meta, []byte(key)); encoded != nil && (cbor.Unmarshal(encoded, into) != nil || *into == nil) {
		return fmt.Errorf("%w: %s does not decode", store.ErrDamaged, key)
	}
	return nil
}

// add puts a new stamp into an update, unless the last is younger than gap. confirm must follow its sync.
func (s *stamps) add(w store.Writer, gap time.Duration) (count uint32, err error) {
	s.mu.Lock()
	if time.Since(s.issuedAt) < gap {
		s.mu.Unlock()
		return 0, nil
	}
	s.issued, s.issuedAt = s.issued+1, time.Now()
	stamp := lease.Stamp{Run: s.synced.Run, Count: s.issued}
	encoded, err := cbor.Marshal(savedStamps{Own: append(lease.Lineage{stamp}, s.earlier...), Fellows: s.fellows})
	copiedNow, forks, unshown := s.behind && s.copiedIn == stamp.Run, maps.Clone(s.forks), maps.Clone(s.unshown)
	var begun map[uint32]int64
	if s.synced.Count == 0 {
		s.begun[stamp.Run] = s.wall().Unix()
		begun = maps.Clone(s.begun)
	}
	s.mu.Unlock()
	err = cmp.Or(err, putMap(w, metakey.Forks, forks), putMap(w, metakey.Unshown, unshown), putMap(w, metakey.Begun, begun))
	if err == nil && copiedNow {
		err = putCopied(w, stamp.Run)
	}
	if err != nil {
		return 0, err
	}
	return stamp.Count, w.Put(store.Meta, []byte(metakey.Stamps), encoded)
}

// putMap writes a map, unless it is empty.
func putMap[K comparable, V any](w store.Writer, key string, value map[K]V) error {
	if len(value) == 0 {
		return nil
	}
	encoded, err := cbor.Marshal(value)
	if err != nil {
		return err
	}
	return w.Put(store.Meta, []byte(key), encoded)
}

func (s *stamps) confirm(count uint32) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.synced.Count == 0 {
		s.firstAt = time.Now()
	}
	s.synced.Count = max(s.synced.Count, count)
}

// begin gives the run its first stamp. One that changes nothing needs none, and would only push others out of the lineage.
func (s *stamps) begin(st store.Store) error {
	if s.own(false)[0].Count > 0 {
		return nil
	}
	return s.stampAlone(st, 0)
}

// caughtUp notes that the whole window has caught up. If the other stretches have too, it forgets that the disk was a copy, apart from the date.
func (s *stamps) caughtUp(st store.Store, everywhere bool, wall time.Time) error {
	s.mu.Lock()
	changed := s.behind || everywhere && s.copiedIn != 0
	if s.behind {
		s.behind, s.caughtUpAt = false, wall.Unix()
	}
	if everywhere {
		s.copiedIn = 0
	}
	run, until := s.copiedIn, uint64(s.caughtUpAt)
	s.mu.Unlock()
	if !changed {
		return nil
	}
	return st.Update(func(w store.Writer) error {
		err := cmp.Or(w.Put(store.Meta, []byte(metakey.CopyUntil), binary.BigEndian.AppendUint64(nil, until)), w.Delete(store.Meta, []byte(metakey.ReplicaCopied)))
		if everywhere {
			return cmp.Or(err, w.Delete(store.Meta, []byte(metakey.PushedOut)))
		}
		return cmp.Or(err, w.Put(store.Meta, []byte(metakey.PushedOut), binary.BigEndian.AppendUint32(nil, run)))
	})
}

// noteCatchingUp follows the saving of a table.
func (l *leasing) noteCatchingUp(t *table) {
	if !t.windowProven() {
		return
	}
	_ = l.stamps.caughtUp(l.Store, t.proven(), l.Clock.Now()) // a mark that stays costs only a break at the next start
	if until := l.stamps.copyUntil(l.Clock.Now()); until != 0 {
		l.Overlay.NoteCopy(until)
	}
}

// copyUntil returns the last Unix time at which the disk was a copy that had yet to catch up, or 0.
func (s *stamps) copyUntil(wall time.Time) int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.behind {
		return wall.Unix()
	}
	return s.caughtUpAt
}

// startsSince counts the runs that may have begun since a Unix time, and returns the lineage if there are any.
func (s *stamps) startsSince(since int64) (starts uint8, disk lease.Lineage) {
	own := s.own(false)
	s.mu.Lock()
	defer s.mu.Unlock()
	for i, stamp := range own {
		if stamp.Count == 0 || s.begun[stamp.Run] >= since {
			starts, disk = uint8(i+1), own
		}
	}
	return starts, disk
}

// stampAlone syncs a stamp in an update of its own, unless the last is younger than gap.
func (s *stamps) stampAlone(st store.Store, gap time.Duration) error {
	var count uint32
	err := st.Update(func(w store.Writer) (err error) {
		if gap > 0 { // the stamp only says that time has passed
			w.MarkRoutine()
		}
		count, err = s.add(w, gap)
		return err
	})
	if err == nil {
		s.confirm(count)
	}
	return err
}

// own returns what a poll says of the disk. A peer needs its past believed until it has caught up, and its fellows have heard of this run.
func (s *stamps) own(proven bool) lease.Lineage {
	s.mu.Lock()
	defer s.mu.Unlock()
	if proven && s.synced.Count > 0 && time.Since(s.firstAt) > idleStampGap {
		return lease.Lineage{s.synced}
	}
	return append(lease.Lineage{s.synced}, s.earlier...)
}

// hearCopy notes that a fellow's present run began on a copy.
func (s *stamps) hearCopy(from peerid.ID, disk lease.Lineage) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(disk) > 0 && s.forks[from].Run != disk[0].Run {
		s.forks[from] = lease.Fork{Peer: lease.Tag(from), Run: disk[0].Run}
		s.news.Raise()
	}
}

// hear takes in what a fellow says of its disk, once that has a stamp of the present run.
func (s *stamps) hear(from peerid.ID, disk lease.Lineage) {
	if len(disk) == 0 || disk[0].Count == 0 {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	heard, known := s.fellows[from]
	if known && !disk.Holds(heard.Last) {
		heard.Fell = disk[0].Run
		s.unshown[from] = heard
		s.news.Raise()
		if fork, ok := s.forks[from]; ok && fork.Run == heard.Last.Run && disk.Lacks(fork.Run) {
			fork.Left = heard.Fell
			s.forks[from] = fork
		}
	}
	heard.Peer, heard.Last = lease.Tag(from), disk[0]
	s.fellows[from] = heard
}

func (s *stamps) recall(stands standing.Report) lease.Memory {
	own := s.own(false)
	s.mu.Lock()
	defer s.mu.Unlock()
	return lease.Memory{
		Own: own, CopiedIn: s.copiedIn, WasDoubled: stands.WasDoubled,
		Fellows: toTell(s.fellows), Forks: toTell(s.forks), Unshown: toTell(s.unshown),
	}
}

func toTell[V any](ofFellows map[peerid.ID]V) []V {
	return slices.Collect(maps.Values(ofFellows))[:min(len(ofFellows), wire.MaxFellows)]
}

func (s *stamps) keepOnly(listed func(peerid.ID) bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.DeleteFunc(s.fellows, func(id peerid.ID, _ lease.Heard) bool { return !listed(id) })
	maps.DeleteFunc(s.unshown, func(id peerid.ID, _ lease.Heard) bool { return !listed(id) })
	maps.DeleteFunc(s.forks, func(id peerid.ID, _ lease.Fork) bool { return !listed(id) })
}

// needsMemories reports whether a renewal may have to rest on restarted peers. It needs Replica.mu.
func (r *Replica) needsMemories() bool {
	t, now := r.table.Load(), r.Clock.Elapsed()
	if !slices.ContainsFunc(t.stretches, func(s stretch) bool { return inNeed(&s, now) || s.Partial() }) {
		return false
	}
	restarts := !t.proven()
	for _, p := range r.partners {
		restarts = restarts || slices.ContainsFunc(p.stretches, func(s wire.Stretch) bool { return !s.History.Proven })
	}
	// A stretch that is stuck asks ahead, so that it can renew as soon as its last member returns.
	return slices.ContainsFunc(t.stretches, func(s stretch) bool {
		return inNeed(&s, now) && (restarts || s.longStuck()) || s.Partial() && restarts || s.MayLackSets()
	})
}

// stampRegularly keeps an old copy from passing for the disk of a peer that has had nothing to store.
func (r *Replica) stampRegularly() {
	for async.Sleep(r.ctx, idleStampGap) {
		r.stamps.keepOnly(r.table.Load().lists)
		_ = r.stamps.stampAlone(r.Store, idleStampGap/2) // a disk that takes no stamp takes no writes either
	}
}

// stampOnNews saves what has been heard of fellows' old disks. The pause bounds the syncs that a liar can cause.
func (r *Replica) stampOnNews() {
	for {
		if !async.Await(r.ctx, r.stamps.news) {
			return
		}
		r.Overlay.NoteCopy(r.Clock.Now().Unix()) // a snapshot cannot say so itself
		_ = r.stamps.stampAlone(r.Store, 0)      // the regular stamp tries again
		async.Sleep(r.ctx, stampGap)
	}
}
