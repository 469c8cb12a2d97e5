package purges_test

import (
	"errors"
	"maps"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/keyset"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

var bore, troll = posting.Key{1}, posting.Key{2}

func (l *lostShard) publishMute(p api.Peer, key posting.Key) {
	Must(0, p.SetMuted(l.Ctx, key.String(), true))
	l.changeList(p, true)
}

func (l *lostShard) changeList(p api.Peer, public bool) {
	l.T.Helper()
	if state := Must(p.PublishMutes(l.Ctx, "", public)).State; state != api.Saved {
		l.T.Fatalf("the change of the list is %s", state)
	}
}

// listOf returns what anybody can read of an author's list.
func (l *lostShard) listOf(author api.Peer) keyset.Set {
	return Must(api.ReadSet(l.Ctx, l.laptop.Search, keyOf(l.World, author).String(), api.MuteListLabel, math.MaxInt))
}

func (l *lostShard) expectListed(author api.Peer, want ...posting.Key) {
	l.T.Helper()
	time.Sleep(Due)
	if got := slices.Collect(maps.Keys(l.listOf(author).Keys())); !slices.Equal(got, want) {
		l.T.Errorf("the list has %v, want %v", got, want)
	}
}

func forMembersAndApps(t *testing.T, test func(l *lostShard, phone, laptop func() api.Peer)) {
	for name, as := range map[string]func(*Peer) api.Peer{"a member's": member, "an app's": App} {
		t.Run(name, func(t *testing.T) {
			beforeAReturn(t, as, func(_ *testing.T, l *lostShard) {
				test(l, func() api.Peer { return as(l.phone) }, func() api.Peer { return as(l.laptop) })
			})
		})
	}
}

func TestAListThatIsWithdrawnUnderALossStaysSoWhenItsRecordsReturn(t *testing.T) {
	forMembersAndApps(t, func(l *lostShard, phone, laptop func() api.Peer) {
		l.changeList(phone(), false) // so that the lost records are not of the first epoch
		l.publishMute(phone(), bore)
		l.lose(l.phone)
		l.changeList(laptop(), false)
		l.bringBack()
		l.expectListed(laptop())
		l.publishMute(laptop(), troll)
		l.expectListed(laptop(), troll)
	})
}

func TestALostWithdrawalThatReturnsSparesWhatWasPublishedSince(t *testing.T) {
	forMembersAndApps(t, func(l *lostShard, phone, laptop func() api.Peer) {
		l.publishMute(phone(), bore)
		l.changeList(phone(), false)
		l.lose(l.phone)
		l.publishMute(laptop(), troll)
		l.bringBack()
		l.expectListed(laptop(), troll)
		l.changeList(phone(), false)
		l.expectListed(laptop())
	})
}

// The withdrawal voids the record, and nobody is there to delete it.
func TestKnownBugAWithdrawnListsLostRecordsCanBeReadWhenTheyReturn(t *testing.T) {
	beforeAReturn(t, member, func(t *testing.T, l *lostShard) {
		l.publishMute(l.phone, bore)
		l.lose(l.phone)
		l.changeList(l.laptop, false)
		time.Sleep(time.Minute)
		l.bringBack()
		l.expectListed(l.laptop)
		readable := func() error {
			if slices.ContainsFunc(l.listOf(l.laptop), func(r keyset.Record) bool { return len(r.Keys()) > 0 }) {
				return errors.New("a withdrawn key can be read")
			}
			return nil
		}
		knownbug.Always(t, readable)
		l.changeList(l.laptop, false)
		time.Sleep(Due)
		Must(0, readable())
	})
}
