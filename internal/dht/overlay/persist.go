package overlay

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/base/codec"
	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/dht/jury"
	"github.com/murmur-search/murmur/internal/dht/standing"
	"github.com/murmur-search/murmur/internal/disk/metakey"
	"github.com/murmur-search/murmur/internal/disk/store"
	"github.com/murmur-search/murmur/internal/net/reach"
	"github.com/murmur-search/murmur/internal/net/transport"
)

// The state is kept under three keys of store.Meta. The first is written soon after every change
// nearby, the tables now and then, and the baseline with those or when it has changed enough.
const (
	saveDelay  = 200 * time.Millisecond // gathers a burst of changes
	saveEvery  = 2 * time.Second
	tablesTime = 10 * time.Minute
)

// unsaved says what the disk lacks.
type unsaved struct {
	own    bool
	tables bool
	arc    bool // the table's arc: without it the rest is no use
	bans   bool
}

// savedOwn is this peer's own state and its near view.
type savedOwn struct {
	_       struct{} `cbor:",toarray"`
	Self    peerid.Peer
	Record  Record
	Member  bool
	Founder bool
	Verdict reach.Verdict
	// Fresh and Split, like savedTables.Frozen, are read only from a store that has no baseline.
	Fresh, Split bool
	Size         uint32
	NearArc      ring.Arc
	Near         []Fact
}

// savedTables is the rest. R is Record, or its encoding when many tables share records.
type savedTables[R any] struct {
	_         struct{} `cbor:",toarray"`
	Center    ring.Position
	Reach     [2]uint64
	Records   []R
	Contacts  []savedContact
	Frozen    []peerid.Peer
	FrozenFor time.Duration
}

type savedContact struct {
	_       struct{} `cbor:",toarray"`
	Peer    peerid.Peer
	RTT     time.Duration
	Amongst float32
	Token   transport.Token
}

type snapshot struct {
	own      savedOwn
	tables   savedTables[Record]
	baseline *standing.Saved
	copied   bool
	unproven []ring.Position // nil if all are
	bans     map[ring.Position]jury.Past
}

// readSnapshot returns nil if the store holds no state.
func readSnapshot(st store.Store) (s *snapshot, err error) {
	err = st.View(func(r store.Reader) error {
		own := r.Get(store.Meta, []byte(metakey.OverlayOwn))
		if own == nil {
			return nil
		}
		s = &snapshot{copied: r.Get(store.Meta, []byte(metakey.OverlayCopied)) != nil}
		if tables := r.Get(store.Meta, []byte(metakey.OverlayTables)); tables != nil {
			if err := cbor.Unmarshal(tables, &s.tables); err != nil {
				return err
			}
		}
		if unproven := r.Get(store.Meta, []byte(metakey.OverlayUnproven)); unproven != nil {
			if err := cbor.Unmarshal(unproven, &s.unproven); err != nil {
				return err
			}
		}
		if bans := r.Get(store.Meta, []byte(metakey.OverlayBans)); bans != nil {
			if err := cbor.Unmarshal(bans, &s.bans); err != nil {
				return err
			}
		}
		if baseline := r.Get(store.Meta, []byte(metakey.OverlayBaseline)); baseline != nil {
			if err := cbor.Unmarshal(baseline, &s.baseline); err != nil {
				return err
			}
		}
		return cbor.Unmarshal(own, &s.own)
	})
	if err != nil {
		return nil, fmt.Errorf("overlay: reading the saved tables: %w", err)
	}
	return s, nil
}

func put(w store.Writer, key string, value any) error {
	encoded, err := codec.Marshal(value)
	if err != nil {
		return err
	}
	return w.Put(store.Meta, []byte(key), encoded)
}

// restore takes over a saved state. Our own disk is trusted, so no signature is checked.
func (o *Overlay) restore(s *snapshot) {
	now := o.clock.Elapsed()
	o.own.record, o.own.founder = s.own.Record, s.own.Founder
	o.bans.restore(s.bans)
	o.others.report(o.id, s.own.Size, now)
	seen := map[peerid.ID]bool{} // earlier releases also saved the places that a member had left
	for _, c := range s.tables.Contacts[:min(len(s.tables.Contacts), maxContacts)] {
		if seen[c.Peer.ID] {
			continue
		}
		seen[c.Peer.ID] = true
		restored := &contact{Member: o.place(c.Peer), rtt: c.RTT, amongst: c.Amongst, token: c.Token}
		o.contacts.list = append(o.contacts.list, restored)
	}
	if s.own.Self.ID != o.id {
		return
	}
	if !o.cfg.ClientOnly {
		o.setJudge(reach.Resume(s.own.Verdict, s.own.Self.Addr, int(s.own.Size), now, o.rng.Float64()))
	}
	switch {
	case o.reach.verdict.stores():
		o.restoreMembership(s)
		if o.alone() && len(o.contacts.list) == 0 {
			o.standAlone(o.guessAddress())
		}
	case s.own.Verdict.Stores() || s.hasBaseline():
		o.shelf = s
	}
}

func (o *Overlay) restoreMembership(s *snapshot) {
	o.self = o.place(s.own.Self)
	o.own.member, o.own.stale = s.own.Member, s.own.Record.Peer != s.own.Self
	o.restoreTable(s, o.clock.Elapsed())
	saved := o.savedBaseline(s)
	saved.Doubled = saved.Doubled || s.copied
	o.startStanding(standing.Restore(o.self, saved, o.cfg.Rules.Position, o.now()))
	o.restoreDepartures()
}

func (o *Overlay) restoreTable(s *snapshot, now time.Duration) {
	t := newTable(o.self.Pos)
	o.table = t
	restored := func(r Record) *entry {
		return &entry{Record: r, pos: o.cfg.Rules.Position(r.Peer), greeted: o.own.record.Incarnation}
	}
	if reach := s.tables.Reach; s.tables.Center == t.center && min(reach[0], reach[1]) > 0 && max(reach[0], reach[1]) <= halfRing {
		t.reach, t.loaded = reach, true
		for _, r := range s.tables.Records {
			if e := restored(r); !s.own.NearArc.Contains(e.pos) {
				t.put(e)
			}
		}
	}
	for _, f := range s.own.Near {
		e := restored(f.Record)
		if f.Evicted {
			e.votes, e.hearsay, e.since = f.Votes, len(f.Votes) == 0, now-vouchMemory
			t.bury(e)
		} else {
			t.put(e)
		}
	}
	o.restoreProofs(s)
}

func (o *Overlay) saveSoon() {
	o.unsaved.own = true
	o.wakeSaver.Raise()
}

func (o *Overlay) keepSaved() {
	// The tables are saved often at first, while they are still filling.
	due := o.clock.Elapsed() + saveEvery
	for saves := 1; o.wakeSaver.Wait(o.ctx, due-o.clock.Elapsed()) && async.Sleep(o.ctx, saveDelay); {
		all := o.clock.Elapsed() >= due
		if all {
			due = o.clock.Elapsed() + backoff(saveEvery, tablesTime, 2*saves)
			saves++
		}
		if err := o.save(all); err != nil {
			o.log.Warn("cannot save the routing tables", "err", err)
		}
		// Others count on this peer's votes through a loss of power, so a changed baseline ends the rest.
		o.hurrySaver.Wait(o.ctx, saveEvery)
	}
}

// save writes what is urgent, or all that has changed.
func (o *Overlay) save(all bool) error {
	o.mu.Lock()
	was, state := o.unsaved, o.baseline()
	small := len(o.table.live) <= smallTable && len(o.contacts.list) <= smallTable
	withTables := was.arc || (all || small) && (was.tables || o.storing() && o.level() != standing.Whole)
	withBaseline := withTables || state.Unsaved()
	if !was.own && !withBaseline {
		o.mu.Unlock()
		return nil
	}
	var s snapshot
	synced := func() {}
	if o.shelf != nil {
		s = o.shelfToSave()
	} else {
		if s.own = o.ownToSave(); withTables {
			s.tables, s.unproven = o.tablesToSave(), o.table.unproven()
		}
		if withBaseline {
			s.baseline = new(standing.Saved)
			*s.baseline, synced = state.Save(o.now())
		}
	}
	var bans map[ring.Position]jury.Past
	if was.bans {
		bans = o.bans.pasts()
	}
	o.unsaved = unsaved{tables: was.tables && !withTables}
	o.mu.Unlock()

	err := o.cfg.Store.Update(func(w store.Writer) error {
		if was.bans {
			if err := put(w, metakey.OverlayBans, bans); err != nil {
				return err
			}
		}
		if err := put(w, metakey.OverlayOwn, s.own); err != nil || !withBaseline {
			return err
		}
		if !s.copied {
			if err := w.Delete(store.Meta, []byte(metakey.OverlayCopied)); err != nil {
				return err
			}
		}
		if err := put(w, metakey.OverlayBaseline, s.baseline); err != nil || !withTables {
			return err
		}
		return errors.Join(put(w, metakey.OverlayTables, s.tables), put(w, metakey.OverlayUnproven, s.unproven))
	})
	o.mu.Lock()
	defer o.mu.Unlock()
	if err != nil {
		o.unsaved = unsaved{own: true, tables: true, arc: true, bans: was.bans || o.unsaved.bans}
	} else {
		synced()
	}
	return err
}

func (o *Overlay) ownToSave() savedOwn {
	s := savedOwn{
		Self: o.self.Peer, Record: o.own.record, Member: o.own.member, Founder: o.own.founder,
		Verdict: o.reach.Verdict(),
		Size:    uint32(min(o.size(), maxSize)), NearArc: o.table.nearArc(nearRanks),
	}
	for e := range o.table.within(s.NearArc) {
		s.Near = append(s.Near, Fact{Record: e.Record})
	}
	for _, e := range o.table.gone {
		if e.left != nil && s.NearArc.Contains(e.pos) && len(s.Near) < maxFacts {
			s.Near = append(s.Near, e.fact(true))
		}
	}
	return s
}

func (o *Overlay) tablesToSave() savedTables[Record] {
	s := savedTables[Record]{Center: o.table.center, Reach: o.table.reach, Contacts: o.contactsToSave()}
	s.Records = slices.Grow(s.Records, len(o.table.live))
	for _, e := range o.table.live {
		s.Records = append(s.Records, e.Record)
	}
	return s
}

func (o *Overlay) contactsToSave() (saved []savedContact) {
	for _, c := range o.contacts.list {
		saved = append(saved, savedContact{Peer: c.Peer, RTT: c.rtt, Amongst: c.amongst, Token: c.token})
	}
	return saved
}
