package search

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

var errNoMatch = errors.New("a page holds a record that does not match")

// pool is the verified records that one search has been sent, each in its newest version.
type pool struct {
	verifier  *posting.Verifier
	home      shard.Shard
	matcher   *shard.Matcher
	low, high posting.ID
	// hidden and upgrade are optional. upgrade returns a newer version that this peer has seen before.
	hidden  func(posting.Key) bool
	upgrade func(*posting.Record) *posting.Record

	mu sync.Mutex
	// known holds what need not be verified again, whether or not a page of this search has listed it.
	known  map[wire.Ref]*posting.Record
	newest map[posting.ID]version
	// sent are verified, but no holder has listed them yet. An author can make several with one reference.
	sent map[wire.Ref][]*posting.Record
	// widths are the hand-overs of lanes that its scans have followed.
	widths []shard.Handover
	// strays are valid records that the term's shards cannot hold.
	strays map[wire.Ref]bool
	// lingering are posts that a shard without a quorum has listed, though it may have handed their dates over.
	lingering map[posting.ID]bool
	// horizon is the nearest of those of its pages of people, and ranks are what rankOf has worked out.
	horizon shard.Rank
	ranks   map[*posting.Record]shard.Rank
}

type version struct {
	*posting.Record
	// A result is a match that is not hidden.
	matches, result bool
}

func (r *Reader) newPool(home shard.Shard, matcher *shard.Matcher, low, high posting.ID) *pool {
	return &pool{
		verifier: r.Verifier, home: home, matcher: matcher, low: low, high: high,
		known: map[wire.Ref]*posting.Record{}, newest: map[posting.ID]version{}, strays: map[wire.Ref]bool{},
		sent: map[wire.Ref][]*posting.Record{}, lingering: map[posting.ID]bool{},
	}
}

func refOf(r *posting.Record) wire.Ref { return wire.RefOf(r.ID, r.Sum) }

// take is the only way in for what other peers send. It verifies a page's records and adds those that
// the term's shards can hold. Any bad one condemns the page.
func (p *pool) take(ctx context.Context, page *wire.Page, low, high posting.ID, only ...posting.ID) error {
	err := p.verify(ctx, page)
	if err == nil {
		p.admit(page.Listed, low, high, only)
	}
	return err
}

// verify is the first half of take, for a page whose sender may be no holder.
func (p *pool) verify(ctx context.Context, page *wire.Page) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	page.Listed = slices.Grow(slices.Clip(page.Refs), len(page.Records))
	// Pages mostly hold the same records, so verifying under the lock saves more than it delays.
	for _, raw := range page.Records {
		record, err := posting.Parse(raw)
		if err != nil {
			return err
		}
		page.Listed = append(page.Listed, refOf(record))
		if slices.ContainsFunc(p.verified(refOf(record)), func(r *posting.Record) bool { return r.Sum == record.Sum }) {
			continue
		}
		if record.Kind == posting.Claim || record.IsOriginal() && !p.matcher.Match(record) {
			return errNoMatch
		}
		if err := ctx.Err(); err != nil {
			return err // on a starved machine, the rest would make the answer late
		}
		if err := p.verifier.Verify(record); err != nil {
			return err
		}
		// A stray is no proof of a lie: an author can put one in a child shard, by naming its position as a home.
		if entry := (shard.Entry{Shard: p.home, Record: record}); entry.Check() != nil {
			p.strays[refOf(record)] = true
			continue
		}
		p.sent[refOf(record)] = append(p.verified(refOf(record)), record)
	}
	return nil
}

// admit is the second half. Records outside the range that was asked for, or not among the only IDs that were,
// are left, since the other pages do not say what supersedes them. It reports whether no record has yet to come.
func (p *pool) admit(listed wire.Refs, low, high posting.ID, only []posting.ID) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, ref := range listed {
		for _, r := range p.verified(ref) {
			p.known[ref] = r
			if r.ID.Compare(low) >= 0 && r.ID.Compare(high) <= 0 && (len(only) == 0 || slices.Contains(only, r.ID)) {
				p.add(r)
			}
		}
		delete(p.sent, ref)
	}
	return !slices.ContainsFunc(listed, func(ref wire.Ref) bool { return p.known[ref] == nil })
}

// verified returns the records that have been sent with a reference, or else the one that is known.
func (p *pool) verified(ref wire.Ref) []*posting.Record {
	if known := p.known[ref]; known != nil && len(p.sent[ref]) == 0 {
		return []*posting.Record{known}
	}
	return p.sent[ref]
}

func (p *pool) add(r *posting.Record) {
	held := p.newest[r.ID].Record
	if r = posting.Merge(held, r); r == held || r.ID.Compare(p.low) < 0 || r.ID.Compare(p.high) > 0 {
		return
	}
	if p.upgrade != nil {
		r = p.upgrade(r)
	}
	matches := p.matcher.Match(r)
	p.newest[r.ID] = version{r, matches, matches && (p.hidden == nil || !p.hidden(r.Author))}
}

// reach says how much of a page is in the pool.
type reach struct {
	// floor is the lowest ID down to which everything is, apart from the references that were excused.
	floor posting.ID
	// excused is the lowest order among those, or 0.
	excused uint64
	// unsent is what floor would be if none were.
	unsent posting.ID
	// resolved says that the pool has every record.
	resolved bool
}

// reachOf holds a page against the pool, and excuses references to orders above dueUpTo.
// One from the future is not excused: either it is a lie, or our time is behind and it may well be due.
func (p *pool) reachOf(page *wire.Page, dueUpTo uint64) reach {
	p.mu.Lock()
	defer p.mu.Unlock()
	r := reach{floor: page.Floor, resolved: true}
	above, latest := shard.Top(), posting.OrderAt(p.verifier.Now().Add(posting.ClockSlack))
	ties := page.Ties
	for i, ref := range page.Refs {
		known, isTwin := p.known[ref], false
		if p.home.Content() != shard.Posts && len(ties) == len(page.Refs) {
			if known != nil && wire.RestOf(known.Sum) != ties[i] {
				known = nil // another version, whose name may rank anywhere
			}
		} else if len(ties) > 0 && i+1 < len(page.Refs) && page.Refs[i+1].Order() == ref.Order() {
			isTwin, ties = known != nil && wire.RestOf(known.Sum) != ties[0], ties[1:]
		}
		if known != nil {
			if !isTwin { // which would lie elsewhere among its ties
				above = lower(above, known.ID)
			}
			continue
		}
		if p.strays[ref] {
			continue
		}
		// A reference gives only a time. Among its ties, it lies below all that the page has listed before it.
		end := func() posting.ID { return lower(posting.FirstAt(ref.Order()+1), lower(above, lastPostOf(page))) }
		if r.resolved = false; ref.Order() <= dueUpTo || ref.Order() > latest {
			r.floor = higher(r.floor, end())
			break
		}
		if r.excused == 0 {
			r.unsent = end()
		}
		if r.excused == 0 || ref.Order() < r.excused {
			r.excused = ref.Order()
		}
	}
	return r
}

// lastPostOf returns the ID of the last post that a page gives in full, or else the greatest there is.
func lastPostOf(page *wire.Page) posting.ID {
	for _, raw := range slices.Backward(page.Records) {
		if record, err := posting.Parse(raw); err == nil && record.Kind == posting.Post {
			return record.ID
		}
	}
	return shard.Top()
}

// unlisted returns those of some known records that are within the pool's bounds, and that no page has listed.
func (p *pool) unlisted(refs []wire.Ref) (records []*posting.Record) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, ref := range refs {
		if r := p.known[ref]; p.newest[r.ID].Record == nil && r.ID.Compare(p.low) >= 0 && r.ID.Compare(p.high) <= 0 {
			records = append(records, r)
		}
	}
	return records
}

// absorb adds what another pool holds, less the results that its own scan doubts. Nobody may be using either.
func (p *pool) absorb(other *pool, its coverage) {
	doubted := without(other.results(other.low), func(r *posting.Record) bool { return !its.mayBeSuperseded(r, other) })
	for _, v := range other.newest {
		if !slices.Contains(doubted, v.Record) {
			p.add(v.Record)
		}
	}
}

// versions returns the selected records with an ID of at least floor, highest first.
func (p *pool) versions(floor posting.ID, which func(version) bool) (records []*posting.Record) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for id, v := range p.newest {
		if id.Compare(floor) >= 0 && which(v) {
			records = append(records, v.Record)
		}
	}
	slices.SortFunc(records, func(a, b *posting.Record) int { return b.ID.Compare(a.ID) })
	return records
}

func (p *pool) results(floor posting.ID) []*posting.Record {
	return p.versions(floor, func(v version) bool { return v.result })
}

func (p *pool) version(id posting.ID) *posting.Record {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.newest[id].Record
}

func higher(a, b posting.ID) posting.ID {
	if a.Compare(b) > 0 {
		return a
	}
	return b
}

func lower(a, b posting.ID) posting.ID {
	if a.Compare(b) < 0 {
		return a
	}
	return b
}
