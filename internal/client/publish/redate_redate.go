package publish

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/disk/metakey"
	"github.com/murmur-search/murmur/internal/disk/store"
)

// A post that is taken before the peer has heard the network's time is signed with the device's, so that its caller
// gets an id. If that time proves wrong, the post is signed anew before it leaves. Here its first id still names it:
//
//	"redated/" | hash of the author (12) | the first ID  →  the new ID

var errRedated = errors.New("the post has been signed anew")

func redatedPrefix(author posting.AuthorTag) []byte {
	return append([]byte(metakey.RedatedPrefix), author[:]...)
}

func redatedKey(id posting.ID) []byte { return append(redatedPrefix(id.Author()), id[:]...) }

// CurrentIn returns the ID that a post of this peer has now.
func CurrentIn(tx store.Reader, id posting.ID) posting.ID {
	if current := tx.Get(store.Meta, redatedKey(id)); len(current) == len(id) {
		return CurrentIn(tx, posting.ID(current))
	}
	return id
}

// Current is CurrentIn outside a transaction.
func (p *Publisher) Current(id posting.ID) posting.ID {
	return store.Peek(p.Store, func(tx store.Reader) posting.ID { return CurrentIn(tx, id) })
}

// FreezeDates keeps the IDs of an author's pending posts as they are, until done is called.
func (p *Publisher) FreezeDates(ctx context.Context, author posting.Key) (done func(), err error) {
	return p.TakeTurn(ctx, "dating "+author.String())
}

func (p *Publisher) canSignAnew(t *task, post *posting.Record) bool {
	if post.Kind != posting.Post || t.Sent || t.isDuty() {
		return false
	}
	_, signs := p.secretOf(post.Author)
	return signs
}

// rightDate returns the date that a task's post should have, if it has another and can be signed anew.
func (p *Publisher) rightDate(t *task, post *posting.Record) (date time.Time, misdated bool) {
	if t.Doubt == nil || t.Dated || !p.canSignAnew(t, post) {
		return date, false
	}
	_, date, known := p.Clock.When(t.Doubt)
	differs := func(t time.Time) bool { return t.Sub(post.ID.Time()).Abs() > posting.ClockSlack }
	// A store of version 3 does not say who chose a date.
	return date, known && differs(date) && !differs(time.UnixMicro(t.Accepted))
}

// admitRightlyDated is admit. But it ends the job of a post in favour of one with the right date and labels,
// unless the author's shard knows of the post.
func (j *job) admitRightlyDated(record *posting.Record) report {
	date, misdated := j.rightDate(&j.task, record)
	if !misdated {
		date = record.ID.Time()
	}
	if misdated || !j.mending && j.isMislabelled(&j.task, record) {
		r := j.ask(record, j.period(), nil)
		if lacked(r.err) {
			r.err = cmp.Or(j.redate(record, date), errRedated)
		}
		return r.report
	}
	if err := j.barFirstVersion(); err != nil {
		return report{err: err}
	}
	return j.admit(record)
}

func (j *job) redate(post *posting.Record, date time.Time) error {
	signer, _ := j.secretOf(post.Author) // an identity stays while it is writing
	anew, err := signer.Like(post).WithLabels(j.currentLabels(post)).Post(date, post.Text)
	if err = cmp.Or(err, j.keep()); err != nil {
		return err
	}
	done, err := j.takeCancelTurn(j.ctx, pendingID(j.key, j.task, post))
	if err != nil {
		return err
	}
	defer done()
	thaw, err := j.FreezeDates(j.ctx, post.Author)
	if err != nil {
		return err
	}
	defer thaw()
	// A purge that is under way tells this peer's earlier posts from its later ones by their present IDs.
	if err := cmp.Or(j.Barred(post), j.Barred(anew)); err != nil {
		return err
	}
	next := task{Record: anew.Raw, Accepted: date.UnixMicro(), Caution: *j.caution.Load(), Replaces: post.ID}
	if j.Dated {
		next.Accepted, next.Dated = j.Accepted, true
	}
	// The first version has reached no term, so a delete of it need go to none.
	receipt := kept{State: api.Cancelled, Record: cancelledReceipt(post).Record[:8]}
	defer j.watchRecalls() // for another device's delete of the first id
	return j.withdraw(errRedated, func(w store.Writer, _ task) error {
		return cmp.Or(next.succeed(w, post.ID, anew), receipt.put(w, post.ID))
	})
}

// succeed stores the task of a post that has been signed anew, and has the former ID name it.
func (t *task) succeed(w store.Writer, former posting.ID, anew *posting.Record) error {
	return cmp.Or(t.put(w, taskKey(anew.ID, anew.Sum)), w.Put(store.Meta, redatedKey(former), anew.ID[:]))
}

// barFirstVersion comes before a redated post is sent. A snapshot of this disk would otherwise publish it again.
func (j *job) barFirstVersion() error {
	if j.Replaces == (posting.ID{}) {
		return nil
	}
	signer, _ := j.secretOf(j.record.Author) // an identity stays while it is writing
	cutoff, err := signer.Tombstone(j.Replaces.Redated())
	if err == nil {
		err = j.SaveCutoff(j.ctx, cutoff)
	}
	if err == nil {
		j.Replaces = posting.ID{}
	}
	return err
}

// deleteCurrent is delete for the post that a tombstone's ID names by now.
func (p *Publisher) deleteCurrent(ctx context.Context, tombstone *posting.Record) (state api.State, err error) {
	id := tombstone.ID
	if p.Current(id) == id {
		// The post may be signed anew just before the delete stops it.
		if state, err = p.delete(ctx, tombstone, Origin{}); p.Current(id) == id {
			return state, err
		}
	}
	signer, signs := p.secretOf(tombstone.Author)
	if !signs {
		return "", errNoSuchPost
	}
	if tombstone, err = signer.Tombstone(p.Current(id)); err != nil {
		return "", err
	}
	return p.delete(ctx, tombstone, Origin{})
}
