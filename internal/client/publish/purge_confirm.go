package publish

import (
	"cmp"
	"context"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/client/profile"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/disk/store"
)

// HoldWrites has some of the pending writes wait for their member, as part of an update. A copy of a folder cannot
// know whether its original has cancelled them.
func HoldWrites(w store.Writer, which func(*posting.Record) bool) (err error) {
	held := map[string]task{}
	ownTasksIn(w, nil, func(key []byte, t task, record *posting.Record) bool {
		if which(record) && (t.isCancellable() || record.Kind == posting.Post) {
			held[string(key)] = t
		}
		return true
	})
	for key, t := range held {
		t.Caution.Copied = true
		err = cmp.Or(err, t.put(w, []byte(key)))
	}
	return err
}

// Confirm lets a held write go on, and waits for it as its first request did.
func (p *Publisher) Confirm(ctx context.Context, id string) (api.State, error) {
	j, err := p.pendingJob(id)
	if err == nil && j.record.IsEdit() && j.hold() == api.ByVersion {
		anew, err := j.dateNow()
		if err != nil {
			return "", err
		}
		return p.awaitSignedAnew(ctx, anew)
	} else if err == nil {
		err = j.confirm()
	}
	if err != nil {
		return "", err
	}
	if j.record.Kind == posting.Profile {
		return j.awaitConfirmed(ctx)
	}
	return j.awaitCurrent(ctx)
}

// hold says why the job waits for its member, if it does.
func (j *job) hold() api.Hold {
	switch hold := j.caution.Load().hold(); {
	case hold != "":
		return hold
	case j.isAhead(j.record):
		return api.ByClock
	case j.flagged.Load():
		return api.ByFlag
	}
	return ""
}

func (j *job) isHeld() bool { return j.caution.Load().hold() != "" }

func (j *job) confirm() error {
	hold := j.hold()
	if hold == "" {
		return nil
	}
	if j.needsRepost() {
		return j.unlessDropped(j.repost)
	}
	heard, seen := j.heard(j.record.Author), profile.MarksOf(j.Seen(j.record.Author).Fields())
	return j.changeCaution(func(c caution) caution {
		if j.record.Kind == posting.Profile {
			c.Follows = seen
		}
		c = c.confirmed(heard, hold == api.ByFlag || hold == api.ByLoss && !j.first.Sent)
		if c.Insists && j.record.IsOriginal() {
			c.Since = j.Verifier.Now().UnixMicro()
		}
		return c
	})
}

// changeCaution takes effect once the disk agrees.
func (j *job) changeCaution(change func(caution) caution) error {
	return j.unlessDropped(func() error {
		next := j.latest
		next.Caution = change(*j.caution.Load())
		if j.inOutbox.Load() {
			err := j.update(func(w store.Writer) error {
				if w.Get(store.Outbox, j.key) == nil { // the job has just ended
					return nil
				}
				return next.put(w, j.key)
			})
			if err != nil {
				return err
			}
		}
		j.caution.Store(&next.Caution)
		j.flagged.Store(false)
		j.cautionChanged.Raise()
		return nil
	})
}

// awaitConfirmation returns once the job may go on, or has been stopped.
func (j *job) awaitConfirmation() {
	if j.isHeld() {
		j.watchRecalls()
	}
	for pause := firstLook; j.isHeld() && j.ctx.Err() == nil; pause = min(2*pause, longestWatch) {
		var again <-chan time.Time
		if final := j.lookForAnswer(); !final {
			again = time.After(pause)
		}
		select {
		case <-again:
		case <-j.cautionChanged:
		case <-j.ctx.Done():
		}
	}
}

// lookForAnswer spares the member the question if the network has the write, or what supersedes it.
// It reports whether another look would be of no use.
func (j *job) lookForAnswer() (final bool) {
	if j.record.Kind == posting.Profile {
		return j.caution.Load().Lost || j.lookForEdit()
	}
	found, sure := j.Find(j.ctx, shard.Author(j.record.Author, shard.Posts), j.record.ID)
	// An earlier version of its post does not show that an edit was made.
	switch isMade := found != nil && j.record.Kind == posting.Post && !j.record.Supersedes(found); {
	case j.purgeIn(found) != nil:
		j.Hear(found.Purge())
		return j.caution.Load().Met == found.Purge().ID ||
			j.changeCaution(func(c caution) caution { return c.met(found.Purge().ID, false) }) == nil
	case found != nil && found.Kind == posting.Tombstone:
		j.meet([]*posting.Record{found})
		return j.changeCaution(func(caution) caution { return caution{} }) == nil
	case isMade && *j.caution.Load() != j.caution.Load().madeElsewhere():
		j.Guessed = j.Guessed && !j.record.IsOriginal() // after a restart it is held again, until the next look
		return j.changeCaution(caution.madeElsewhere) == nil
	}
	j.unmade.CompareAndSwap(false, sure)
	return sure && !j.Sent // a purge may yet list a post that has partly gone out
}
