package publish

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/murmur-search/murmur/internal/client/recheck"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/disk/store"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// lapsingTime is the end of a period, in which its unused slots are spare.
const lapsingTime = 5 * time.Second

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
	j, end := p.errand(ctx, task{Record: c.Record, Admitted: true, Admission: c.Admission, Caution: c.Caution}, record)
	defer end()

	if p.hasTask(record.ID) || record.Kind == posting.Post && p.Barred(record) != nil {
		return unmended
	}
	found = maps.Clone(found)
	maps.DeleteFunc(found, func(i int, f recheck.Finding) bool { return f == recheck.Held && c.Plan.IsCard(i) })
	asked := j.ask(record, p.period(), nil)
	mayShow := slices.Contains(slices.Collect(maps.Values(found)), recheck.Held)
	if asked.superseded() {
		return p.catchUp(ctx, record, asked.cutoff, mayShow)
	}
	// The author's shard may have lost a delete, or gone back to the post.
	mayKnow := func(site int) bool { return lacked(asked.err) || found[site] == recheck.Lacking }
	switch later := p.laterAt(ctx, c.Plan.Sites, mayKnow, record); {
	case later != nil && later.IsDelete() && (mayShow || asked.admission != nil):
		return p.deleteAgain(ctx, later)
	case later != nil:
		return p.catchUp(ctx, record, nil, mayShow)
	}
	lacking := recheck.ToMend(found, j.deletableElsewhere())
	if len(lacking) == 0 && errors.Is(asked.err, errNoSuchPost) && c.Plan.IsLost(found) && j.askAboutLoss() {
		return superseded
	}
	if len(lacking) == 0 {
		return unmended
	}
	admission, outcome := j.readmit(asked)
	if admission == nil {
		return outcome
	}
	if record.Kind == posting.Post {
		c.Admission = admission
	}
	var writes errgroup.Group
	writes.SetLimit(maxLooks)
	for _, i := range lacking {
		writes.Go(func() error {
			j.writeAgain(&c.Plan.Sites[i], admission.Pass())
			return nil
		})
	}
	_ = writes.Wait() // none fails
	return unmended
}

// laterAt returns the latest version that some of a post's sites have in its place, or nil.
func (p *Publisher) laterAt(
	ctx context.Context, sites []recheck.Site, mayKnow func(site int) bool, post *posting.Record,
) (later *posting.Record) {
	var mu sync.Mutex
	var reads errgroup.Group
	reads.SetLimit(maxLooks)
	for i, site := range sites {
		if post.Kind != posting.Post || !mayKnow(i) {
			continue
		}
		reads.Go(func() error {
			found, _ := p.Find(ctx, shard.Shard{Home: site.Shard.Home}, post.ID)
			mu.Lock()
			defer mu.Unlock()
			if found != nil && found.Supersedes(post) {
				later = posting.Merge(later, found)
			}
			return nil
		})
	}
	_ = reads.Wait() // none fails
	return later
}

// writeAgain makes one try from a site's home, which may no longer lead there, and notes where the record has gone.
func (j *job) writeAgain(site *recheck.Site, pass wire.Pass) {
	j.routes.Remove(site.Shard.Position())
	j.tryOnce(&delivery{term: shard.Term{Shard: shard.Shard{Home: site.Shard.Home}}, class: bulk}, j.record, pass)
	j.mu.Lock()
	defer j.mu.Unlock()
	i := slices.IndexFunc(j.sites, func(s recheck.Site) bool { return s.Shard == site.Shard })
	if i < 0 {
		i = slices.IndexFunc(j.sites, func(s recheck.Site) bool { return s.Shard.Home == site.Shard.Home })
	}
	if i >= 0 {
		site.Shard, site.Hinted, site.Vouchers = j.sites[i].Shard, j.sites[i].Hinted, j.sites[i].Vouchers
	}
}

// hasTask reports whether the outbox has a version of a record, such as its tombstone.
func (p *Publisher) hasTask(id posting.ID) (has bool) {
	err := p.tasks(id, func(task, *posting.Record) bool {
		has = true
		return false
	})
	return has || err != nil
}

// deletableElsewhere reports whether another device may have deleted the record. Any folder may have been copied.
func (j *job) deletableElsewhere() bool {
	return j.record.Kind == posting.Post || j.record.Kind == posting.Profile && !j.record.IsRemoval()
}

// askAboutLoss holds a record that no shard has any more for its member, who alone knows whether it was deleted.
func (j *job) askAboutLoss() (asked bool) {
	if _, ours := j.secretOf(j.record.Author); !ours {
		return false
	}
	defer j.wake(true)
	t := task{Record: j.Record, Sent: true, Accepted: j.Verifier.Now().UnixMicro(), Caution: caution{Lost: true}}
	return j.Store.Update(func(w store.Writer) error { return t.put(w, taskKey(j.record.ID, j.record.Sum)) }) == nil
}

// forgetLost cancels a profile that is held so. It needs the lock of fate.
func (j *job) forgetLost() error {
	err := j.Store.Update(func(w store.Writer) error { return w.Delete(store.Outbox, j.key) })
	if err == nil {
		j.drop(errCancelled)
	}
	return err
}

// readmit returns an admission for a saved record, once a quorum of its author's replicas have nothing against it.
func (j *job) readmit(asked ruled) (*wire.Admission, mending) {
	if !lacked(asked.err) || errors.Is(asked.err, errInDoubt) && j.deletableElsewhere() {
		return asked.admission, unmended
	}
	record, now := j.record, j.Verifier.Now()
	period := wire.PeriodAt(now, j.Rules.Period)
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
	j.Admitted, j.postUnknown, j.mending = false, true, true
	return j.admit(record).admission, unmended
}

// slotsLapseAt returns the first moment from t on at which a period's unused slots are spare.
func (p *Publisher) slotsLapseAt(t time.Time) time.Time {
	period := p.Rules.Period
	end := wire.PeriodEnd(wire.PeriodAt(t, period), period)
	return t.Add(max(end.Sub(t)-min(lapsingTime, period/2), 0))
}
