package hostile

import (
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/dht/overlay"
	"github.com/murmur-search/murmur/internal/hot/vote"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/proto/reconcile"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// concealment keeps results from a reader with a page in which every record is genuine.
type concealment struct {
	name  string
	apply func(read *wire.Read, page *wire.Page)
}

func concealments() []concealment {
	return []concealment{
		{"empty", func(read *wire.Read, page *wire.Page) { *page = emptyPage(read) }},
		{"every other result", func(_ *wire.Read, page *wire.Page) {
			omit(page, func(ref wire.Ref) bool { return ref[len(ref)-1]%2 == 0 })
		}},
		{"stale", func(_ *wire.Read, page *wire.Page) {
			omit(page, func(ref wire.Ref) bool { return ref.Order() > posting.OrderAt(time.Now().Add(-time.Minute)) })
		}},
		{"cut short", func(read *wire.Read, page *wire.Page) {
			*page = emptyPage(read)
			page.Floor = read.High
		}},
		{"false references", func(read *wire.Read, page *wire.Page) {
			page.Refs = append(page.Refs, wire.RefOf(posting.FirstAt(min(read.High.Order(), posting.OrderAt(time.Now().Add(-time.Minute)))), posting.Sum{}))
		}},
		{"false marks", func(_ *wire.Read, page *wire.Page) {
			for _, raw := range page.Records {
				if record, err := posting.Parse(raw); err == nil {
					page.Marks = append(page.Marks, wire.MarkOf(record.ID))
				}
			}
		}},
		{"false doubt", func(read *wire.Read, page *wire.Page) {
			*page = emptyPage(read)
			page.Partial = true
		}},
	}
}

// emptyPage says that, as of now, the shard has no match and no hand-over at all.
func emptyPage(read *wire.Read) wire.Page { return wire.Page{Floor: read.Low} }

// omit takes records off a page that still claims to be whole and fresh.
func omit(page *wire.Page, which func(wire.Ref) bool) {
	page.AgeMS, page.Refs = 0, slices.DeleteFunc(page.Refs, which)
	page.Records = slices.DeleteFunc(page.Records, func(raw []byte) bool {
		record, err := posting.Parse(raw)
		return err != nil || which(wire.RefOf(record.ID, record.Sum))
	})
}

func withholdPages(kinds ...concealment) []trick {
	return onPages(func(a *agent, read *wire.Read, page *wire.Page) {
		votes := page.Ballot.Votes
		if oneOf(a, kinds).apply(read, page); len(votes) == 1 && len(page.Ballot.Votes) == 0 {
			page.Ballot = a.voteFor(read, nil)
		}
	})
}

// voteFor signs that a query has just these results.
func (a *agent) voteFor(read *wire.Read, results []*posting.Record) wire.Ballot {
	query := vote.Query{Network: a.captive.Rules.ID(), Home: read.Shard, Filter: read.Filter}
	return query.Cast(a.captive.Key, wire.Vote{CastMS: time.Now().UnixMilli()}, results)
}

// dropWrites acknowledges at once, for whatever set the writer believes in, and stores nothing.
func dropWrites() []trick {
	return []trick{
		on(wire.WriteMethod, func(writeCall) (wire.Reply[wire.Written], error) {
			return wire.Reply[wire.Written]{Serving: true, Body: wire.Written{Outcome: wire.Stored}}, nil
		}),
		on(wire.OfferMethod, func(offerCall) (wire.Reply[wire.Written], error) {
			return wire.Reply[wire.Written]{Serving: true, Body: wire.Written{Outcome: wire.Stored}}, nil
		}),
		on(wire.MoveMethod, func(call[wire.Request[wire.Move], wire.Reply[wire.Moved]]) (wire.Reply[wire.Moved], error) {
			return wire.Reply[wire.Moved]{Serving: true}, nil
		}),
	}
}

type compareCall = call[reconcile.Request, reconcile.Reply]

// falseSummaries tells every neighbour that it lacks nothing.
func falseSummaries() []trick {
	return []trick{
		on(wire.PollMethod, func(c pollCall) (wire.Polled, error) {
			polled, err := c.honest()
			polled.Changes, polled.Changed = nil, nil
			return polled, err
		}),
		on(wire.CompareMethod, func(c compareCall) (reconcile.Reply, error) {
			return reconcile.Reply{Verdicts: make([]reconcile.Verdict, len(c.request.Probes))}, nil
		}),
		on(wire.FetchMethod, func(fetchCall) (wire.Fetched, error) { return wire.Fetched{}, nil }),
		on(wire.PullMethod, func(fetchCall) (wire.Fetched, error) { return wire.Fetched{}, nil }),
	}
}

// keepSilent answers only what keeps the peer from being evicted.
func keepSilent() (tricks []trick) {
	for _, code := range []uint8{
		overlay.LookupMethod.Code, overlay.VouchMethod.Code, wire.ReadMethod.Code, wire.RelayMethod.Code, wire.AdmitMethod.Code,
		wire.WriteMethod.Code, wire.OfferMethod.Code, wire.MoveMethod.Code, wire.CompareMethod.Code, wire.FetchMethod.Code, wire.PullMethod.Code,
		wire.VoteMethod.Code, wire.ShowMethod.Code,
	} {
		tricks = append(tricks, on(transport.Method[any, any]{Code: code}, func(call[any, any]) (any, error) { return nil, transport.ErrSilent }))
	}
	return tricks
}

// keepFormer remembers the post or profile that a write is about to displace.
func keepFormer(c writeCall) {
	write := &c.request.Body
	if record, err := posting.Parse(write.Record); err == nil && record.Kind != posting.Post {
		if former := c.held(write.Shard, record.ID); former != nil && former.Kind != posting.Tombstone && record.Supersedes(former) {
			c.graves.ContainsOrAdd(former.ID, graveOf(write.Shard, former))
		}
	}
}

// resurrect serves deleted posts and old profiles, without what supersedes them, to readers and neighbours.
func resurrect() []trick {
	serve := onPages(func(a *agent, read *wire.Read, page *wire.Page) {
		matcher, err := read.Filter.Compile()
		if err != nil {
			return
		}
		page.Marks, page.Unmarked = nil, wire.Orders{}
		page.Records = slices.DeleteFunc(page.Records, func(raw []byte) bool {
			record, err := posting.Parse(raw)
			return err != nil || !matcher.Match(record) || a.graves.Contains(record.ID)
		})
		for _, grave := range a.graves.Values() {
			id := grave.Record.ID
			grave.Shard = read.Shard
			if len(page.Records) < 2*int(read.Limit) && id.Compare(page.Floor) >= 0 && id.Compare(read.High) <= 0 &&
				matcher.Match(grave.Record) && grave.Check() == nil {
				page.Records = append(page.Records, grave.Record.Raw)
			}
		}
	})
	return append(serve, peddle(func(a *agent, arc ring.Arc) (wares []wire.Stocked) {
		for _, grave := range a.graves.Values() {
			for _, term := range grave.Terms {
				if arc.Contains(term.Shard.Home) && len(wares) < maxWares {
					wares = append(wares, stocked(shard.Entry{Shard: term.Shard, Record: grave.Record}))
				}
			}
		}
		return wares
	})...)
}

// maxWares is the most entries of one kind that a peer announces at a poll.
const maxWares = 16
