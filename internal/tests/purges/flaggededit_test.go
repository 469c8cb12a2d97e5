package purges_test

import (
	"testing"

	"github.com/murmur-search/murmur/internal/api"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

func TestAnEditThatHasWaitedIsSavedThoughItsFlaggedShardLacksThePost(t *testing.T) {
	beforeALoss(t, member, func(_ *testing.T, l *lostShard) {
		post := l.Save(l.laptop, api.Draft{Text: l.words[0]})
		Offline(l.laptop, true)
		Must(l.laptop.Edit(l.Ctx, post.ID, api.Edit{Text: l.words[1]}))
		l.kill()
		Offline(l.laptop, false)
		l.Drain(l.laptop)
		l.expectNothingUnder(l.words[0])
		l.ExpectShown(l.words[1], post)
	})
}

func TestAGuessIsHeldForAnEditThatOnlyItsTermsStillHave(t *testing.T) {
	beforeALoss(t, member, func(_ *testing.T, l *lostShard) {
		post := l.Save(l.laptop, api.Draft{Text: l.words[0]})
		l.RestartOffline(l.laptop, 0)
		Must(l.laptop.Edit(l.Ctx, post.ID, api.Edit{Text: l.words[1]}))
		l.RestartOffline(l.laptop, 0)
		Must(l.phone.Edit(l.Ctx, post.ID, api.Edit{Text: l.words[0] + " again"}))
		l.Drain(l.phone)
		l.kill(l.phone)
		Offline(l.laptop, false)
		l.ExpectHeld(l.laptop, api.ByVersion)
	})
}
