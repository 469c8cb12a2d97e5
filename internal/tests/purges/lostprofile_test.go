package purges_test

import (
	"errors"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

// After the second restart nothing tells which of the two renames came first.
func TestARenameOfUnknownDateIsHeldWhileItsShardMayLackAnother(t *testing.T) {
	beforeAReturn(t, member, func(t *testing.T, l *lostShard) {
		key := Must(l.phone.SetProfile(l.Ctx, api.ProfileDraft{Username: "stork"})).Key
		l.lose(l.phone)
		Offline(l.laptop, true)
		l.Restart(l.laptop)
		Must(l.laptop.SetProfile(l.Ctx, api.ProfileDraft{Username: "egret"}))
		l.Restart(l.laptop)
		Offline(l.laptop, false)
		time.Sleep(time.Minute)
		pending := Must(l.laptop.Pending(l.Ctx))
		if len(pending) != 1 || pending[0].Held != api.ByFlag {
			t.Fatalf("pending: %+v", pending)
		}
		Must(l.laptop.Confirm(l.Ctx, pending[0].ID))
		l.Drain(l.laptop)
		l.bringBack()
		l.ExpectProfile(key, "egret///")
	})
}

func TestKnownBugAProfileMissesTheVersionThatItsAuthorsShardHasLost(t *testing.T) {
	beforeALoss(t, member, func(t *testing.T, l *lostShard) {
		lost := l.survivingName()
		key := Must(l.phone.SetProfile(l.Ctx, api.ProfileDraft{Username: lost, Bio: "wades"})).Key
		l.lose(l.phone)
		Must(l.laptop.ChangeProfile(l.Ctx, api.ProfileChange{Username: new("egret")}))
		time.Sleep(time.Minute)
		for _, write := range Must(l.laptop.Pending(l.Ctx)) {
			Must(l.laptop.Confirm(l.Ctx, write.ID))
		}
		l.Drain(l.laptop)
		time.Sleep(Due)
		knownbug.Always(t, func() error {
			if len(Must(l.Peers[0].People(l.Ctx, api.Request{Query: lost})).Results) > 0 {
				return errors.New("a former name finds an old profile")
			}
			return nil
		})
		if len(Must(l.Peers[0].Profile(l.Ctx, key)).Results) != 1 {
			t.Error("the new profile is not found")
		}
	})
}
