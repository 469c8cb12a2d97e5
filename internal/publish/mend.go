package publish

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/murmur-search/murmur/internal/posting"
	"github.com/murmur-search/murmur/internal/recheck"
	"github.com/murmur-search/murmur/internal/shard"
	"github.com/murmur-search/murmur/internal/store"
	"github.com/murmur-search/murmur/internal/wire"
)

// mending is what came of a try at putting a saved record back.
type mending uint8

const (
	// unmended also stands for a try that has worked, since only the next look shows that.
	unmended mending = iota
	superseded
	needsSlot
)

// mend writes a record again to the sites that lack it. It keeps nothing in the outbox, since the record is saved.
func (p *Publisher) mend(ctx context.Context, c *check, record *posting.Record, found map[int]recheck.Finding) mending {
	j := p.newJob(nil, c.Task, record)
	j.Admitted, j.Sent = true, false // which keeps it off the disk
	defer j.stop()
	defer j.lingering.Wait()
	defer context.AfterFunc(ctx, j.stop)()

	if p.hasTask(record.ID) || !j.mayRestore(c, found) {
		return unmended
	}
	admission, outcome := j.readmit()
	if admission == nil {
		return outcome
	}
	if record.Kind == posting.Post {
		c.Task.Admission = admission
	}
	t := newTicket(admission.Pass())
	var writes errgroup.Group
	writes.SetLimit(maxLooks)
	for i, site := range c.Plan.Sites {
		if found[i] != recheck.Lacking {
			continue
		}
		writes.Go(func() error {
			j.writeAgain(site, t)
			return nil
		})
	}
	_ = writes.Wait() // none fails
	for i, site := range c.Plan.Sites {
		anew := slices.IndexFunc(j.sites, func(s recheck.Site) bool { return s.Shard.Home == site.Shard.Home })
		if found[i] == recheck.Lacking && anew >= 0 {
			c.Plan.Sites[i] = j.sites[anew]
			c.Plan.Sites[i].Confirmed = site.Confirmed
		}
	}
	return unmended
}

// writeAgain makes one try at a site. A hint may have been false, so that way is sought anew.
func (j *job) writeAgain(site recheck.Site, t *ticket) {
	d := &delivery{term: shard.Term{Shard: site.Shard}, bulky: true}
	if site.Hinted {
		d.term.Shard = shard.Shard{Home: site.Shard.Home}
	}
	j.deliverInTurn(j.ctx, d, recordAt(site.Shard, j.record), t)
}

// hasTask reports whether the outbox has a version of a record, such as its tombstone.
func (p *Publisher) hasTask(id posting.ID) (has bool) {
	err := p.Store.View(func(tx store.Reader) error {
		tasksOf(tx, &id, func([]byte, task, *posting.Record) bool {
			has = true
			return false
		})
		return nil
	})
	return has || err != nil
}

// mayRestore reports false if the author's shard may have lost another device's tombstone along with the record.
func (j *job) mayRestore(c *check, found map[int]recheck.Finding) bool {
	record := j.record
	atAuthor := slices.IndexFunc(c.Plan.Sites, func(s recheck.Site) bool {
		return (&shard.Entry{Shard: s.Shard, Record: record}).IsAtAuthor()
	})
	finding, looked := found[atAuthor]
	deletable := record.Kind == posting.Post || record.Kind == posting.Profile && !record.IsRemoval()
	if !looked || finding == recheck.Held || !deletable || !j.Shared(record.Author) {
		return true
	}
	// A saved delete has reached every shard, so one that still has the record shows that there was none.
	survives := slices.Contains(slices.Collect(maps.Values(found)), recheck.Held)
	return survives || c.ageAt(j.Verifier.Now()) < recheck.SecondLook
}

// readmit returns an admission for a saved record, once a quorum of its author's replicas know of no later version.
func (j *job) readmit() (*wire.Admission, mending) {
	record, now := j.record, j.Verifier.Now()
	period := wire.PeriodAt(now, j.Rules.Period)
	if record.Kind == posting.Card {
		return &wire.Admission{Slot: posting.Slot{Period: period, Number: wire.FreeSlot}}, unmended
	}
	switch asked := j.ask(record, period, nil); {
	case asked.superseding != nil:
		return nil, superseded
	case !lacked(asked.err):
		return asked.admission, unmended
	case errors.Is(asked.err, errInDoubt) && record.Kind != posting.Tombstone && j.Shared(record.Author):
		return nil, unmended
	}
	j.unheardOf = true // the author's shard has had its say
	if record.Kind == posting.Post && j.Admission != nil {
		if j.current(new(j.Admission.Pass())) {
			return j.Admission, unmended
		}
		j.Slot = posting.Slot{Period: period, Number: noSlot}
		if free := j.admit(record).admission; free != nil {
			return free, unmended
		}
	}
	// Only a slot that is about to lapse is taken, so that the member does not miss it.
	if now.Before(j.slotsLapseAt(now)) {
		return nil, needsSlot
	}
	if j.Slot = j.slots.pickSpare(record.Author, period); j.Slot.Number == noSlot {
		return nil, needsSlot
	}
	j.Admitted, j.postUnknown = false, true
	return j.admit(record).admission, unmended
}

// slotsLapseAt returns the first moment from t on at which a period's unused slots are spare.
func (p *Publisher) slotsLapseAt(t time.Time) time.Time {
	period := p.Rules.Period
	end := wire.PeriodEnd(wire.PeriodAt(t, period), period)
	return t.Add(max(end.Sub(t)-min(lapsingTime, period/2), 0))
}
