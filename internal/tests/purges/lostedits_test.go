package purges_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/data/shard"
	. "github.com/murmur-search/murmur/internal/lab/world"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

func TestAnOfflineEditLosesToLaterWritesThatItsShardHasLost(t *testing.T) {
	for _, comesBackFirst := range []bool{false, true} {
		t.Run(fmt.Sprint("under the flag ", comesBackFirst), func(t *testing.T) {
			beforeALoss(t, member, func(_ *testing.T, l *lostShard) {
				added, old := l.words[0], l.words[1:5]
				var posts []api.Receipt
				for _, word := range old {
					posts = append(posts, l.Save(l.laptop, api.Draft{Text: word}))
				}
				Offline(l.laptop, true)
				for i, post := range posts {
					Must(l.laptop.Edit(l.Ctx, post.ID, api.Edit{Text: added + " " + old[i]}))
				}
				time.Sleep(time.Minute)
				l.delete(l.phone, posts[0].ID)
				Must(l.phone.Edit(l.Ctx, posts[1].ID, api.Edit{Text: old[1] + " " + l.words[5]}))
				Must(l.phone.Edit(l.Ctx, posts[2].ID, api.Edit{Text: l.words[6]}))
				l.Drain(l.phone)

				l.kill(l.phone)
				if Offline(l.laptop, !comesBackFirst); comesBackFirst {
					time.Sleep(time.Minute)
				}
				l.AcceptLoss(l.members[shardHolders:])
				Offline(l.laptop, false)
				l.Drain(l.laptop)
				time.Sleep(Due)
				l.ExpectShown(added, posts[3])
				l.ExpectShown(l.words[5], posts[1])
				l.ExpectShown(l.words[6], posts[2])
			})
		})
	}
}

// The laptop knows only the old word, under which the phone's rewording has left nothing but an early retraction.
func TestAnEditMeetsWhatFollowedARewordingThatItsShardHasLost(t *testing.T) {
	for _, when := range []string{"offline", "offline until the flag", "under the flag"} {
		t.Run(when, func(t *testing.T) {
			beforeALoss(t, member, func(_ *testing.T, l *lostShard) {
				const deleted, editedTwice, overtaken, reworded, extended, posts = 0, 1, 2, 3, 4, 5
				added, last, again, old, rewording := l.words[0], l.words[1], l.words[2], l.words[3:8], l.words[8:13]
				var post [posts]api.Receipt
				for i := range post {
					post[i] = l.Save(l.laptop, api.Draft{Text: old[i]})
					text := rewording[i]
					if i == extended {
						text += " " + old[i]
					}
					Must(l.phone.Edit(l.Ctx, post[i].ID, api.Edit{Text: text}))
				}
				l.Drain(l.phone)
				edit := func() {
					for i := range post {
						Must(l.laptop.Edit(l.Ctx, post[i].ID, api.Edit{Text: added + " " + old[i]}))
					}
					_, _ = l.laptop.Edit(l.Ctx, post[editedTwice].ID, api.Edit{Text: again}) // it may know by now
				}
				if when != "under the flag" {
					Offline(l.laptop, true)
					edit()
					time.Sleep(time.Minute)
				}
				tablet := l.LaptopOf(l.phone)
				l.delete(tablet, post[deleted].ID)
				l.delete(tablet, post[editedTwice].ID)
				Must(tablet.Edit(l.Ctx, post[overtaken].ID, api.Edit{Text: last}))
				l.Drain(tablet)

				l.kill(l.phone, tablet)
				if Offline(l.laptop, when == "offline"); when == "under the flag" {
					edit()
				}
				time.Sleep(time.Minute)
				l.ExpectShown(again)
				l.AcceptLoss(l.members[shardHolders:])
				Offline(l.laptop, false)
				l.Drain(l.laptop)
				l.expectNothingUnder(append([]string{again, old[deleted]}, rewording...)...)
				if when == "under the flag" { // it is then later than the tablet's edit
					l.ExpectShown(added, post[overtaken], post[reworded], post[extended])
					l.ExpectShown(last)
				} else {
					l.ExpectShown(added, post[reworded], post[extended])
					l.ExpectShown(last, post[overtaken])
				}
			})
		})
	}
}

func TestAnEditUnderAFlagWaitsForItsOldWordToAnswer(t *testing.T) {
	InWorld(t, 16, 100, func(_ *testing.T, w *World) {
		var silent atomic.Pointer[shard.Shard]
		w.InterceptAll(func(_ uint8, _ string, _ peerid.ID, request any, next func() (any, error)) (any, error) {
			read, _ := request.(wire.Request[wire.Read])
			if word := silent.Load(); word != nil && *word == read.Body.Shard {
				time.Sleep(time.Minute)
			}
			return next()
		})
		l := newLostShard(w, member)
		old, added := l.words[0], l.words[1]
		post := l.Save(l.laptop, api.Draft{Text: old})
		l.delete(l.phone, post.ID)
		l.kill(l.phone)
		time.Sleep(time.Minute)
		silent.Store(new(shard.Word(old).Shard))
		_, _ = l.laptop.Edit(l.Ctx, post.ID, api.Edit{Text: added})
		time.Sleep(2 * Due)
		silent.Store(nil)
		time.Sleep(time.Minute)
		l.ExpectShown(added)
	})
}

// E is an edit that the laptop makes offline, X its delete, and p an edit that the phone saves, which keeps one word.
func TestOfflineWritesInARowLeaveNoOldTextAfterALoss(t *testing.T) {
	for _, comesBackFirst := range []bool{false, true} {
		t.Run(fmt.Sprint("under the flag ", comesBackFirst), func(t *testing.T) {
			beforeALoss(t, member, func(t *testing.T, l *lostShard) {
				shapes, ids, texts := strings.Fields("EE EEE EX pX EpX pEX pEE"), map[string]string{}, map[string][]string{}
				next := func(shape string) (word string) {
					word, l.words = l.words[0], l.words[1:]
					texts[shape] = append(texts[shape], word)
					return word
				}
				for _, shape := range shapes {
					ids[shape] = l.Save(l.laptop, api.Draft{Text: next(shape)}).ID
				}
				Offline(l.laptop, true)
				for _, shape := range shapes {
					for _, step := range shape {
						switch step {
						case 'E':
							Must(l.laptop.Edit(l.Ctx, ids[shape], api.Edit{Text: next(shape)}))
						case 'p':
							Must(l.phone.Edit(l.Ctx, ids[shape], api.Edit{Text: next(shape) + " " + texts[shape][0]}))
						default:
							Must(l.laptop.Delete(l.Ctx, ids[shape], ""))
						}
					}
				}
				l.kill(l.phone)
				if Offline(l.laptop, !comesBackFirst); comesBackFirst {
					time.Sleep(time.Minute)
				}
				l.AcceptLoss(l.members[shardHolders:])
				Offline(l.laptop, false)
				l.Drain(l.laptop)
				time.Sleep(Due)
				for _, shape := range shapes {
					for i, word := range texts[shape] {
						stays := i == len(texts[shape])-1 && !strings.HasSuffix(shape, "X")
						if shows := len(l.FindAll(l.laptop, word, 1)) > 0; shows != stays {
							t.Errorf("after %s, text %d shows: %t", shape, i, shows)
						}
					}
				}
			})
		})
	}
}

func TestAnEditMeetsADeleteThatOnlyItsOwnWordsStillHold(t *testing.T) {
	beforeALoss(t, member, func(_ *testing.T, l *lostShard) {
		typos := Numbered("typo", 20_000)
		isLost := func(word string) bool { // its holders are the author's
			at := shard.Word(word).Shard.Position()
			return l.members[0].PlaceFrom(at) < l.members[len(l.members)-1].PlaceFrom(at)
		}
		typo, corrected, added := typos[slices.IndexFunc(typos, isLost)], l.words[0], l.words[1]
		post := l.Save(l.laptop, api.Draft{Text: typo})
		time.Sleep(2 * time.Minute) // for the laptop's rechecks
		Must(l.phone.Edit(l.Ctx, post.ID, api.Edit{Text: corrected}))
		l.delete(l.phone, post.ID)
		l.kill(l.phone)
		l.AcceptLoss(l.members[shardHolders:])
		Offline(l.laptop, true)
		Must(l.laptop.Edit(l.Ctx, post.ID, api.Edit{Text: corrected + " " + added}))
		Offline(l.laptop, false)
		time.Sleep(time.Minute)
		l.ExpectShown(added)
	})
}

// The laptop knows only the post's first text, whose word is lost with the author's shard.
func TestAnEditDoesNotBringBackAPostThatAllItsKnownShardsHaveLost(t *testing.T) {
	for _, name := range []string{"reworded and deleted", "deleted", "only lost"} {
		t.Run(name, func(t *testing.T) {
			beforeALoss(t, member, func(t *testing.T, l *lostShard) {
				post := l.Save(l.laptop, api.Draft{Text: l.lostWord()})
				time.Sleep(2 * time.Minute) // for the laptop's looks
				if name == "reworded and deleted" {
					Must(l.phone.Edit(l.Ctx, post.ID, api.Edit{Text: l.words[0]}))
					l.Drain(l.phone)
				}
				if name != "only lost" {
					l.delete(l.phone, post.ID)
				}
				l.lose(l.phone)
				Offline(l.laptop, true)
				Must(l.laptop.Edit(l.Ctx, post.ID, api.Edit{Text: l.words[1]}))
				Offline(l.laptop, false)
				time.Sleep(time.Minute)
				l.expectNothingUnder(l.words[:2]...)
				pending := Must(l.laptop.Pending(l.Ctx))
				if name == "reworded and deleted" {
					l.ExpectListed(l.laptop)
					return
				} else if len(pending) != 1 || pending[0].Held != api.ByLoss {
					t.Fatalf("pending: %+v", pending)
				}
				if name == "deleted" {
					Must(l.laptop.Cancel(l.Ctx, pending[0].ID))
					l.ExpectListed(l.laptop)
					return
				}
				Must(l.laptop.Confirm(l.Ctx, pending[0].ID))
				l.Drain(l.laptop)
				time.Sleep(Due)
				l.ExpectShown(l.words[1], post)
			})
		})
	}
}

func TestACancelledPostCannotBeEditedAfterALoss(t *testing.T) {
	beforeALoss(t, member, func(t *testing.T, l *lostShard) {
		l.lose(l.phone)
		Offline(l.laptop, true)
		post := l.Pend(l.laptop, api.Draft{Text: l.words[0]})
		Must(l.laptop.Cancel(l.Ctx, post.ID))
		Offline(l.laptop, false)
		time.Sleep(Due)
		if _, err := l.laptop.Edit(l.Ctx, post.ID, api.Edit{Text: l.words[1]}); !errors.Is(err, api.ErrNotFound) {
			t.Errorf("the edit: %v", err)
		}
		l.expectNothingUnder(l.words[:2]...)
	})
}
