package purges_test

import (
	"testing"
	"time"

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

// editOutOfReach has a post's one word lost with its author's shard, while their holders may yet return.
func (l *lostShard) editOutOfReach(meanwhile func(id string)) (post api.Receipt, edit api.PendingWrite) {
	post = l.Save(l.laptop, api.Draft{Text: l.lostWord()})
	time.Sleep(2 * time.Minute) // for the laptop's looks
	Offline(l.laptop, true)
	Must(l.laptop.Edit(l.Ctx, post.ID, api.Edit{Text: l.words[1]}))
	meanwhile(post.ID)
	l.kill(l.phone)
	Offline(l.laptop, false)
	l.Save(l.laptop, api.Draft{Text: l.words[0]})
	time.Sleep(2 * time.Minute)
	for range 20 {
		time.Sleep(time.Second / 3)
		pending := Must(l.laptop.Pending(l.Ctx))
		if len(pending) != 1 || pending[0].Held != api.ByFlag {
			l.T.Fatalf("pending: %+v", pending)
		}
		edit = pending[0]
	}
	return post, edit
}

func TestAnEditOfAPostThatIsOutOfReachIsHeldUntilItIsConfirmed(t *testing.T) {
	beforeALoss(t, member, func(_ *testing.T, l *lostShard) {
		post, edit := l.editOutOfReach(func(string) {})
		Must(l.laptop.Confirm(l.Ctx, edit.ID))
		l.Drain(l.laptop)
		l.bringBackAsMembers()
		l.ExpectShown(l.words[1], post)
		l.expectNothingUnder(l.lostWord())
	})
}

func TestAnEditOfAPostThatWasOutOfReachYieldsToItsDelete(t *testing.T) {
	beforeALoss(t, member, func(_ *testing.T, l *lostShard) {
		l.editOutOfReach(func(id string) { l.delete(l.phone, id) })
		l.bringBackAsMembers()
		l.ExpectListed(l.laptop)
		l.expectNothingUnder(l.words[1], l.lostWord())
	})
}
