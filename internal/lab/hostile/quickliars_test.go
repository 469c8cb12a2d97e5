package hostile

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/dht/overlay"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
	"github.com/murmur-search/murmur/internal/lab/simnet"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// amongQuickLiars has the first four, five or six holders lie. No honest one is cut off or late: the liars only have
// quicker links.
func amongQuickLiars(t *testing.T, lies func() []trick, test func(*world)) {
	for liars := 4; liars <= 6; liars++ {
		t.Run(fmt.Sprint(liars), func(t *testing.T) {
			simulate(t, 12, func(w *world) {
				w.corrupt(w.from(wordShard().Position())[:liars], lies())
				test(w)
			})
		})
	}
}

func TestQuickLiarsHideNoPost(t *testing.T) {
	amongQuickLiars(t, emptyPages, func(w *world) {
		post := must(w.signerOf(w.writer).Post(time.Now().Add(-time.Hour), word))
		w.plantOnHolders(shard.Entry{Shard: wordShard(), Record: post})
		w.start()
		w.expect([]string{post.ID.String()})
	})
}

func TestQuickLiarsShowNoDeletedPost(t *testing.T) {
	amongQuickLiars(t, resurrect, func(w *world) {
		w.start()
		saved := w.publish(3)
		w.delete(saved[0])
		time.Sleep(due)
		w.expect(saved[1:])
	})
}

// A contact that is the first with a ticket can keep the honest holders' letters.
func TestFourLiarsAndAContactThatKeepsLettersHideNoPost(t *testing.T) {
	simulate(t, 12, func(w *world) {
		members := w.from(wordShard().Position())
		w.corrupt(members[:4], emptyPages())
		// It comes to the same if those never leave.
		w.corrupt(members[4:7], shun(transport.ErrSilent, always, wire.AheadMethod.Code))
		w.slowDown(members[4:7])
		post := must(w.signerOf(w.writer).Post(time.Now().Add(-time.Hour), word))
		w.plantOnHolders(shard.Entry{Shard: wordShard(), Record: post})
		w.start()
		w.expect([]string{post.ID.String()})
	})
}

// slowDown gives devices that play honest ones an honest link.
func (w *world) slowDown(devices []*device) {
	for _, d := range devices {
		d.Delay = honestDelay / 2
		d.host.SetLink(simnet.Link{Delay: d.Delay})
	}
}

// The honest pages end before they are full, as those of a long scan do, and the liars say that nothing lies below.
func TestFourLiarsCutNoListShort(t *testing.T) {
	simulate(t, 12, func(w *world) {
		var saved []string
		var end posting.ID
		for i := range 5 {
			post := must(w.signerOf(w.writer).Post(time.Now().Add(-time.Duration(i+1)*time.Hour), word))
			w.plantOnHolders(shard.Entry{Shard: wordShard(), Record: post})
			if saved = append(saved, post.ID.String()); i == 2 {
				end = post.ID
			}
		}
		members := w.from(wordShard().Position())
		w.corrupt(members[:4], emptyPages())
		w.corrupt(members[4:7], onPages(func(_ *agent, read *wire.Read, page *wire.Page) {
			if read.High.Compare(end) >= 0 {
				omit(page, func(ref wire.Ref) bool { return ref.Order() < end.Order() })
				page.Floor = end
			}
		}))
		w.start()
		w.expect(saved)
	})
}

func (w *world) hideHandovers(liars, honest, handovers int) error {
	var saved []string
	for i := range handovers {
		post := must(w.signerOf(w.writer).Post(time.Now().Add(-time.Duration(i+1)*24*time.Hour), word))
		w.plantIn(w.plantHandover(wordShard(), post.ID, 40), post)
		saved = append(saved, post.ID.String())
	}
	members := w.from(wordShard().Position())
	w.corrupt(members[:liars], emptyPages())
	w.corrupt(members[liars+honest:7], shun(transport.ErrSilent, always, wire.ReadMethod.Code))
	w.start()
	return w.silentlyWrong(saved)
}

func TestFourLiarsHideNoHandover(t *testing.T) {
	for _, c := range []struct{ honest, handovers int }{{1, 1}, {1, 5}, {2, 4}, {2, 5}, {3, 5}} {
		t.Run(fmt.Sprint(c.honest, " honest show ", c.handovers), func(t *testing.T) {
			simulate(t, 12, func(w *world) { w.check(w.hideHandovers(4, c.honest, c.handovers)) })
		})
	}
}

// To look into the children of what five deny would cost a round wherever one holder is an inventor.
func TestKnownBugFiveLiarsHideAHandover(t *testing.T) {
	simulate(t, 12, func(w *world) { knownbug.Always(w.T, func() error { return w.hideHandovers(5, 2, 1) }) })
}

// To the reader that looks the same as four liars, until it has asked the children.
func TestAnInventorBesideTwoSleepersFlagsNoSearch(t *testing.T) {
	for _, kind := range inventions() {
		t.Run(kind.name, func(t *testing.T) {
			simulate(t, 12, func(w *world) {
				w.ignoreReadsAt(w.holdersOf(wordShard())[5:])
				w.expect(w.publishAmid(1, kind))
			})
		})
	}
}

// The first four contacts that are asked pass over the word's replicas, and name accomplices. The others are slower.
func TestFourQuickContactsHideNoPostsPastAnHonestOne(t *testing.T) {
	simulate(t, 40, func(w *world) {
		var armed atomic.Bool
		var asked atomic.Int32
		members := w.from(wordShard().Position())
		lies := func() bool { return armed.Load() && asked.Add(1) <= ring.Confirming }
		lie := routeLie{apply: func(_ lookupCall, reply *overlay.LookupReply, _ *wire.Advice) {
			for i := range reply.Peers {
				reply.Peers[i] = members[ring.Replicas+i].peer()
			}
		}}
		slowIfTrue := on(overlay.LookupMethod, func(c lookupCall) (overlay.LookupReply, error) {
			reply, err := c.honest()
			if slices.Contains(reply.Peers, members[0].peer()) {
				async.Sleep(c.ctx, 2*honestDelay)
			}
			return reply, err
		})
		w.corrupt(members[ring.Replicas:], []trick{slowIfTrue}, lieWhen(lies, lie))
		w.reader.host.SetLink(simnet.Link{Delay: 4 * hostileDelay})
		w.start()
		saved := w.publish(3)
		time.Sleep(due)
		armed.Store(true)
		for range 5 {
			asked.Store(0)
			w.check(w.silentlyWrong(saved))
			time.Sleep(lureLasts)
		}
	})
}
