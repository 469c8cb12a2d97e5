package overlay

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/murmur-search/murmur/internal/peerid"
	"github.com/murmur-search/murmur/internal/standing"
)

// A network whose members have all lost their baselines has nobody to borrow from. Its former members then ask everyone
// that they remember, and everyone that those do. If all answer and none has a baseline, no side can be going on,
// and the last members take each other for their baseline. model/revive.pml checks the rule.

const (
	// searchTime bounds both passes of a search. Nobody can gain a baseline and lose it again so fast.
	searchTime = standing.Term
	// stuckFor is how long a peer has no level before it gives its baseline up for the others' sake.
	stuckFor = 2 * standing.Term
)

// revival is this peer's part in that.
type revival struct {
	// fellows are the members of its replica sets, or nil until the overlay's user has named them.
	fellows []peerid.Peer
	// adopted says that its baseline is the outcome of a search, and has yet to give a level.
	adopted bool
	// levelAt is the running time at which it started, or was last seen to have a level.
	levelAt time.Duration
	// asked says that another peer has searched since this one last did.
	asked bool
	// baseless says that its last census found only borrowers, whose tables can never give a level.
	baseless bool
	// unheard are those whom its last search waited for, and retired those of whom its operator has said that it need not.
	unheard []peerid.Peer
	retired []peerid.ID
}

// Acquaint names the peers that this one has shared replica sets with. Among them are its last neighbours.
func (o *Overlay) Acquaint(fellows []peerid.Peer) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.revival.fellows = append([]peerid.Peer{}, fellows...)
}

// wasMember reports whether this peer has ever signed a record.
func (o *Overlay) wasMember() bool { return o.own.record.Incarnation > 0 }

func (o *Overlay) past() Past {
	if o.revival.fellows == nil || !o.wasMember() || o.shelf != nil || o.level() != standing.CutOff {
		return Past{Status: o.status()}
	}
	known := slices.Clone(o.revival.fellows)
	for _, c := range o.contacts.list {
		known = append(known, c.Peer)
	}
	known = append(known, o.voters()...)
	past := Past{Status: o.status(), Stuck: true, Blank: !o.table.loaded || o.revival.adopted}
	for _, p := range known {
		if !slices.Contains(o.revival.retired, p.ID) {
			past.Known = appendLast(past.Known, p, wholeTable)
		}
	}
	return past
}

func (o *Overlay) servePast(peerid.Peer, Empty) (Past, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.revival.asked = true
	return o.past(), nil
}

// revive follows a round that has ended without a level.
func (o *Overlay) revive(ctx context.Context) {
	o.mu.Lock()
	r, own, state := &o.revival, o.past(), o.footing.state
	began := o.clock.Elapsed()
	worthIt := own.Stuck && !r.adopted && (own.Blank || r.baseless || r.asked && o.clock.Running()-r.levelAt > stuckFor)
	first := pasts{o.id: {o.self.Peer, own}}
	found := maps.Clone(first)
	r.asked = false
	o.mu.Unlock()
	// A baseline may pass from one who has yet to answer to one who has, so all are asked twice.
	if !worthIt || !o.search(ctx, first) || !o.search(ctx, found) || !maps.EqualFunc(first, found, answeredPast.agrees) {
		return
	}

	o.mu.Lock()
	defer o.mu.Unlock()
	if state != o.footing.state || !o.past().Stuck || own.Blank == o.table.loaded || o.clock.Elapsed()-began > searchTime {
		return
	}
	switch blank := found.count(func(p Past) bool { return p.Blank }); {
	case !own.Blank && (blank > 0 || r.baseless):
		o.log.Warn("no peer has a standing and some have lost their baselines, so this one gives up its own")
		r.fellows = own.Known
		o.dropOut()
		o.table = newTable(o.self.Pos)
		o.startStanding(standing.New(o.self, o.now()))
	case blank == len(found) && found.allLeadTo(o.id):
		o.log.Warn("no member is left, so the last ones start the network again", "members", len(found))
		o.table = newTable(o.self.Pos)
		o.table.reach, o.table.loaded, r.adopted = [2]uint64{halfRing, halfRing}, true, true
		o.startStanding(standing.Restore(o.self, found.baseline(o.now()), o.Place, o.now()))
		o.wakeRounds.Raise()
	default:
		return
	}
	o.unsaved.arc = true
	o.tableChanged()
	o.saveSoon()
}

// pasts are the answers of a search, and where each came from.
type pasts map[peerid.ID]answeredPast

type answeredPast struct {
	from peerid.Peer
	Past
}

func (p answeredPast) agrees(other answeredPast) bool { return p.Blank == other.Blank }

// search adds everyone that those found know, and reports whether all of them have answered that they are stuck.
func (o *Overlay) search(ctx context.Context, found pasts) bool {
	tried := map[peerid.Peer]bool{}
	for {
		wave := slices.DeleteFunc(found.unheard(), func(p peerid.Peer) bool { return tried[p] || !o.admissible(p) })
		if len(wave) == 0 || len(tried)+len(wave) > wholeTable {
			o.mu.Lock()
			defer o.mu.Unlock()
			o.revival.unheard = found.unheard()
			return len(o.revival.unheard) == 0
		}
		replies := make([]*Past, len(wave))
		var asking sync.WaitGroup
		for i, p := range wave {
			tried[p] = true
			asking.Go(func() {
				if past, err := ask(ctx, o.router, PastMethod, p, Empty{}, 2*o.patience()); err == nil {
					replies[i] = &past
				}
			})
		}
		asking.Wait()
		for i, past := range replies {
			if past != nil && (!past.Stuck || len(past.Known) > wholeTable) {
				return false
			} else if past != nil {
				found[wave[i].ID] = answeredPast{wave[i], *past}
			}
		}
	}
}

// unheard returns each address of those who are known to someone and have not answered.
func (found pasts) unheard() []peerid.Peer {
	unheard := map[peerid.Peer]bool{}
	for _, past := range found {
		for _, p := range past.Known {
			if _, heard := found[p.ID]; !heard {
				unheard[p] = true
			}
		}
	}
	return slices.Collect(maps.Keys(unheard))
}

func (found pasts) count(which func(Past) bool) (n int) {
	for _, past := range found {
		n += btoi(which(past.Past))
	}
	return n
}

// allLeadTo reports whether a search by any of those found would find id. They then all find the same peers.
// Otherwise id left before the others, who have forgotten it.
func (found pasts) allLeadTo(id peerid.ID) bool {
	knowers := map[peerid.ID][]peerid.ID{}
	for knower, past := range found {
		for _, p := range past.Known {
			knowers[p.ID] = append(knowers[p.ID], knower)
		}
	}
	leading := []peerid.ID{id}
	for i := 0; i < len(leading); i++ {
		for _, knower := range knowers[leading[i]] {
			leading = appendLast(leading, knower, len(found))
		}
	}
	return len(leading) == len(found)
}

// baseline is the one that they would have if all had just resigned together, during a split.
func (found pasts) baseline(now standing.Time) standing.Saved {
	saved := standing.Saved{WholeAt: 1, Enrolled: now.Unix, Split: true}
	for _, past := range found {
		saved.Seats = append(saved.Seats, standing.SavedSeat{Peer: past.from, LeftAt: now.Unix})
	}
	return saved
}
