package publish

import (
	"cmp"
	"context"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/posting"
	"github.com/murmur-search/murmur/internal/wire"
)

// The withdrawal of a list of mutes cannot see the parts that are pending on other devices. So it leaves a note among
// the author's recalls before it reads the list, and a part that has been pending looks for one before and after it is
// sent. So that part is held, or the withdrawal finds it.

// NoteWithdrawal returns once that note is saved, or ctx ends. Only a secret that is here and elsewhere needs one.
func (p *Publisher) NoteWithdrawal(ctx context.Context, author posting.Key) error {
	signer, signs := p.secretOf(author)
	if !signs || !p.Shared(author) {
		return nil
	}
	note, err := signer.Tombstone(posting.WithdrawalID(author, p.Verifier.Now()))
	if err != nil {
		return err
	}
	p.ownWithdrawals.Store(note.ID, nil)
	return p.SaveCutoff(ctx, note)
}

func isListPart(r *posting.Record) bool {
	return r.Kind == posting.Post && api.IsMuteListPart(r.Text, r.Labels)
}

// heedWithdrawals fails for a part that may be older than another device's withdrawal, and holds it.
// One whose request is still waiting is left to its change, which reads the list again.
func (j *job) heedWithdrawals() error {
	if !isListPart(j.subject) || j.isDuty() || j.mending || !j.inOutbox.Load() || j.age() < patience {
		return nil
	}
	if _, signs := j.secretOf(j.subject.Author); !signs || !j.Shared(j.subject.Author) {
		return nil
	}
	recalls, whole := j.Recalls(j.ctx, j.subject.Author)
	taken := max(j.Accepted-(wire.MaxLag+posting.ClockSlack).Microseconds(), j.caution.Load().Relists)
	for _, recall := range recalls { // the latest comes first
		if _, own := j.ownWithdrawals.Load(recall.ID); !own && recall.ID.WithdrawnAt() > taken {
			return cmp.Or(j.changeCaution(func(c caution) caution { return c.met(recall.ID, false) }), errAgain)
		}
	}
	if !whole {
		return errAgain
	}
	return nil
}
