package purges_test

import (
	"errors"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

func (l *lostShard) showsAsWhole(word string) error {
	time.Sleep(Due)
	if answer := Must(l.laptop.Search(l.Ctx, api.Request{Query: word})); !answer.Partial && len(answer.Results) > 0 {
		return errors.New("a whole answer has a post whose delete was saved")
	}
	return nil
}

// No peer that is left has any trace of the post or of its delete.
func TestKnownBugAnImportBringsBackAPostWhoseDeleteAllItsShardsHaveLost(t *testing.T) {
	beforeALoss(t, member, func(t *testing.T, l *lostShard) {
		draft := api.Draft{Text: l.lostWord(), Time: time.Now().Add(-time.Hour), UnlessDeleted: true}
		l.delete(l.phone, l.Save(l.phone, draft).ID)
		l.lose(l.phone)
		Must(l.laptop.Publish(l.Ctx, draft))
		l.Drain(l.laptop)
		knownbug.Always(t, func() error { return l.showsAsWhole(draft.Text) })
	})
}

// Its peer cannot sign it as exempt.
func TestKnownBugAHiddenPurgeDeletesAnAppsPostThatWasConfirmedUnderTheFlag(t *testing.T) {
	beforeALoss(t, App, func(t *testing.T, l *lostShard) {
		draft := api.Draft{Text: l.words[0], Time: time.Now().Add(-time.Hour)}
		l.Purge(App(l.phone), api.Purge{All: true})
		l.kill(l.phone)
		Must(l.laptop.Confirm(l.Ctx, l.Pend(App(l.laptop), draft).ID))
		l.Drain(l.laptop)
		l.bringBackAsMembers()
		knownbug.Always(t, func() error {
			if len(l.FindAll(l.laptop, draft.Text, 1)) == 0 {
				return errors.New("the post was saved after the purge had ended, and is gone")
			}
			return nil
		})
	})
}
