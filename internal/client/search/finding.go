package search

import (
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/hot"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// A search for posts is built in layers, each of which turns a quest into a finding:
//
//	race     one query, from whichever of its terms answers
//	among    one query and many authors, from a word's shards or from theirs
//	union    several of these, such as the sides of an OR
//	Posts    pages of that, and Watch a stream

// quest asks for the newest results with low <= ID <= high.
type quest struct {
	low, high posting.ID
	want      int
	// enough, if set, returns an ID below which nothing more is needed. Unlike low, it keeps a first page one that relays serve.
	enough func() posting.ID
	// only, if set, are the only IDs that matter.
	only []posting.ID
	// held are posts that need not be sent again, newest first. Their tombstones are wanted.
	held []*posting.Record
	// reading, if set, is called for each shard that is read.
	reading func()
	// outOfTerms, if set, is called when a race would ask another term, and has none left.
	outOfTerms func()
	// stride is that of a live search. It sets the time that the read has, and learns from how that goes.
	stride *stride
}

func (q quest) stopsAt() posting.ID {
	if q.enough == nil {
		return q.low
	}
	return higher(q.low, q.enough())
}

// finding is the outcome of a quest. Nothing in it is yet cut to a page.
type finding struct {
	// results are newest first, and none is below floor.
	results []*posting.Record
	// progressed says that every due result from floor upwards is among them, unless doubtful, and finished that this is enough.
	// Without it, floor is the quest's low, and the results are whatever arrived.
	floor                          posting.ID
	progressed, finished, doubtful bool
	// asOf is the time before which the changes that it vouches for were saved.
	asOf time.Time
	// deleted are the IDs of the tombstones that were met.
	deleted []posting.ID
	// revised are the retractions that were met, and the edits that are no results.
	revised []*posting.Record
	// overlaps says that several of its parts can find one post, so that an edit may move it from one to another.
	overlaps bool
	// relayed says that the query has relays, and so a crowd of readers. relayCount is about how many, if known.
	relayed    bool
	relayCount int
	shards     []api.ShardAnswer
}

func (f finding) sure() bool  { return f.progressed && !f.doubtful }
func (f finding) whole() bool { return f.finished && !f.doubtful }

func (f finding) partial() bool {
	return !f.whole() || slices.ContainsFunc(f.shards, func(s api.ShardAnswer) bool { return s.State == api.Missing })
}

// nothing is the finding of a quest that can have no result.
func nothing(q quest) finding {
	return finding{floor: q.low, progressed: true, finished: true, asOf: time.Now()}
}

// findingOf is what a scan found for a quest. Its own bounds may have been narrower.
func findingOf(p *pool, c coverage, q quest) finding {
	f := finding{floor: q.low, progressed: c.progressed, finished: c.finished, doubtful: c.doubtful, relayed: c.relayed}
	f.relayCount, f.asOf = c.relayCount, c.asOf
	if c.progressed && c.floor != p.low {
		f.floor = c.floor
	}
	f.results = c.undisputed(p, f.floor)
	f.passOver(p.versions(p.low, func(v version) bool { return !v.result }))
	return f
}

// passOver notes what some records that are no results say about the earlier versions of their posts.
func (f *finding) passOver(records []*posting.Record) {
	for _, r := range records {
		switch r.Action() {
		case posting.Delete:
			f.deleted = append(f.deleted, r.ID)
		case posting.Edit, posting.Retraction:
			f.revised = append(f.revised, r)
		case posting.Original, posting.Cutoff, posting.NoAction:
		}
	}
}

// hidden returns the finding without results.
func (f finding) hidden() finding {
	f.passOver(f.results)
	f.results = nil
	return f
}

// mayBeSuperseded reports whether a scan that got nowhere has grounds to doubt a result: a page has marked it, or an
// unread shard can hold what is due to replace it. A record may linger in a parent while that goes to the child.
func (c coverage) mayBeSuperseded(r *posting.Record, p *pool) bool {
	due := r.Kind != posting.Post || r.ID.Order() <= posting.OrderAt(p.verifier.Now().Add(-hot.NotYetDue))
	holds := func(s *source) bool { return len(s.mayHold([]posting.ID{r.ID})) > 0 }
	unread := (c.responded || c.cutShort) && slices.ContainsFunc(c.unread, holds)
	return slices.Contains(c.unweighed, wire.MarkOf(r.ID)) || due && (unread || p.lingers(r))
}

// page cuts the results to a limit, and says where the search goes on, if it does.
func (f finding) page(q quest) (results []*posting.Record, next *posting.ID) {
	results, floor := f.results, f.floor
	if !f.progressed && len(results) == 0 && q.high != shard.Top() {
		return nil, &q.high
	}
	if len(results) > q.want || len(results) == q.want && floor != q.low {
		results = results[:q.want]
		floor = results[q.want-1].ID
	}
	if below, ok := floor.Previous(); ok && floor != q.low {
		next = &below
	}
	return results, next
}

// from returns those of some records, newest first, whose IDs are at least floor.
func from(records []*posting.Record, floor posting.ID) []*posting.Record {
	if i := slices.IndexFunc(records, func(r *posting.Record) bool { return r.ID.Compare(floor) < 0 }); i >= 0 {
		return records[:i]
	}
	return records
}

// followedBy joins a finding to that of the quest's rest, below its floor.
func (f finding) followedBy(rest finding) finding {
	f.finished, f.shards = rest.finished, onePerTerm(slices.Concat(f.shards, rest.shards))
	if rest.progressed {
		f.results, f.floor, f.doubtful = slices.Concat(f.results, rest.results), rest.floor, f.doubtful || rest.doubtful
		f.deleted, f.revised = slices.Concat(f.deleted, rest.deleted), slices.Concat(f.revised, rest.revised)
		f.asOf = earlier(f.asOf, rest.asOf)
	}
	return f
}

// unite merges the findings of several parts of a quest. It reaches only as far as the shortest, so that the next
// page misses nothing of that one. If one got nowhere it vouches for nothing, and has whatever arrived.
func unite(parts []finding, q quest) finding {
	all, stalled := finding{floor: q.low, asOf: time.Now()}, false
	for _, f := range parts {
		all.floor, all.progressed, stalled = higher(all.floor, f.floor), all.progressed || f.progressed, stalled || !f.progressed
		all.doubtful, all.relayed = all.doubtful || f.doubtful, all.relayed || f.relayed
		all.relayCount, all.asOf = max(all.relayCount, f.relayCount), earlier(all.asOf, f.asOf)
		all.deleted, all.shards = append(all.deleted, f.deleted...), append(all.shards, f.shards...)
		all.revised = append(all.revised, f.revised...)
	}
	if stalled {
		all.floor = q.low
	}
	all.results, all.shards = from(resultsOf(parts), all.floor), onePerTerm(all.shards)
	all.doubtful = all.doubtful || stalled
	all.finished = !stalled && (len(all.results) >= q.want || all.floor.Compare(q.stopsAt()) <= 0)
	return all
}

// resultsOf returns the results of all findings once each, newest first, less those that any knows to be superseded.
func resultsOf(parts []finding) (results []*posting.Record) {
	passed, edits := map[posting.ID]bool{}, map[posting.ID]*posting.Record{}
	for _, f := range parts {
		for _, r := range slices.Concat(f.revised, f.results) {
			if !r.IsOriginal() {
				edits[r.ID] = posting.Merge(edits[r.ID], r)
			}
		}
		for _, id := range f.deleted {
			passed[id] = true
		}
	}
	for _, f := range parts {
		for _, r := range f.results {
			if edit := edits[r.ID]; !passed[r.ID] && (edit == nil || !edit.Supersedes(r)) {
				results, passed[r.ID] = append(results, r), true
			}
		}
	}
	slices.SortFunc(results, func(a, b *posting.Record) int { return b.ID.Compare(a.ID) })
	return results
}

// onePerTerm keeps, of the accounts that several parts give of a term, the one that matters most.
func onePerTerm(accounts []api.ShardAnswer) (kept []api.ShardAnswer) {
	weight := func(a api.ShardAnswer) int {
		switch {
		case a.State == api.Missing && !a.Covered:
			return 4 + btoi(a.Gap == "")
		case a.State == api.Responded:
			return 2 + btoi(a.Gap != "")
		}
		return btoi(a.State == api.Missing)
	}
	places := map[string]int{}
	for _, a := range accounts {
		if i, listed := places[a.Term]; !listed {
			places[a.Term], kept = len(kept), append(kept, a)
		} else if weight(a) > weight(kept[i]) {
			kept[i] = a
		}
	}
	// The shard that covered for another in one part may have been missing in the next.
	if !slices.ContainsFunc(kept, func(a api.ShardAnswer) bool { return a.State == api.Responded }) {
		for i := range kept {
			kept[i].Covered = false
		}
	}
	return kept
}
