package replica

import (
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/disk/store"
)

// A child and a false home share their position, and so their records. Only one of them may move those away.

const maxSites = 1024

// site is what has been found out about one position.
type site struct {
	// isHome says that a record there has named it as a home, and searched that all others have been looked at.
	isHome, searched bool
	// undone are the hand-overs of a false home whose records have been taken back, and the shard that they went to.
	undone map[shard.Handover]shard.Shard
}

func newSites() *memo[ring.Position, site] {
	return newMemo[ring.Position](maxSites, func() *site { return &site{undone: map[shard.Handover]shard.Shard{}} })
}

// showsHome reports whether an entry makes its position a home that can grow full. A card's has only that card.
func showsHome(e *shard.Entry) bool {
	return e.Shard.IsHome() && e.IsAtOwnTerm() && e.Record.Kind != posting.Card
}

// ownsPosition reports whether a shard may split, drain and pass over the records at its position.
func (k *handoverKeeper) ownsPosition(s shard.Shard) bool {
	at := s.Position()
	var known site
	if k.sites.with(at, func(one *site) { known = *one }); known.isHome || known.searched {
		return s.IsHome() == known.isHome
	}
	isHome, err := store.Read(k.r.Store, func(tx store.Reader) (found bool) {
		descend(tx, at, posting.ID{}, shard.Top(), func(_ posting.ID, v shard.Value) bool {
			if in := v.Shard(at); in.IsHome() {
				record, err := posting.Parse(v.Record())
				found = err == nil && showsHome(&shard.Entry{Shard: in, Record: record})
			}
			return !found
		})
		return found
	})
	k.sites.withAny(at, func(one *site) { one.isHome, one.searched = one.isHome || isHome, err == nil })
	return err == nil && s.IsHome() == isHome
}

// noteAtSite follows the storing of an entry.
func (k *handoverKeeper) noteAtSite(e *shard.Entry) {
	k.sites.withAny(e.Shard.Home, func(one *site) { one.isHome = one.isHome || showsHome(e) })
}

// Earlier releases let a false home split and drain, so a child may lack records that lie in the false home's children.

func falseHomeOf(child shard.Shard) shard.Shard { return shard.Shard{Home: child.Position()} }

// falseHandovers returns those at a shard's position that have yet to be undone.
func (k *handoverKeeper) falseHandovers(s shard.Shard) []shard.Handover {
	if s.IsHome() || !s.Valid() {
		return nil
	}
	held := k.handoversOf(falseHomeOf(s))
	if len(held) == 0 || !k.ownsPosition(s) {
		return nil
	}
	k.sites.with(s.Position(), func(one *site) {
		held = slices.DeleteFunc(held, func(h shard.Handover) bool { return one.undone[h] == s })
	})
	return held
}

// isRobbed reports whether a shard may lack records for that reason, and has them taken back.
// Only a request tells which child lies at a position that has been emptied.
func (k *handoverKeeper) isRobbed(s shard.Shard) bool {
	robbed := len(k.falseHandovers(s)) > 0
	if robbed {
		k.undoing.add(s, 0)
	}
	return robbed
}

func (k *handoverKeeper) undoFalseHandovers(s shard.Shard) (again time.Duration) {
	for _, h := range k.falseHandovers(s) {
		for _, child := range falseHomeOf(s).Children(h) {
			if k.takeBack(s, child, func(int) {}) != nil {
				return 0 // the next read asks again
			}
		}
		k.sites.with(s.Position(), func(one *site) { one.undone[h] = s })
	}
	return 0
}
