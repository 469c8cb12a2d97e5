package purges_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

// bringBack starts the phone and the lost holders, which all have the cutoff.
func (l *lostShard) bringBack() {
	for _, p := range append([]*Peer{l.phone}, l.members[:shardHolders]...) {
		l.Start(p)
	}
	time.Sleep(5 * time.Minute)
}

func TestALostPurgeThatReturnsSparesWhatWasImportedSince(t *testing.T) {
	purgers := map[string]func(*lostShard) *Peer{
		"the phone":  func(l *lostShard) *Peer { return l.phone },
		"the laptop": func(l *lostShard) *Peer { return l.laptop },
	}
	for name, purger := range purgers {
		t.Run("and the next purge on "+name+" does not", func(t *testing.T) {
			beforeALoss(t, member, func(t *testing.T, l *lostShard) {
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
	beforeALoss(t, member, func(t *testing.T, l *lostShard) {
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

func TestKnownBugALostPurgeThatReturnsDeletesAnImportWhoseWordsWereLostToo(t *testing.T) {
	beforeALoss(t, member, func(t *testing.T, l *lostShard) {
		draft := api.Draft{Text: l.lostWord(), Time: time.Now().Add(-time.Hour)}
		l.Purge(l.phone, api.Purge{All: true})
		l.lose(l.phone)
		l.Save(l.laptop, draft)
		l.bringBack()
		knownbug.Always(t, func() error { return l.missUnder(draft.Text) })
	})
}

func (l *lostShard) missUnder(word string) error {
	if len(l.FindAll(l.laptop, word, 1)) == 0 {
		return errors.New("the post was saved after the purge had ended, and is gone")
	}
	return nil
}

func TestKnownBugALostPurgeThatReturnsDeletesAnAppsImport(t *testing.T) {
	beforeALoss(t, App, func(t *testing.T, l *lostShard) {
		draft := api.Draft{Text: l.words[0], Time: time.Now().Add(-time.Hour)}
		l.Purge(App(l.phone), api.Purge{All: true})
		l.lose(l.phone)
		Must(App(l.laptop).Publish(l.Ctx, draft))
		l.Drain(l.laptop)
		l.bringBack()
		knownbug.Always(t, func() error { return l.missUnder(draft.Text) })
	})
}
