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

// NoteWithdrawal returns once that note is saved, or ctx ends.
func (p *Publisher) NoteWithdrawal(ctx context.Context, author posting.Key) error {
	signer, shared := p.sharedSecretOf(author)
	if !shared {
		return nil
	}
	note, err := signer.Tombstone(posting.WithdrawalID(author, p.Verifier.Now()))
	if err != nil {
		return err
	}
	return p.SaveCutoff(ctx, note)
}

// LastWithdrawal returns the ID of the latest such note, or the zero ID. whole says that there is no later one.
func (p *Publisher) LastWithdrawal(ctx context.Context, author posting.Key) (note posting.ID, whole bool) {
	if !p.Shared(author) {
		return note, true
	}
	recalls, whole := p.Recalls(ctx, author)
	for _, recall := range recalls {
		if recall.ID.WithdrawnAt() > note.WithdrawnAt() {
			note = recall.ID
		}
	}
	return note, whole
}

func isListPart(r *posting.Record) bool {
	return r.Kind == posting.Post && api.IsMuteListPart(r.Text, r.Labels)
}

// heedList fails for a part that another device's change of its list may have outdated.
// One whose request is still waiting is left to its change, which reads the list again.
func (j *job) heedList() error {
	if !isListPart(j.subject) || j.isDuty() || j.mending || !j.inOutbox.Load() || j.age() < patience {
		return nil
	}
	if _, shared := j.sharedSecretOf(j.subject.Author); shared && api.IsMuteListCopy(j.subject.Labels) {
		if j.SettleCopy(j.ctx, j.subject) != nil {
			return errAgain
		}
		return nil
	}
	note, whole := j.LastWithdrawal(j.ctx, j.subject.Author)
	taken := max(j.Accepted-(wire.MaxLag+posting.ClockSlack).Microseconds(), j.caution.Load().Relists)
	if note.WithdrawnAt() > taken {
		return cmp.Or(j.changeCaution(func(c caution) caution { return c.met(note, false) }), errAgain)
	} else if !whole {
		return errAgain
	}
	return nil
}
