package purges_test

import (
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/lab/simnet"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

// beforeAReturn is beforeALoss twice. Holders that return as clients only visit, and members serve their copies again.
func beforeAReturn(t *testing.T, as func(*Peer) api.Peer, test func(*testing.T, *lostShard)) {
	t.Parallel()
	for name, asMembers := range map[string]bool{"as clients": false, "as members": true} {
		t.Run(name, func(t *testing.T) {
			beforeALoss(t, as, func(t *testing.T, l *lostShard) {
				l.returnAsMembers = asMembers
				test(t, l)
			})
		})
	}
}

// bringBack starts the phone and the lost holders, which all have the cutoff.
func (l *lostShard) bringBack() {
	if l.Start(l.phone); l.returnAsMembers {
		l.Tune = nil
	}
	for _, p := range l.members[:shardHolders] {
		l.Start(p)
	}
	l.Tune = ClientOnly
	time.Sleep(5 * time.Minute)
}

func TestALostPurgeThatReturnsSparesWhatWasImportedSince(t *testing.T) {
	purgers := map[string]func(*lostShard) *Peer{
		"the phone":  func(l *lostShard) *Peer { return l.phone },
		"the laptop": func(l *lostShard) *Peer { return l.laptop },
	}
	for name, purger := range purgers {
		t.Run("and the next purge on "+name+" does not", func(t *testing.T) {
			beforeAReturn(t, member, func(t *testing.T, l *lostShard) {
				draft := api.Draft{Text: l.words[0], Time: time.Now().Add(-time.Hour)}
				l.Purge(l.phone, api.Purge{All: true})
				l.Purge(l.phone, api.Purge{All: true})
				l.lose(l.phone)
				imported := l.Save(l.laptop, draft)
				l.bringBack()
				l.ExpectShown(l.words[0], imported)
				if again := l.Save(l.phone, draft); again.ID != imported.ID {
					t.Errorf("the same draft has made a second post on the phone")
				}
				l.Purge(purger(l), api.Purge{All: true})
				l.expectNothingUnder(l.words[0])
			})
		})
	}
}

func TestAPostThatWaitedOutAFlagIsHeldForALostPurge(t *testing.T) {
	beforeAReturn(t, member, func(t *testing.T, l *lostShard) {
		draft := api.Draft{Text: l.words[0], Time: time.Now().Add(-time.Hour)}
		l.Purge(l.phone, api.Purge{All: true})
		l.kill(l.phone)
		waiting := l.Pend(l.laptop, draft)
		l.AcceptLoss(l.members[shardHolders:])
		time.Sleep(time.Minute)
		if pending := Must(l.laptop.Pending(l.Ctx)); len(pending) != 1 || pending[0].Held != api.ByPurge {
			t.Fatalf("pending: %+v", pending)
		}
		Must(l.laptop.Confirm(l.Ctx, waiting.ID))
		l.Drain(l.laptop)
		l.bringBack()
		l.ExpectShown(l.words[0], Must(l.laptop.Receipt(l.Ctx, waiting.ID)))
	})
}

func TestPostsThatTheirAuthorsShardHasLostKeepTheirIDsInAnImport(t *testing.T) {
	beforeALoss(t, member, func(_ *testing.T, l *lostShard) {
		old := time.Now().Add(-time.Hour)
		first := l.Save(l.phone, api.Draft{Text: l.words[0], Time: old})
		second := l.Save(l.phone, api.Draft{Text: l.words[1], Time: old})
		l.lose(l.phone)
		l.Save(l.laptop, api.Draft{Text: l.words[0], Time: old})
		l.Save(l.laptop, api.Draft{Text: l.words[1], Time: old})
		time.Sleep(Due)
		l.ExpectShown(l.words[0], first)
		l.ExpectShown(l.words[1], second)
	})
}

// lostWord returns a word whose replicas die with those of the author's shard.
func (l *lostShard) lostWord() string {
	isLost := func(word string) bool {
		at := shard.Word(word).Shard.Position()
		return !slices.ContainsFunc(l.members[shardHolders:], func(p *Peer) bool {
			return p.PlaceFrom(at) < l.members[ring.Replicas-1].PlaceFrom(at)
		})
	}
	words := Numbered("lost", 500)
	return words[slices.IndexFunc(words, isLost)]
}

func TestExportedPostsKeepTheirIDsWhereAllOfThemIsLost(t *testing.T) {
	expectSameIDs(t, func(d *api.Draft, id string) { d.ExportedAs = id })
}

func TestAnArchivesPostsKeepTheirIDsWhereAllOfThemIsLost(t *testing.T) {
	expectSameIDs(t, func(*api.Draft, string) {})
}

func expectSameIDs(t *testing.T, export func(d *api.Draft, id string)) {
	beforeALoss(t, member, func(t *testing.T, l *lostShard) {
		old, word := time.Now().Add(-time.Hour), l.lostWord()
		drafts := []api.Draft{{Text: word, Time: old}, {Text: word, Time: old.Add(time.Second)}}
		ids := []string{l.Save(l.phone, drafts[0]).ID, l.Save(l.phone, drafts[1]).ID}
		l.lose(l.phone)
		for i, draft := range drafts {
			export(&draft, ids[i])
			if id := l.Save(l.laptop, draft).ID; id != ids[i] {
				t.Errorf("%s has become %s", ids[i], id)
			}
			l.Save(l.laptop, api.Draft{Text: l.words[0], Time: draft.Time}) // so that the second meets a leap
		}
	})
}

// expectSpared brings a lost purge back, and then edits and purges the post that was made since.
func (l *lostShard) expectSpared(as func(*Peer) api.Peer, word string, post api.Receipt) {
	l.Drain(l.laptop)
	l.bringBack()
	l.ExpectShown(word, post)
	for _, text := range l.words[1:3] {
		Must(as(l.phone).Edit(l.Ctx, post.ID, api.Edit{Text: text}))
		l.Drain(l.phone)
		time.Sleep(Due)
		l.ExpectShown(text, post)
	}
	l.Purge(as(l.phone), api.Purge{All: true})
	l.expectNothingUnder(word, l.words[1], l.words[2])
}

func TestALostPurgeThatReturnsSparesAnImportWhoseWordsWereLostToo(t *testing.T) {
	beforeAReturn(t, member, func(_ *testing.T, l *lostShard) {
		draft := api.Draft{Text: l.lostWord(), Time: time.Now().Add(-time.Hour)}
		l.Purge(l.phone, api.Purge{All: true})
		l.lose(l.phone)
		l.expectSpared(member, draft.Text, l.Save(l.laptop, draft))
	})
}

func TestALostPurgeThatReturnsSparesAnAppsImport(t *testing.T) {
	beforeAReturn(t, App, func(_ *testing.T, l *lostShard) {
		draft := api.Draft{Text: l.words[0], Time: time.Now().Add(-time.Hour)}
		l.Purge(App(l.phone), api.Purge{All: true})
		l.lose(l.phone)
		l.expectSpared(App, draft.Text, Must(App(l.laptop).Publish(l.Ctx, draft)))
	})
}

func TestAHiddenPurgeSparesAnImportThatWasConfirmedUnderTheFlag(t *testing.T) {
	beforeAReturn(t, member, func(_ *testing.T, l *lostShard) {
		draft := api.Draft{Text: l.words[0], Time: time.Now().Add(-time.Hour)}
		l.Purge(l.phone, api.Purge{All: true})
		l.kill(l.phone)
		post := l.Pend(l.laptop, draft)
		Must(l.laptop.Confirm(l.Ctx, post.ID))
		l.Drain(l.laptop)
		l.AcceptLoss(l.members[shardHolders:])
		l.expectSpared(member, draft.Text, post)
	})
}

// Its id is given out before its device has heard of the loss.
func TestAFarDevicesFirstDatedPostAfterALossIsNeitherHeldNorLost(t *testing.T) {
	for _, delay := range []time.Duration{200 * time.Millisecond, 600 * time.Millisecond} {
		t.Run(delay.String(), func(t *testing.T) {
			beforeAReturn(t, member, func(_ *testing.T, l *lostShard) {
				draft := api.Draft{Text: l.words[0], Time: time.Now().Add(-time.Hour)}
				l.Purge(l.phone, api.Purge{All: true})
				l.lose(l.phone)
				l.laptop.Host.SetLink(simnet.Link{Delay: delay})
				time.Sleep(time.Minute)
				post := Must(l.laptop.Publish(l.Ctx, draft))
				time.Sleep(time.Minute)
				l.ExpectListed(l.laptop)
				l.laptop.Host.SetLink(simnet.Link{})
				if again := l.Save(l.LaptopOf(l.laptop), draft); again.ID != post.ID {
					t.Errorf("the same draft has made a second post on another device")
				}
				l.expectSpared(member, draft.Text, post)
			})
		})
	}
}

// The phone has signed the draft before it has heard of the loss, and the laptop in the leap's epoch.
func TestTheDeleteOfAPendingDraftTakesWhatAnotherDeviceHasMadeOfItAfterALoss(t *testing.T) {
	beforeALoss(t, member, func(_ *testing.T, l *lostShard) {
		old := time.Now().Add(-time.Hour)
		draft := api.Draft{Text: l.words[0], Time: old}
		l.lose()
		Offline(l.phone, true)
		pending := l.Pend(l.phone, draft)
		l.Save(l.laptop, draft)
		other := l.Save(l.laptop, api.Draft{Text: l.words[1], Time: old})
		Must(l.phone.Delete(l.Ctx, pending.ID, ""))
		Offline(l.phone, false)
		l.Drain(l.phone)
		l.expectNothingUnder(l.words[0])
		l.ExpectShown(l.words[1], other)
	})
}

// It has been out of touch, but was taken after the gap's date, and so after any purge that is lost in that.
func TestABackdatedPostThatWasTakenAfterALossAndHasWaitedIsNeitherHeldNorLost(t *testing.T) {
	beforeAReturn(t, member, func(_ *testing.T, l *lostShard) {
		draft := api.Draft{Text: l.words[0], Time: time.Now().Add(-time.Hour)}
		l.Purge(l.phone, api.Purge{All: true})
		l.lose(l.phone)
		time.Sleep(3 * time.Minute)
		Offline(l.laptop, true)
		post := l.Pend(l.laptop, draft)
		time.Sleep(time.Minute)
		Offline(l.laptop, false)
		l.expectSpared(member, draft.Text, post)
	})
}
