package publish

import (
	"encoding/binary"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/client/recheck"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/disk/metakey"
	"github.com/murmur-search/murmur/internal/disk/store"
	"github.com/murmur-search/murmur/internal/proto/quorum"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// check is a saved record that this peer has yet to look for again. A later version takes its place.
//
//	"check/" | the record's ID                                →  the check
//	"check-due/" | when, in microseconds since 1970 (8) | ID  →  nothing
//
// A late look has "check-late/" in place of "check-due/".
type check struct {
	Record []byte `cbor:"1,keyasint"`
	// Saved is when it was, in microseconds since 1970.
	Saved int64        `cbor:"2,keyasint"`
	Plan  recheck.Plan `cbor:"3,keyasint"`
	// Admission and Caution are those of a post's task.
	Admission *wire.Admission `cbor:"4,keyasint,omitzero"`
	Caution   caution         `cbor:"5,keyasint,omitzero"`
}

// noteSite follows a round that has saved the record.
func (w *writing) noteSite(round *quorum.Round[wire.Written]) {
	if w.record.Kind == posting.Card { // its author's device looks for it, along with a post
		return
	}
	if shard.Drops(w.subject, w.write.Shard.Home) { // which keeps only its retraction
		return
	}
	site := recheck.Site{Shard: w.write.Shard, Hinted: w.write.Hinted}
	for _, route := range round.Routes() {
		site.Vouchers = append(site.Vouchers, peerid.TagOf(route.From.ID))
	}
	for _, a := range quorum.Agreeing(round.Answers(), comesTo(wire.Stored)) {
		site.Vouchers = append(site.Vouchers, peerid.TagOf(a.From))
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.sites = append(slices.DeleteFunc(w.sites, func(s recheck.Site) bool { return s.Shard == site.Shard }), site)
}

func (j *job) newCheck() check {
	j.mu.Lock()
	defer j.mu.Unlock()
	return check{j.Record, j.Verifier.Now().UnixMicro(), recheck.NewPlan(j.sites), j.Admission, *j.caution.Load()}
}

// keepCheck is for a write that has no task in the outbox.
func (j *job) keepCheck() {
	_ = j.update(func(w store.Writer) error { return j.newCheck().begin(w, false) }) // it is saved all the same
	j.checker.added.Raise()
}

// begin takes the place of the check of an earlier version. A repeated write may have gone to fewer sites.
// Only that of a member's own post or profile is required: a delete's must not come out of the reserve, nor may apps'
// fill a gateway.
func (c check) begin(w store.Writer, isRequired bool) error {
	record, err := posting.Parse(c.Record)
	if err != nil {
		return err
	}
	if last := checkIn(w, record.ID); last != nil {
		other, err := posting.Parse(last.Record)
		if err == nil && (other.Supersedes(record) || other.Sum == record.Sum && len(last.Plan.Sites) > len(c.Plan.Sites)) {
			return nil
		}
	}
	put := func(w store.Writer) error { return c.put(w, record.ID) }
	if !isRequired {
		return errors.Join(eraseCheck(w, record.ID), w.IfRoom(put))
	}
	return put(w)
}

// lookAgain brings the next look at a post forward, if that is days away. Its member may have missed it in a search.
func (p *Publisher) lookAgain(id posting.ID) {
	isLate := func(tx store.Reader) bool { c := checkIn(tx, id); return c != nil && c.Plan.IsLate() }
	if !store.Peek(p.Store, isLate) {
		return
	}
	defer p.checker.added.Raise()
	_ = p.Store.Update(func(w store.Writer) error { // or else the look comes in its time
		c := checkIn(w, id)
		if c == nil {
			return nil
		}
		c.Plan.Due = c.ageAt(p.Verifier.Now())
		return c.put(w, id)
	})
}

func (c check) ageAt(t time.Time) time.Duration { return t.Sub(time.UnixMicro(c.Saved)) }

func checkKey(id posting.ID) []byte { return append([]byte(metakey.CheckPrefix), id[:]...) }

// appointment is a check's place in the order in which they are due.
type appointment struct {
	due  int64
	id   posting.ID
	late bool
}

func (c check) appointment(id posting.ID) appointment {
	return appointment{c.Saved + c.Plan.Due.Microseconds(), id, c.Plan.IsLate()}
}

func duePrefix(late bool) string {
	if late {
		return metakey.CheckLatePrefix
	}
	return metakey.CheckDuePrefix
}

func (a appointment) key() []byte {
	return append(binary.BigEndian.AppendUint64([]byte(duePrefix(a.late)), uint64(a.due)), a.id[:]...)
}

// firstAppointment passes over those of the records that are being looked for.
func firstAppointment(tx store.Reader, late bool, underWay *sync.Map) (first appointment, found bool) {
	prefix := duePrefix(late)
	tx.Ascend(store.Meta, []byte(prefix), []byte(prefix+"\xff"), func(key, _ []byte) bool {
		key = key[len(prefix):]
		first = appointment{int64(binary.BigEndian.Uint64(key)), posting.ID(key[8:]), late}
		_, taken := underWay.Load(first.id)
		found = !taken
		return taken
	})
	return first, found
}

func checkIn(tx store.Reader, id posting.ID) (c *check) {
	if cbor.Unmarshal(tx.Get(store.Meta, checkKey(id)), &c) != nil {
		return nil
	}
	return c
}

// put replaces the check of an ID. One with no sites only ends the last.
func (c check) put(w store.Writer, id posting.ID) error {
	if err := eraseCheck(w, id); err != nil || len(c.Plan.Sites) == 0 {
		return err
	}
	return errors.Join(store.PutCBOR(w, store.Meta, checkKey(id), c), w.Put(store.Meta, c.appointment(id).key(), nil))
}

func eraseCheck(w store.Writer, id posting.ID) error {
	c := checkIn(w, id)
	if c == nil {
		return nil
	}
	return errors.Join(w.Delete(store.Meta, checkKey(id)), w.Delete(store.Meta, c.appointment(id).key()))
}

func eachChecked(tx store.Reader, visit func(*posting.Record)) {
	tx.Ascend(store.Meta, checkKey(posting.ID{}), checkKey(posting.LastAt(1<<64-1)), func(_, value []byte) bool {
		var c check
		_ = cbor.Unmarshal(value, &c) // or its record does not parse
		if record, err := posting.Parse(c.Record); err == nil {
			visit(record)
		}
		return true
	})
}

// AddAuthorsWithWork adds those for whom this peer may yet claim a slot: for a task, or to mend a saved record.
func AddAuthorsWithWork(tx store.Reader, authors map[posting.Key]bool) {
	eachChecked(tx, func(record *posting.Record) { authors[record.Author] = true })
	tasksOf(tx, nil, func(_ []byte, _ task, record *posting.Record) bool {
		authors[record.Author] = true
		return true
	})
}

// EndCheck ends the looks for a record, unless the disk fails.
func (p *Publisher) EndCheck(id posting.ID) {
	_ = p.Store.Update(func(w store.Writer) error { return eraseCheck(w, id) })
}

// ForgetChecks erases those of an author's records, as part of an update.
func ForgetChecks(w store.Writer, author posting.Key) (err error) {
	var ids []posting.ID
	eachChecked(w, func(record *posting.Record) {
		if record.Author == author {
			ids = append(ids, record.ID)
		}
	})
	for _, id := range ids {
		err = errors.Join(err, eraseCheck(w, id))
	}
	return err
}
