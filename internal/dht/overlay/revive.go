package overlay

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/dht/standing"
)

// This file makes the searches by which a network starts again once everybody answers that it is stuck.

// searchTime bounds both passes of a search. Nobody can gain a baseline and lose it again so fast.
const searchTime = standing.Term

// revival is this peer's part in that.
type revival struct {
	// fellows are the members of its replica sets at its start, or nil until the overlay's user has named them.
	fellows []peerid.Peer
	// lastVoters are those whom it knew when it gave up its baseline, until it has one of its own again.
	lastVoters []peerid.Peer
	// callers and answerers have where each acquaintance has last searched from, and has last said that it is.
	callers, answerers map[peerid.ID]peerid.Peer
	// adopted is the size of a baseline that is the outcome of a search and has yet to give a level, or 0.
	adopted int
	// due says that another peer has searched since this one last did, or that all voters have answered in vain.
	due bool
	// unheard are those whom its last search waited for, and retired those of whom its operator has said that it need not.
	unheard []peerid.Peer
	retired []peerid.ID
}

func newRevival() revival {
	return revival{callers: map[peerid.ID]peerid.Peer{}, answerers: map[peerid.ID]peerid.Peer{}}
}

// noteLevel follows a round that has given one.
func (r *revival) noteLevel(borrowed bool) {
	if r.adopted, r.unheard, r.retired = 0, nil, nil; !borrowed {
		r.lastVoters = nil
		clear(r.callers)
		clear(r.answerers)
	}
}

// Acquaint names the peers that this one has shared replica sets with. Among them are its last neighbours.
func (o *Overlay) Acquaint(fellows []peerid.Peer) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.revival.fellows = append([]peerid.Peer{}, fellows...)
}

// wasMember reports whether this peer has ever signed a record.
func (o *Overlay) wasMember() bool { return o.own.record.Incarnation > 0 }

// acquaintances returns those who may be members, at each address that they may have. A baseline tells who is long
// gone. A peer that remembers none must wait for all of its fellows and contacts.
func (o *Overlay) acquaintances() []peerid.Peer {
	known := slices.Concat(o.revival.lastVoters, o.voters())
	forgetful := len(known) == 0
	if forgetful {
		known = slices.Clone(o.revival.fellows)
	}
	for _, c := range o.contacts.list {
		if forgetful || c.state != failed {
			known = append(known, c.Peer)
		}
	}
	for _, p := range known {
		known = append(known, cmp.Or(o.revival.callers[p.ID], p), cmp.Or(o.revival.answerers[p.ID], p))
	}
	return known
}

// noteWhere keeps an acquaintance's address.
func (o *Overlay) noteWhere(in map[peerid.ID]peerid.Peer, p peerid.Peer) {
	if slices.ContainsFunc(o.acquaintances(), func(known peerid.Peer) bool { return known.ID == p.ID }) {
		in[p.ID] = p
	}
}

func (o *Overlay) past() Past {
	r := &o.revival
	if r.fellows == nil || !o.wasMember() || o.shelf != nil || !o.baseline().Stuck(o.clock.Elapsed()) {
		return Past{Status: o.status()}
	}
	past := Past{
		Status: o.status(), Stuck: true, Addr: o.self.Addr, Adopted: r.adopted,
		Blank:    !o.table.loaded || r.adopted > 0,
		Retiring: o.footing.state.HasYetToRetire(r.retired),
	}
	for _, p := range o.acquaintances() {
		if !slices.Contains(r.retired, p.ID) {
			past.Known = appendLast(past.Known, p, wholeTable)
		}
	}
	return past
}

// of reads the answer of a peer, whose calls may have been forwarded.
func (p Past) of(asked peerid.Peer) standing.Past {
	return standing.Past{
		From:  peerid.Peer{ID: asked.ID, Addr: cmp.Or(p.Addr, asked.Addr)},
		Blank: p.Blank, Adopted: p.Adopted, Retiring: p.Retiring, Known: p.Known,
	}
}

func (o *Overlay) servePast(from peerid.Peer, _ Empty) (Past, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.revival.due = true
	o.noteWhere(o.revival.callers, from)
	return o.past(), nil
}

// revive follows a round that has not left the peer Whole.
func (o *Overlay) revive(ctx context.Context) {
	o.mu.Lock()
	r, own, state := &o.revival, o.past(), o.footing.state
	began, worthIt := o.clock.Elapsed(), own.Stuck && (own.Blank || r.due || len(r.lastVoters) > 0)
	first := standing.Pasts{o.id: own.of(o.self.Peer)}
	found := maps.Clone(first)
	r.due = false
	o.mu.Unlock()
	// A baseline may pass from one who has yet to answer to one who has, so all are asked twice.
	deadlocked := worthIt && o.search(ctx, first) && o.search(ctx, found)

	o.mu.Lock()
	defer o.mu.Unlock()
	if !deadlocked {
		state.NoDeadlock()
		return
	}
	r.due = true
	if latest := o.past(); state != o.footing.state || !latest.Stuck || latest.Blank != own.Blank ||
		!maps.EqualFunc(first, found, standing.Past.Agrees) || o.clock.Elapsed()-began > searchTime {
		return
	}
	switch state.Searched(found, o.now()) {
	case standing.Forgo:
		o.log.Warn("every member answers and none is whole, so this peer gives up its baseline")
		o.dropOut()
		o.replaceBaseline(state.Forgone(o.Place, o.now()))
	case standing.Adopt:
		o.log.Warn("no member is left, so the last ones start the network again", "members", len(found))
		o.replaceBaseline(state.Revived(found, o.Place, o.now()))
		o.table.reach, o.table.loaded, r.adopted = [2]uint64{halfRing, halfRing}, true, len(found)
	case standing.Wait:
		return
	}
	o.unsaved.arc = true
	o.tableChanged()
	o.saveSoon()
	o.wakeRounds.Raise()
}

// replaceBaseline begins anew with an empty table, and remembers whom a search must wait for.
func (o *Overlay) replaceBaseline(with *standing.State) {
	if len(o.voters()) > 0 {
		o.revival.lastVoters = o.voters()
	}
	o.table, o.revival.adopted = newTable(o.self.Pos), 0
	o.startStanding(with)
}

// search adds everyone that those found know, and reports whether all of them have answered that they are stuck.
func (o *Overlay) search(ctx context.Context, found standing.Pasts) bool {
	tried := map[peerid.Peer]bool{}
	for {
		wave := slices.DeleteFunc(found.Unheard(), func(p peerid.Peer) bool { return tried[p] || !o.admissible(p) })
		if len(wave) == 0 || len(tried)+len(wave) > wholeTable {
			o.mu.Lock()
			defer o.mu.Unlock()
			o.revival.unheard = found.Unheard()
			return len(o.revival.unheard) == 0
		}
		replies := make([]*Past, len(wave))
		var asking sync.WaitGroup
		for i, p := range wave {
			tried[p] = true
			asking.Go(func() {
				if past, err := ask(ctx, o.router, PastMethod, p, Empty{}, 2*o.patience()); err == nil {
					replies[i] = &past
					o.mu.Lock()
					defer o.mu.Unlock()
					o.noteWhere(o.revival.answerers, past.of(p).From)
				}
			})
		}
		asking.Wait()
		for i, past := range replies {
			if past != nil && (!past.Stuck || len(past.Known) > wholeTable) {
				return false
			} else if past != nil {
				found[wave[i].ID] = past.of(wave[i])
			}
		}
	}
}
