package purges_test

import (
	"errors"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/disk/store"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

// lostShard is a network in which the holders of an author's shard can die, and leave those of some words.
type lostShard struct {
	*World
	// members are in ring order from the shard.
	members       []*Peer
	phone, laptop *Peer
	words         []string
	// returnAsMembers is how bringBack starts the holders.
	returnAsMembers bool
}

const shardHolders = 7

// beforeALoss has as give the author on a device.
func beforeALoss(t *testing.T, as func(*Peer) api.Peer, test func(*testing.T, *lostShard)) {
	InWorld(t, 16, 100, func(t *testing.T, w *World) { test(t, newLostShard(w, as)) })
}

func newLostShard(w *World, as func(*Peer) api.Peer) *lostShard {
	l := &lostShard{World: w, members: slices.Clone(w.Peers), phone: w.Phone()}
	l.laptop = w.LaptopOf(l.phone)
	sortFromHomeOf(keyOf(w, as(l.phone)), l.members)
	l.words = slices.DeleteFunc(Numbered("word", 200), func(word string) bool {
		return !l.survives(shard.Word(word).Shard)
	})
	return l
}

func (l *lostShard) survives(s shard.Shard) bool {
	at := s.Position()
	return l.members[shardHolders+4].PlaceFrom(at) < l.members[shardHolders-1].PlaceFrom(at)
}

// lose kills the shard's holders and some devices, and has the operators accept that.
func (l *lostShard) lose(devices ...*Peer) {
	l.kill(devices...)
	l.AcceptLoss(l.members[shardHolders:])
}

// kill leaves the shard's range flagged.
func (l *lostShard) kill(devices ...*Peer) {
	time.Sleep(Due)
	for _, p := range append(devices, l.members[:shardHolders]...) {
		l.Kill(p)
	}
	left := l.members[shardHolders:]
	l.Peers = slices.Concat(left, slices.DeleteFunc(l.Peers, func(p *Peer) bool { return slices.Contains(left, p) }))
	time.Sleep(2 * Due)
	l.Retire(left, l.members[:shardHolders])
	time.Sleep(time.Minute)
}

func (l *lostShard) expectNothingUnder(words ...string) {
	l.T.Helper()
	time.Sleep(Due)
	for _, word := range words {
		l.ExpectShown(word)
	}
}

func (l *lostShard) delete(p *Peer, id string) {
	l.Eventually("the delete is saved", func() bool { return Must(p.Delete(l.Ctx, id, "")) == api.Saved })
}

func member(p *Peer) api.Peer { return p }

func TestAPurgeReachesThePostsThatTheirAuthorsShardHasLost(t *testing.T) {
	for name, as := range map[string]func(*Peer) api.Peer{"a member's": member, "an app's": App} {
		t.Run(name, func(t *testing.T) {
			beforeALoss(t, as, func(_ *testing.T, l *lostShard) {
				for _, word := range l.words[:5] {
					Must(as(l.phone).Publish(l.Ctx, api.Draft{Text: word}))
				}
				l.Drain(l.phone)
				others := l.Save(l.members[shardHolders], api.Draft{Text: l.words[0]})
				l.lose(l.phone)
				l.Purge(as(l.laptop), api.Purge{All: true})
				l.expectNothingUnder(l.words[1:5]...)
				l.ExpectShown(l.words[0], others)
			})
		})
	}
}

// The shard has also lost the purge in whose epoch the phone signs old dates, before the loss and after it.
func TestAPurgeAfterALossTakesThePostsOfALostEpoch(t *testing.T) {
	beforeALoss(t, member, func(_ *testing.T, l *lostShard) {
		old := time.Now().Add(-time.Hour)
		l.Purge(l.phone, api.Purge{All: true})
		l.Purge(l.phone, api.Purge{All: true})
		l.Save(l.phone, api.Draft{Text: l.words[0], Time: old})
		l.lose(l.phone)
		l.Purge(l.laptop, api.Purge{All: true})
		l.expectNothingUnder(l.words[0])
		l.Start(l.phone)
		l.Save(l.phone, api.Draft{Text: l.words[1], Time: old})
		l.Kill(l.phone)
		l.Purge(l.laptop, api.Purge{All: true})
		l.expectNothingUnder(l.words[1])
	})
}

func TestAnotherDeviceDeletesAndEditsWhatTheAuthorsShardHasLost(t *testing.T) {
	beforeALoss(t, member, func(t *testing.T, l *lostShard) {
		deleted, edited := l.Save(l.phone, api.Draft{Text: l.words[0]}), l.Save(l.phone, api.Draft{Text: l.words[1]})
		editedElsewhere := l.Save(l.laptop, api.Draft{Text: l.words[2]})
		Must(l.phone.Edit(l.Ctx, editedElsewhere.ID, api.Edit{Text: l.words[3]}))
		Must(l.phone.SetProfile(l.Ctx, api.ProfileDraft{Username: l.survivingName()}))
		l.Drain(l.phone)
		Offline(l.phone, true)
		unsent := l.Pend(l.phone, api.Draft{Text: "unsent"})
		l.lose(l.phone)

		_, err := api.Export(l.Ctx, l.laptop, "", io.Discard)
		if err == nil || !strings.Contains(err.Error(), "lost posts from before") {
			t.Errorf("an export under the gap: %v", err)
		}
		if _, err := l.laptop.Edit(l.Ctx, unsent.ID, api.Edit{Text: "never"}); !errors.Is(err, api.ErrNotFound) {
			t.Errorf("the edit of a post that is nowhere: %v", err)
		}
		l.delete(l.laptop, deleted.ID)
		l.delete(l.laptop, editedElsewhere.ID)
		Must(l.laptop.Edit(l.Ctx, edited.ID, api.Edit{Text: l.words[4]}))
		Must(l.laptop.RemoveProfile(l.Ctx, ""))
		l.Drain(l.laptop)
		l.expectNothingUnder(l.words[:4]...)
		l.ExpectShown(l.words[4], edited)
		if people := Must(l.Peers[0].People(l.Ctx, api.Request{Query: l.survivingName()})); len(people.Results) > 0 {
			t.Errorf("the removed profile is found: %+v", people.Results)
		}
	})
}

func (l *lostShard) survivingName() string {
	isLost := func(name string) bool { return !l.survives(shard.Username(name).Shard) }
	return slices.DeleteFunc(Numbered("heron", 200), isLost)[0]
}

func TestADeleteUnderAFlagWaitsForAnEditThatWasLost(t *testing.T) {
	beforeALoss(t, member, func(_ *testing.T, l *lostShard) {
		edited, plain := l.Save(l.laptop, api.Draft{Text: l.words[0]}), l.Save(l.laptop, api.Draft{Text: l.words[1]})
		Must(l.phone.Edit(l.Ctx, edited.ID, api.Edit{Text: l.words[2]}))
		l.Drain(l.phone)
		l.kill(l.phone)
		Must(l.laptop.Delete(l.Ctx, edited.ID, ""))
		l.delete(l.laptop, plain.ID)
		time.Sleep(time.Minute)
		l.AcceptLoss(l.members[shardHolders:])
		l.Drain(l.laptop)
		l.expectNothingUnder(l.words[:3]...)
	})
}

func TestAnAppsPurgeTakesThePostsOfALostEpoch(t *testing.T) {
	beforeALoss(t, App, func(_ *testing.T, l *lostShard) {
		l.Purge(App(l.phone), api.Purge{All: true})
		Must(App(l.phone).Publish(l.Ctx, api.Draft{Text: l.words[0], Time: time.Now().Add(-time.Hour)}))
		l.Drain(l.phone)
		l.lose(l.phone)
		l.Purge(App(l.laptop), api.Purge{All: true})
		l.expectNothingUnder(l.words[0])
	})
}

// Each made-up id has the peer ask the whole ring.
func TestSeekingStraysStarvesNoOtherWriteOrSearch(t *testing.T) {
	beforeALoss(t, App, func(t *testing.T, l *lostShard) {
		key, old := posting.Signer{Secret: AppSecret}, time.Now().Add(-time.Hour)
		gateway := l.AddWriter(256_000)
		l.lose()
		l.Save(gateway, api.Draft{Text: l.words[0]})
		for i := range 25 {
			go func() { _, _ = App(gateway).Delete(l.Ctx, Must(key.Post(old, MarksFor(i+1))).ID.String(), "") }()
		}
		for i := range 10 {
			time.Sleep(2 * time.Second)
			post := Must(gateway.Publish(l.Ctx, api.Draft{Text: l.words[0] + MarksFor(i)}))
			answer := Must(gateway.Search(l.Ctx, api.Request{Query: l.words[0]}))
			if post.State != api.Saved || answer.Partial {
				t.Errorf("post %d is %s, and the search is partial: %t", i, post.State, answer.Partial)
			}
		}
	})
}

// Nobody could show the purge that post, and those who bring it back do not hold its author's shard.
func TestAPurgedPostThatReturnsWithItsWordsHoldersAloneIsDeleted(t *testing.T) {
	InWorld(t, 30, 100, func(_ *testing.T, w *World) {
		l := newLostShard(w, member)
		holders := l.members[15 : 15+shardHolders]
		words := Numbered("word", 5000)
		word := words[slices.IndexFunc(words, func(word string) bool {
			at := shard.Word(word).Shard.Position()
			return holders[0].PlaceFrom(at) < l.members[14].PlaceFrom(at)
		})]
		l.Save(l.phone, api.Draft{Text: word})
		time.Sleep(Due)
		lost := slices.Concat(l.members[:shardHolders], holders)
		left := slices.Concat(l.members[shardHolders:15], l.members[22:])
		for _, p := range append(lost, l.phone) {
			l.Kill(p)
		}
		l.Peers = slices.Concat(left, lost, []*Peer{l.phone, l.laptop})
		time.Sleep(2 * Due)
		l.Retire(left, lost)
		time.Sleep(time.Minute)
		l.AcceptLoss(left)
		l.Purge(l.laptop, api.Purge{All: true})
		for _, p := range holders {
			l.Start(p)
		}
		time.Sleep(5 * time.Minute)
		l.ExpectShown(word)
	})
}

// deleteBesideALostEdit has four of the seven holders come back with the post's first version.
func (l *lostShard) deleteBesideALostEdit(word string) {
	post := l.Save(l.laptop, api.Draft{Text: word})
	time.Sleep(2 * time.Minute)
	signed := Must(l.laptop.Search(l.Ctx, api.Request{Query: word})).Results[0]
	first := Must(posting.Assemble(l.laptop.Rules().ID(), signed.Signed, signed.Signature))
	stale := []shard.Shard{shard.Author(first.Author, shard.Posts)}
	if !l.survives(shard.Word(word).Shard) {
		stale = append(stale, shard.Word(word).Shard)
	}
	Must(l.phone.Edit(l.Ctx, post.ID, api.Edit{Text: l.words[1]}))
	l.Drain(l.phone)
	time.Sleep(Due)
	lost, left := l.members[:ring.Quorum], l.members[ring.Quorum:]
	for _, p := range append([]*Peer{l.phone}, l.members[:shardHolders]...) {
		l.Kill(p)
	}
	l.Peers, l.Tune = slices.Concat(l.members[shardHolders:], l.members[:shardHolders], []*Peer{l.laptop}), nil
	for _, p := range l.members[ring.Quorum:shardHolders] {
		st := p.Disk.Open()
		for _, in := range stale {
			key, value := (&shard.Entry{Shard: in, Record: first}).Encode()
			Must(0, st.Update(func(w store.Writer) error { return w.Put(store.Postings, key[:], value) }))
		}
		Must(0, st.Close())
		l.Start(p)
	}
	time.Sleep(2 * Due)
	l.Retire(left, lost)
	time.Sleep(time.Minute)
	Must(l.laptop.Delete(l.Ctx, post.ID, ""))
	time.Sleep(time.Minute)
	l.AcceptLoss(left)
	l.Drain(l.laptop)
}

func TestADeleteUnderAFlagFindsAnEditThatOnlyTheLostHoldersHad(t *testing.T) {
	beforeALoss(t, member, func(_ *testing.T, l *lostShard) {
		l.deleteBesideALostEdit(l.words[0])
		l.expectNothingUnder(l.words[:2]...)
	})
}

func TestKnownBugADeleteMissesAnEditThatItsShardAndTheOldWordHaveLost(t *testing.T) {
	beforeALoss(t, member, func(t *testing.T, l *lostShard) {
		l.deleteBesideALostEdit(l.wordBesideTheShard())
		knownbug.Always(t, func() error { return l.showsAsWhole(l.words[1]) })
	})
}

// wordBesideTheShard returns one that has the very holders of the author's shard.
func (l *lostShard) wordBesideTheShard() string {
	words := Numbered("lost", 2000)
	return words[slices.IndexFunc(words, func(word string) bool {
		at := shard.Word(word).Shard.Position()
		return !slices.ContainsFunc(l.members, func(p *Peer) bool { return p.PlaceFrom(at) < l.members[0].PlaceFrom(at) })
	})]
}
