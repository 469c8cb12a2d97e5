package replica

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/dht/lease"
	"github.com/murmur-search/murmur/internal/dht/standing"
	"github.com/murmur-search/murmur/internal/disk/metakey"
	"github.com/murmur-search/murmur/internal/disk/store"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// stopsWaiting reports whether a stretch's day is over, or its loss accepted.
// The operator's word frees no write that the set could not save anyway.
func (l *leasing) stopsWaiting(s *stretch, stands standing.Report) bool {
	return s.Overdue(l.Clock.Now()) || l.isAccepted(s) && l.maySave(s, s.Lo, stands)
}

// isAccepted reports whether the operator has accepted a loss since a stretch began to wait.
func (l *leasing) isAccepted(s *stretch) bool {
	at := l.acceptedAt.Load()
	return at != 0 && s.WaitsSince() <= at
}

func (l *leasing) giveUp(s *stretch, call lease.Roll) {
	as, before := lease.Lost, s.Loss.Until
	if l.isAccepted(s) {
		as = lease.Accepted
	}
	if s.State = s.GiveUp(call, l.Clock.Now(), as); s.Loss.Until != before {
		l.Log.Warn("going on without members that may hold a range's posts", "from", s.Lo, "to", s.Hi,
			"until", time.Unix(s.Loss.Until, 0).UTC())
	}
}

// acceptLosses applies the operator's latest word, once, to the losses that the table has.
func (l *leasing) acceptLosses(t *table) {
	at := l.acceptedAt.Load()
	isNew := at != 0 && at != l.appliedAt
	if l.appliedAt = at; isNew {
		for i := range t.stretches {
			if loss := &t.stretches[i].Loss; loss.Stands() {
				loss.State = lease.Accepted
			}
		}
	}
}

// AcceptLosses takes the operator's word that answers need not be partial for what has been lost so far.
// It is kept on disk, since a range stops waiting only once it can save, and has made a last roll call.
func (r *Replica) AcceptLosses() error {
	at := r.Clock.Now().Unix()
	r.acceptedAt.Store(at)
	r.wake.Raise()
	return r.Store.Update(func(w store.Writer) error {
		return w.Put(store.Meta, []byte(metakey.LossAccepted), binary.BigEndian.AppendUint64(nil, uint64(at)))
	})
}

// voidAcceptance follows any sign that others may have saved without this peer since the word. A wait's date does not
// show that, since a later break does not lengthen its day.
func (l *leasing) voidAcceptance() {
	if l.acceptedAt.Swap(0) != 0 || l.voidOnDisk {
		err := l.Store.Update(func(w store.Writer) error { return w.Delete(store.Meta, []byte(metakey.LossAccepted)) })
		l.voidOnDisk = err != nil
	}
}

// loadAcceptance returns the Unix time of the operator's last word, or 0. One that a fast clock has dated would
// accept losses that are yet to come.
func loadAcceptance(st store.Store, now time.Time) (at int64, err error) {
	err = st.View(func(tx store.Reader) error {
		if saved := tx.Get(store.Meta, []byte(metakey.LossAccepted)); len(saved) == 8 {
			at = int64(binary.BigEndian.Uint64(saved))
		}
		return nil
	})
	if at > now.Unix() {
		return 0, err
	}
	return at, err
}

// seeks returns the date of the stretch's loss, unless it has a doubt to call the roll for.
func (s *stretch) seeks() int64 {
	if s.Partial() {
		return 0
	}
	return s.Loss.Until
}

// seekLost copies from the members that a stretch's loss misses, once they are back in the table.
func (l *leasing) seekLost(s *stretch, stands standing.Report) {
	present := append([]lease.Present{l.ownAnswer(s, standing.Roll{}, stands)}, s.roll.present...)
	l.heedReturners(s, present)
	s.Loss = s.Loss.Find(present)
	s.roll.ask = nil
	for _, m := range l.view.Members {
		isIt := func(p lease.Present) bool { return p.From == m.ID }
		if m.ID != l.self && s.Loss.Misses(m.ID) && !slices.ContainsFunc(s.roll.present, isIt) {
			s.roll.ask = append(s.roll.ask, *m)
		}
	}
}

// heedReturners takes their debts from their first reports. One that is pushed out soon forgets them.
func (l *leasing) heedReturners(s *stretch, present []lease.Present) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for id, p := range l.partners {
		for i := range p.stretches {
			if reported := &p.stretches[i]; s.Loss.Misses(id) && (spans{s.span}).overlaps(reported.Span) {
				s.Loss = s.Loss.Heed(&reported.History, present)
			}
		}
	}
}

// gapIn returns the gap that a shard's pages name.
func (role Role) gapIn(s shard.Shard) wire.Gap {
	gap := role.Copy.Gap()
	if gap.Kind != wire.NoGap {
		gap.Until = max(gap.Until, role.grownTo)
	}
	return gapOfShard(gap, s)
}

// gapOfShard leaves out a loss from before all of a shard's posts.
func gapOfShard(gap wire.Gap, s shard.Shard) wire.Gap {
	if gap.Kind != wire.GapUnreachable && s.IsLane() && s.Range.Start > posting.OrderAt(time.Unix(gap.Until+1, 0)) {
		return wire.Gap{}
	}
	return gap
}

// lostUntil returns the date of the latest loss that nobody has accepted, where the peer is a replica.
func (t *table) lostUntil() (until int64) {
	for i := range t.stretches {
		if s := &t.stretches[i]; s.rank < ring.Replicas && s.Loss.State == lease.Lost {
			until = max(until, s.Loss.Until)
		}
	}
	return until
}
