package relay

import (
	"crypto/ed25519"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/hot"
	"github.com/murmur-search/murmur/internal/hot/vote"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

func TestTwoVotersCannotSpoilAPage(t *testing.T) {
	honest := pageOf(100, hot.UsualDepth).Matches
	backwards := slices.Clone(honest)
	slices.Reverse(backwards)
	for name, lie := range map[string]struct {
		list []*posting.Record
		vote wire.Vote
	}{
		"nothing":         {},
		"a high floor":    {honest[:1], wire.Vote{Floor: honest[0].ID}},
		"their own posts": {pageOf(0, hot.UsualDepth).Matches, wire.Vote{Floor: honest[0].ID.Next()}},
		"an old list":     {honest, wire.Vote{AgeMS: 9000}},
		"a cut list":      {honest[:1], wire.Vote{Cut: true}},
		"another order":   {list: backwards},
	} {
		read := wire.Read{Shard: shard.Word("storm").Shard, High: shard.Top()}
		var e election
		for n := range 7 {
			list, v := honest, wire.Vote{Floor: honest[len(honest)-1].ID}
			if n < 2 {
				list, v = lie.list, lie.vote
			}
			v.CastMS = noon.UnixMilli()
			key := ed25519.NewKeyFromSeed(fmt.Appendf(nil, "%32d", n))
			ballot := vote.Query{Home: read.Shard}.Cast(key, v, list)
			e.holders = append(e.holders, peerid.Peer{ID: ballot.Votes[0].By})
			e.add(ballot.Votes[0].By, hot.Page{Matches: list}, ballot)
		}
		matcher, _ := read.Filter.Compile() // the zero filter always compiles
		now := time.Now()
		receipt := hot.Receipt{Read: &read, Matcher: matcher, Wanted: len(honest), Asked: now, Now: now, NetworkNow: noon}
		page, good := e.outcome(receipt)
		if !good || !slices.Equal(page.Matches, honest) || !(vote.Query{Home: read.Shard}).IsGenuine(page.Ballot) {
			t.Errorf("after two votes for %s, the page has %d posts (good: %t)", name, len(page.Matches), good)
		}
	}
}

// Each holder has had reads for only the last moment of a hot term's lanes, where posts have yet to arrive.
func TestVotesThatReachNoDuePostProveNothing(t *testing.T) {
	for reach, proves := range map[time.Duration]bool{time.Second: false, time.Minute: true} {
		read := wire.Read{Shard: shard.Word("storm").Shard, High: shard.Top()}
		var e election
		for n := range 7 {
			v := wire.Vote{Floor: posting.FirstAt(posting.OrderAt(noon.Add(-reach))), CastMS: noon.UnixMilli()}
			ballot := vote.Query{Home: read.Shard}.Cast(ed25519.NewKeyFromSeed(fmt.Appendf(nil, "%32d", n)), v, nil)
			e.holders = append(e.holders, peerid.Peer{ID: ballot.Votes[0].By})
			e.add(ballot.Votes[0].By, hot.Page{}, ballot)
		}
		matcher, _ := read.Filter.Compile() // the zero filter always compiles
		now := time.Now()
		page, _ := e.outcome(hot.Receipt{Read: &read, Matcher: matcher, Wanted: 40, Asked: now, Now: now, NetworkNow: noon})
		if page.IsSigned() != proves {
			t.Errorf("votes that reach back %v make a signed page: %t", reach, page.IsSigned())
		}
	}
}
