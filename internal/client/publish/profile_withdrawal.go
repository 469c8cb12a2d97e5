package publish

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/proto/wire"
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
	return p.saveNote(ctx, signer, posting.WithdrawalID(author, p.Verifier.Now()))
}

func (p *Publisher) saveNote(ctx context.Context, signer posting.Signer, id posting.ID) error {
	note, err := signer.Tombstone(id)
	if err != nil {
		return err
	}
	return p.SaveCutoff(ctx, note)
}

// relistingID is that of the note which says that a batch is to stay, though it is dated before a withdrawal.
func relistingID(author posting.Key, withdrawn time.Time, batch string) posting.ID {
	return posting.NoteID(author, fmt.Appendf(nil, "relisted %d %s", withdrawn.UnixMicro(), batch))
}

// LastWithdrawal returns the latest that has left a note, or the zero one. whole says that no note is missing.
func (p *Publisher) LastWithdrawal(ctx context.Context, author posting.Key) (last api.Withdrawal, whole bool) {
	if !p.Shared(author) {
		return last, true
	}
	recalls, whole := p.Recalls(ctx, author)
	var at time.Time
	noted := map[posting.ID]bool{}
	for _, recall := range recalls {
		if noted[recall.ID] = true; recall.ID.WithdrawnAt() > max(at.UnixMicro(), 0) {
			at = time.UnixMicro(recall.ID.WithdrawnAt()).UTC()
		}
	}
	return api.Withdrawal{At: at, Spares: func(batch string) bool { return noted[relistingID(author, at, batch)] }}, whole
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
	author := j.subject.Author
	signer, shared := j.sharedSecretOf(author)
	if shared && api.IsMuteListCopy(j.subject.Labels) {
		if j.SettleCopy(j.ctx, j.subject) != nil {
			return errAgain
		}
		return nil
	}
	last, whole := j.LastWithdrawal(j.ctx, author)
	taken := max(j.Accepted-(wire.MaxLag+posting.ClockSlack).Microseconds(), j.caution.Load().Relists)
	switch batch := api.MuteListBatchOf(api.PendingWrite{ID: j.subject.ID.String()}); {
	case last.At.UnixMicro() > taken:
		note := posting.WithdrawalID(author, last.At)
		return cmp.Or(j.changeCaution(func(c caution) caution { return c.met(note, false) }), errAgain)
	case !whole:
		return errAgain
	case shared && last.Ends(batch):
		return j.saveNote(j.ctx, signer, relistingID(author, last.At, batch))
	}
	return nil
}
