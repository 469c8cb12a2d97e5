package hostile

import (
	"crypto/ed25519"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
)

// tendedIn is enough for the first sweep to split a shard, and for the drain to drop what it has moved.
const tendedIn = 150 * time.Second

func danShard() shard.Shard { return shard.Username("dan").Shard }

func (w *world) plantIn(s shard.Shard, records ...*posting.Record) {
	var entries []shard.Entry
	for _, record := range records {
		entries = append(entries, shard.Entry{Shard: s, Record: record})
	}
	w.plant(w.holdersOf(s), entries...)
}

// plantHandover has a shard hand a record's range over, and returns the child.
func (w *world) plantHandover(s shard.Shard, id posting.ID, depth uint8) shard.Shard {
	h := shard.Handover{Range: shard.RangeAt(id.Order(), depth)}
	w.plant(w.holdersOf(s), shard.Entry{Shard: s, Handover: h})
	return s.Child(h, id.Order())
}

// plantChild has a home hand a record's range to a child whose position passes for a home of some content.
func (w *world) plantChild(home shard.Shard, id posting.ID, content shard.Content) (child, falseHome shard.Shard) {
	for depth := uint8(1); ; depth++ {
		child = home.Child(shard.Handover{Range: shard.RangeAt(id.Order(), depth)}, 0)
		if falseHome = (shard.Shard{Home: child.Position()}); falseHome.Content() == content {
			return w.plantHandover(home, id, depth), falseHome
		}
	}
}

// profilesAbove returns more strangers' profiles than a shard keeps.
func (w *world) profilesAbove(id posting.ID) (profiles []*posting.Record) {
	for i := 0; len(profiles) <= shard.SmallCapacity; i++ {
		signer := posting.Signer{Network: w.rules.ID(), Secret: ed25519.NewKeyFromSeed(fmt.Appendf(nil, "name%28d", i))}
		if posting.ID(signer.Key()).Compare(id) > 0 {
			profiles = append(profiles, must(signer.Profile(1, "x", "", "")))
		}
	}
	return profiles
}

func (w *world) searchForDan() (found, partial bool) {
	answer := must(w.reader.People(w.ctx, api.Request{Query: "dan"}))
	return len(answer.Results) == 1, answer.Partial
}

func (w *world) expectDan() {
	w.Helper()
	if found, partial := w.searchForDan(); !found || partial {
		w.Errorf("found: %t, partial: %t", found, partial)
	}
}

func (w *world) expectNoHandover(s shard.Shard) {
	w.Helper()
	if slices.ContainsFunc(w.entries(w.replicas(s)[0], s), func(e shard.Entry) bool { return e.Record == nil }) {
		w.Error("the shard has split")
	}
}

func TestAFullFalseHomeErasesNoProfile(t *testing.T) {
	for name, first := range map[string]bool{"in its shard": false, "written to the false home first": true} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 8, func(w *world) {
				dan := must(w.signerOf(w.writer).Profile(1, "dan", "", ""))
				child, falseHome := w.plantChild(danShard(), dan.ID, shard.People)
				if w.plantIn(child, dan); first {
					w.plantIn(falseHome, dan)
				}
				w.plantIn(falseHome, w.profilesAbove(dan.ID)...)
				w.start()
				time.Sleep(tendedIn)
				w.expectDan()
				w.expectNoHandover(falseHome)
			})
		})
	}
}

func TestAProfileThatAFalseHomeHasMovedIsFoundAgain(t *testing.T) {
	simulate(t, 20, func(w *world) {
		dan := must(w.signerOf(w.writer).Profile(1, "dan", "", ""))
		_, falseHome := w.plantChild(danShard(), dan.ID, shard.People)
		w.plantIn(w.plantHandover(w.plantHandover(falseHome, dan.ID, 1), dan.ID, 40), dan)
		w.start()
		if found, partial := w.searchForDan(); !found && !partial {
			w.Error("a whole answer lacks the profile")
		}
		time.Sleep(due)
		w.expectDan()
		time.Sleep(tendedIn)
		w.expectDan()
	})
}

func TestAFalseHomeBringsNoDeletedPostBack(t *testing.T) {
	simulate(t, 20, func(w *world) {
		post := must(w.signerOf(w.writer).Post(time.Now().Add(-time.Hour), word))
		_, falseHome := w.plantChild(wordShard(), post.ID, shard.Posts)
		w.plantIn(wordShard(), post)
		w.plantIn(w.plantHandover(falseHome, post.ID, 1), must(w.signerOf(w.writer).Tombstone(post.ID)))
		w.start()
		if found, partial := w.search(w.reader, word); len(found) > 0 && !partial {
			w.Error("a whole answer shows the deleted post")
		}
		time.Sleep(tendedIn)
		w.expect(nil)
	})
}

func TestAFalseHomesHandoverStopsNoLane(t *testing.T) {
	simulate(t, 20, func(w *world) {
		lanes := shard.Lanes(sleepInto(time.Second).Start, 4)
		w.plant(w.holdersOf(wordShard()), shard.Entry{Shard: wordShard(), Handover: lanes})
		for _, lane := range wordShard().Children(lanes) {
			w.plantHandover(shard.Shard{Home: lane.Position()}, posting.ID{}, 1)
		}
		w.start()
		saved := w.publish(8)
		time.Sleep(due)
		w.search(w.reader, word) // which has the lanes see what their false homes have moved
		time.Sleep(due)
		w.expect(saved)
	})
}

// The stray is the oldest record at the child's position, and outside its range.
func TestAStrayInAFalseHomeKeepsNoChildFromSplitting(t *testing.T) {
	simulate(t, 8, func(w *world) {
		signer, at := w.signerOf(w.writer), posting.FirstAt(anHourAgo(30).Range.Start)
		child := w.plantHandover(wordShard(), at, 30)
		var posts []*posting.Record
		for i := range time.Duration(shard.SmallCapacity + 1) {
			posts = append(posts, must(signer.Post(at.Time().Add(i*time.Millisecond), word)))
		}
		w.plantIn(child, posts...)
		old := must(signer.Post(at.Time().Add(-time.Hour), word))
		w.plantIn(shard.Shard{Home: child.Position()}, must(signer.Tombstone(old.ID)))
		w.start()
		time.Sleep(tendedIn)
		if !slices.ContainsFunc(w.entries(w.replicas(child)[0], child), func(e shard.Entry) bool { return e.Record == nil }) {
			w.Error("the child has not split")
		}
	})
}
