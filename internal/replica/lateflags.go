package replica

import (
	"maps"
	"time"

	"github.com/murmur-search/murmur/internal/async"
	"github.com/murmur-search/murmur/internal/posting"
	"github.com/murmur-search/murmur/internal/ring"
	"github.com/murmur-search/murmur/internal/shard"
	"github.com/murmur-search/murmur/internal/store"
)

// A late term's replicas cannot know what they lack, so the holders of the old posts tell them, as restorers do.
// That is only for the posts that this store had at its upgrade, since one hostile fellow can supply any others.

// retellEvery bounds how long a new or newly upgraded replica goes without the flag.
const retellEvery = time.Minute

// lateFlags is what this peer has found lacking, and has told of.
type lateFlags struct {
	*Replica
	// lacking has the homes that lack each post that has been looked into.
	lacking map[shard.Key][]ring.Position
	// told has when each home last heard so.
	told map[ring.Position]time.Time
	// met has the homes that are to hear of the end. An earlier run may have told any of them.
	met map[ring.Position]bool
}

func (r *Replica) flagLateTerms() {
	f := lateFlags{r, map[shard.Key][]ring.Position{}, map[ring.Position]time.Time{}, map[ring.Position]bool{}}
	for r.ctx.Err() == nil && f.pass() {
		async.Sleep(r.ctx, beat)
	}
}

// pass reports whether another is needed.
func (f *lateFlags) pass() bool {
	left, lacked := store.Peek(f.Store, ownLateNotesIn), map[ring.Position][]posting.ID{}
	for _, post := range left {
		_, id := shard.SplitKey(post[:])
		for _, home := range f.homesThatLack(post) {
			lacked[home] = append(lacked[home], id)
			if _, told := f.told[home]; !told && f.tellHome(home, true) { // the first pass may be long
				f.told[home] = time.Time{}
			}
		}
	}
	for home, posts := range lacked {
		if time.Since(f.told[home]) > retellEvery && f.tellHome(home, true, posts...) {
			f.told[home] = time.Now()
		}
	}
	maps.DeleteFunc(f.met, func(home ring.Position, _ bool) bool { return lacked[home] == nil && f.tellHome(home, false) })
	maps.DeleteFunc(f.told, func(home ring.Position, _ time.Time) bool { return !f.met[home] })
	return len(left)+len(f.met) > 0
}

// homesThatLack asks until it is sure, and then no more.
func (f *lateFlags) homesThatLack(post shard.Key) []ring.Position {
	homes, known := f.lacking[post]
	if known {
		return homes
	}
	value, _ := f.stored(post)
	e, err := shard.Decode(post[:], value)
	if err != nil {
		return nil
	}
	for _, term := range shard.LateTermsOf(e.Record) {
		if saved, sure := f.Courier.IsSaved(f.ctx, term.Shard, e.Record); !sure {
			return nil
		} else if !saved {
			homes = append(homes, term.Shard.Home)
		}
		f.met[term.Shard.Home] = true
	}
	f.lacking[post] = homes
	return homes
}
