package hostile

import (
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/dht/overlay"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// startWithChild starts a network in which the word has handed over the present, and returns the shard that takes it.
func (w *world) startWithChild() shard.Shard {
	present := shard.Handover{Range: shard.RangeAt(posting.OrderAt(time.Now()), 8)}
	w.plant(w.members, shard.Entry{Shard: wordShard(), Handover: present})
	w.start()
	return wordShard().Child(present, 0)
}

// move sends a record to an honest replica of a child, and reports whether it was taken.
func (w *world) move(from *agent, child shard.Shard, raw []byte) bool {
	move := wire.Request[wire.Move]{Body: wire.Move{Parent: wordShard(), Shard: child, Records: [][]byte{raw}}}
	reply, err := ask(w.ctx, from, wire.MoveMethod, honestOf(w.replicas(child))[0].peer(), move)
	return err == nil && reply.Serving
}

// A move needs no admission, so it must be for a hand-over that the parent really made.
func TestMovesNeedAHandover(t *testing.T) {
	simulate(t, 8, func(w *world) {
		w.corrupt(w.replicas(wordShard())[:1])
		w.start()
		a := w.replicas(wordShard())[0].agent
		post := a.post(time.Now(), word)
		child := wordShard().Child(shard.Handover{Range: shard.RangeAt(post.ID.Order(), 8)}, 0)
		move := wire.Request[wire.Move]{Body: wire.Move{Parent: wordShard(), Shard: child, Records: [][]byte{post.Raw}}}
		for _, d := range honestOf(w.replicas(child)) {
			if _, err := ask(w.ctx, a, wire.MoveMethod, d.peer(), move); err == nil || len(w.entries(d, child)) > 0 {
				w.Error("a replica took the move")
			}
		}
	})
}

func TestMovesTakeNoForgery(t *testing.T) {
	eachForgery(t, func(w *world, kind forgery) {
		mover := w.replicas(wordShard())[:1]
		w.corrupt(mover)
		child, a := w.startWithChild(), mover[0].agent
		genuine := must(posting.Signer{Network: w.rules.ID(), Secret: w.writer.Key}.Post(time.Now(), word))
		if w.move(a, child, kind.make(a, genuine)) || !w.move(a, child, genuine.Raw) {
			w.Error("a child took the forgery, or refused the genuine post")
		}
	})
}

// A move needs no admission, so anyone else could beat the rate with one.
func TestOnlyTheParentsHoldersCanMove(t *testing.T) {
	simulate(t, 16, func(w *world) {
		stranger := w.from(wordShard().Position())[overlay.RoutePeers+3:][:1]
		w.corrupt(stranger)
		child, a := w.startWithChild(), stranger[0].agent
		time.Sleep(3 * time.Minute) // members that are new to a table do not push a signer out
		if w.move(a, child, a.post(time.Now(), word).Raw) {
			w.Error("a child took a stranger's post")
		}
	})
}

// Each of these ranges is one that a shard could have split off.
func TestOneReplicaAddsNoHandoverHoweverCredible(t *testing.T) {
	simulate(t, 12, func(w *world) {
		const offered = 100
		old := func(i int) shard.Entry {
			return shard.Entry{Shard: wordShard(), Handover: shard.Handover{Range: shard.RangeAt(uint64(i)<<32, 32)}}
		}
		replicas := w.replicas(wordShard())
		w.corrupt(replicas[:1], peddle(func(*agent, ring.Arc) (wares []wire.Stocked) {
			for i := range offered {
				wares = append(wares, stocked(old(i+1)))
			}
			return wares
		}))
		w.plantNewer()
		w.plant(w.from(wordShard().Position())[:overlay.RoutePeers], old(0))
		w.start()
		time.Sleep(due)
		if added := w.handoversOn(replicas[1]) - 1; added != 0 {
			w.Errorf("a replica took %d of %d", added, offered)
		}
	})
}

func TestAnOldCopyOfADrainedRangeIsNotFetchedBack(t *testing.T) {
	simulate(t, 8, func(w *world) {
		const posts = 1000
		h, holders := anHourAgo(38), w.from(wordShard().Position())[:overlay.RoutePeers]
		saved := w.plantInChildren(h, posts)
		w.plant(holders, shard.Entry{Shard: wordShard(), Handover: h})
		stale := w.entries(w.replicas(wordShard().Child(h, 0))[0], wordShard().Child(h, 0))
		for i := range stale {
			stale[i].Shard = wordShard()
		}
		w.start()
		w.plant(holders[4:5], stale...)
		w.restart(holders[4])
		for range 40 {
			time.Sleep(time.Second / 2)
			if held := len(w.entries(holders[0], wordShard())); held > 1 {
				w.Fatalf("a replica has %d of the posts again", held-1)
			}
		}
		w.expect(saved)
	})
}
