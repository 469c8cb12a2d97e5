package vote

import (
	"crypto/ed25519"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/dht/lease"
	"github.com/murmur-search/murmur/internal/lab/long"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

var (
	noon  = time.Date(2026, 1, 2, 12, 0, 0, 0, time.UTC)
	storm = Query{Home: shard.Word("storm").Shard, Filter: shard.Filter{Mode: shard.Query, Text: "storm"}}
)

func keyOf(n int) ed25519.PrivateKey { return ed25519.NewKeyFromSeed(fmt.Appendf(nil, "%32d", n)) }

var holders = func() (set lease.Set) {
	for n := range 7 {
		set = append(set, peerid.Peer{ID: peerid.ID(keyOf(n)[ed25519.SeedSize:])})
	}
	return set
}()

func refAt(ago time.Duration, version byte) wire.Ref {
	return wire.RefOf(posting.FirstAt(posting.OrderAt(noon.Add(-ago))), posting.Sum{version})
}

func ballotOf(candidates wire.Refs, lists ...wire.Refs) wire.Ballot {
	var ballots []wire.Ballot
	for n, list := range lists {
		ballots = append(ballots, storm.Cast(keyOf(n), wire.Vote{CastMS: noon.UnixMilli()}, postsOf(list)))
	}
	return Join(ballots, postsOf(candidates))
}

func postsOf(refs wire.Refs) (posts []*posting.Record) {
	for _, ref := range refs {
		post := &posting.Record{Kind: posting.Post, ID: posting.FirstAt(ref.Order())}
		copy(post.Sum[:], ref[8:])
		posts = append(posts, post)
	}
	return posts
}

// The honest holders may disagree about a post that is on its way. A relay picks any of the votes, and strangers' too.
// Four liars can make a ballot of four, which its reader checks with the other holders.
func TestHostileHoldersAndRelaysNeitherHideNorBringBack(t *testing.T) {
	long.Test(t)
	passing, saved, deleted := refAt(time.Second, 0), refAt(time.Minute, 0), refAt(time.Hour, 0)
	all, proven := wire.Refs{passing, saved, deleted}, 0
	for seed := range uint64(2000) {
		rng := rand.New(rand.NewPCG(seed, 1))
		hostile := 2 + rng.IntN(3)
		lists := make([]wire.Refs, len(holders)+2)
		for n := range lists {
			if lists[n] = all[rng.IntN(2):2]; n < hostile || n >= len(holders) {
				lists[n] = slices.DeleteFunc(slices.Clone(all), func(wire.Ref) bool { return rng.IntN(2) == 0 })
			}
		}
		b := ballotOf(all, lists...)
		rng.Shuffle(len(b.Votes), func(i, j int) { b.Votes[i], b.Votes[j] = b.Votes[j], b.Votes[i] })
		b.Votes = b.Votes[:Fewest+rng.IntN(4)]
		o, ok := Count(b, shard.Posts, holders)
		needsCheck := hostile == Fewest && len(o.Voters) < Conclusive
		if !ok || needsCheck || !storm.IsGenuine(b) || noon.Sub(o.AsOf) > 10*time.Second {
			continue
		}
		if proven++; !slices.Contains(o.Results, saved) || slices.Contains(o.Results, deleted) {
			t.Fatalf("seed %d: %d hostile holders have hidden a post or brought one back", seed, hostile)
		}
	}
	if proven < 50 {
		t.Errorf("only %d ballots proved anything", proven)
	}
}

// No rule of counting tells them apart, so a reader has to ask the other holders.
func TestFourLiarsSendTheBallotOfFourHonestHolders(t *testing.T) {
	saved := wire.Refs{refAt(time.Minute, 0)}
	picked := ballotOf(saved, nil, nil, nil, nil, saved, saved, saved)
	picked.Votes = picked.Votes[:Fewest] // by a hostile relay
	if lie, truth := Join([]wire.Ballot{picked}, nil), ballotOf(nil, nil, nil, nil, nil); !reflect.DeepEqual(lie, truth) {
		t.Error("a reader could tell the liars from four who have no post, beside three who are asleep")
	}
}

func TestAChangedBallotIsNotGenuine(t *testing.T) {
	all := wire.Refs{refAt(time.Second, 0), refAt(time.Minute, 0)}
	for name, change := range map[string]func(*Query, *wire.Ballot){
		"nothing":         nil,
		"another filter":  func(q *Query, _ *wire.Ballot) { q.Filter.Text += " calm" },
		"another home":    func(q *Query, _ *wire.Ballot) { q.Home.Home++ },
		"another network": func(q *Query, _ *wire.Ballot) { q.Network[0]++ },
		"another order":   func(_ *Query, b *wire.Ballot) { slices.Reverse(b.Candidates) },
		"one fewer":       func(_ *Query, b *wire.Ballot) { b.Candidates = b.Candidates[:1] },
		"a later date":    func(_ *Query, b *wire.Ballot) { b.Votes[0].CastMS++ },
		"another age":     func(_ *Query, b *wire.Ballot) { b.Votes[0].AgeMS++ },
		"another floor":   func(_ *Query, b *wire.Ballot) { b.Votes[0].Floor[31]++ },
		"a vote twice":    func(_ *Query, b *wire.Ballot) { b.Votes[0] = b.Votes[1] },
		"divided votes": func(_ *Query, b *wire.Ballot) {
			b.Candidates, b.Votes[0].Lists = append(b.Candidates, all[1]), []byte{0b101}
		},
	} {
		q, b := storm, ballotOf(slices.Clone(all), all, all, all, all)
		if change != nil {
			change(&q, &b)
		}
		if q.IsGenuine(b) != (change == nil) {
			t.Errorf("with %s it is genuine: %t", name, change != nil)
		}
	}
}

func TestAPostThatDividesTheVotesDatesThePage(t *testing.T) {
	post := wire.Refs{refAt(time.Second, 0)}
	o, ok := Count(ballotOf(post, post, post, nil, nil, nil), shard.Posts, holders)
	if age := noon.Sub(o.AsOf); !ok || len(o.Results) > 0 || age != time.Second+posting.ClockSlack {
		t.Errorf("it has %d results as of %v ago (counted: %t)", len(o.Results), age, ok)
	}
}

func TestAPersonIsNotLostBetweenVersions(t *testing.T) {
	all := wire.Refs{refAt(0, 1), refAt(0, 2)}
	former, latter := all[:1], all[1:]
	content := shard.Prefix("a").Shard.Content()
	if o, ok := Count(ballotOf(all, former, former, latter, latter, nil, nil), content, holders); ok {
		t.Errorf("two votes for each version prove %d results", len(o.Results))
	}
	o, _ := Count(ballotOf(all, former, latter, latter, latter, latter, latter), content, holders)
	if !slices.Equal(o.Results, latter) {
		t.Errorf("one vote for an old version leaves %d results", len(o.Results))
	}
}

func TestAListThatIsCutSaysNothingOfWhatRanksAfterIt(t *testing.T) {
	all := wire.Refs{refAt(time.Minute, 0), refAt(time.Second, 0), refAt(time.Hour, 0)}
	b := ballotOf(all, all, all, all, all)
	b = Join([]wire.Ballot{b, storm.Cast(keyOf(5), wire.Vote{Cut: true}, postsOf(all[:1]))}, postsOf(all))
	if o, _ := Count(b, shard.Prefix("a").Shard.Content(), holders); !o.Cut || !slices.Equal(o.Results, all[:1]) {
		t.Errorf("it proves %d results (cut: %t)", len(o.Results), o.Cut)
	}
}

func TestAGapIsNeitherHiddenNorInventedByAFewVotes(t *testing.T) {
	lost := wire.Gap{Until: noon.Unix(), Kind: wire.GapLost}
	for _, c := range []struct {
		votes, naming int
		want          wire.Gap
		counts        bool
	}{
		{Most, 1, wire.Gap{}, true},
		{Most, 2, wire.Gap{}, false},
		{Most, 3, lost, true},
		{Conclusive, 1, wire.Gap{}, false},
		{Conclusive, Conclusive, lost, true},
	} {
		b := ballotOf(nil, make([]wire.Refs, c.votes)...)
		for i := range c.naming {
			b.Votes[i].Gap = lost
		}
		if o, ok := Count(b, shard.Posts, holders); ok != c.counts || o.Gap != c.want {
			t.Errorf("%d of %d votes name a gap, which gives %v, %t", c.naming, c.votes, o.Gap, ok)
		}
		if storm.IsGenuine(b) {
			t.Error("a vote does not sign its gap")
		}
	}
}

func TestAPostIsNotLostBetweenItsEdits(t *testing.T) {
	var edits wire.Refs
	for version := range byte(Most) {
		edits = append(edits, refAt(time.Hour, version))
	}
	one := func(i int) wire.Refs { return edits[i : i+1] }
	for name, c := range map[string]struct {
		lists []wire.Refs
		want  wire.Refs
	}{
		"six edits":                {[]wire.Refs{one(0), one(1), one(2), one(3), one(4), one(5)}, nil},
		"two edits and four liars": {[]wire.Refs{one(0), one(1), nil, nil, nil, nil}, nil},
		"one holder that lags":     {[]wire.Refs{one(0), one(1), one(1), one(1), one(1), one(1)}, one(1)},
		"a liar's ties":            {[]wire.Refs{edits, one(1), one(1), one(1), one(1), one(1)}, one(1)},
	} {
		o, ok := Count(ballotOf(edits, c.lists...), shard.Posts, holders)
		if proves := ok && o.AsOf.Equal(noon); proves != (c.want != nil) || proves && !slices.Equal(o.Results, c.want) {
			t.Errorf("%s: it has %d results as of %v ago", name, len(o.Results), noon.Sub(o.AsOf))
		}
	}
}
