package hot

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/dht/lease"
	"github.com/murmur-search/murmur/internal/hot/vote"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

func numberedKey(n int) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(fmt.Appendf(nil, "%32d", n))
}

// gapIn has each holder vote for a list, and a relay put the candidates in an order of its own and send some.
// A page that the ballot proves must not reach past a due record that it lacks.
func gapIn(
	t *testing.T, read wire.Read, due *posting.Record, candidates, sent []*posting.Record, lists ...[]*posting.Record,
) error {
	query, now := vote.Query{Home: read.Shard, Filter: read.Filter}, time.Now()
	var ballots []wire.Ballot
	var holders lease.Set
	for n, list := range lists {
		v := wire.Vote{CastMS: now.UnixMilli(), Cut: due.Kind == posting.Profile}
		ballots = append(ballots, query.Cast(numberedKey(n), v, list))
		holders = append(holders, peerid.Peer{ID: ballots[n].Votes[0].By})
	}
	matcher, err := read.Filter.Compile()
	if err != nil {
		t.Fatal(err)
	}
	reply := wire.Page{Ballot: vote.Join(ballots, candidates)}
	receipt := Receipt{Read: &read, Matcher: matcher, Wanted: 20, Asked: now, Now: now, NetworkNow: now}
	page, proven := receipt.Signed(PageOf(matcher, sent, nil), &reply, holders)
	if !proven || !query.IsGenuine(reply.Ballot) || slices.Contains(page.Matches, due) {
		return nil
	}
	if place := slices.Index(InOrder(matcher, append(page.Matches, due)), due); place < len(page.Matches) {
		return fmt.Errorf("a proven page of %d lacks the due result that belongs in place %d", len(page.Matches), place)
	}
	return nil
}

// The relay puts the liars' old posts first, and sends no more than those.
func TestThreeHoldersAndARelayCannotHideAPostByTheOrderOfABallot(t *testing.T) {
	var posts []*posting.Record
	for i := range 21 {
		post, err := posting.Signer{Secret: numberedKey(i)}.Post(time.Now().Add(-time.Duration(1+i)*time.Hour), "storm")
		if posts = append(posts, post); err != nil {
			t.Fatal(err)
		}
	}
	honest, theirs := posts[:1], posts[1:]
	filter := shard.Filter{Mode: shard.Query, Text: "storm"}
	read := wire.Read{Shard: shard.Word("storm").Shard, Filter: filter, High: shard.Top()}
	candidates := slices.Concat(theirs, honest)
	gap := gapIn(t, read, honest[0], candidates, theirs, theirs, theirs, theirs, honest, honest, honest)
	if gap != nil {
		t.Error(gap)
	}
}

// Two honest holders vote just before nearer names fill the list, and three just after. The relay puts those names
// last, so the three seem to have passed over everyone else.
func TestOneHolderAndARelayCannotHideAPersonByTheOrderOfABallot(t *testing.T) {
	filter := shard.Filter{Mode: shard.Resembling, Text: "ana"}
	matcher, err := filter.Compile()
	if err != nil {
		t.Fatal(err)
	}
	var people []*posting.Record
	for i := range 2 * UsualDepth {
		person, err := posting.Signer{Secret: numberedKey(i)}.Profile(1, fmt.Sprint("ana", i), "", "")
		if people = append(people, person); err != nil {
			t.Fatal(err)
		}
	}
	people = InOrder(matcher, people)
	after, before := people[:UsualDepth], people[UsualDepth:]
	read := wire.Read{Shard: shard.Prefix("ana").Shard, Filter: filter, High: shard.Top()}
	lie := before[1:]
	gap := gapIn(t, read, before[0], slices.Concat(before, after), lie, lie, before, before, after, after, after)
	if gap != nil {
		t.Error(gap)
	}
}

// The liars date their posts like the one that they hide.
func TestThreeHoldersAndARelayCannotHideAPostAmongItsTies(t *testing.T) {
	filter, at := shard.Filter{Mode: shard.Query, Text: "storm"}, time.Now().Add(-time.Hour)
	var posts []*posting.Record
	for i := range 21 {
		post, err := posting.Signer{Secret: numberedKey(i)}.Post(at, "storm")
		if posts = append(posts, post); err != nil {
			t.Fatal(err)
		}
	}
	slices.SortFunc(posts, func(a, b *posting.Record) int { return b.ID.Compare(a.ID) })
	honest, theirs := posts[:1], posts[1:]
	read := wire.Read{Shard: shard.Word("storm").Shard, Filter: filter, High: shard.Top()}
	candidates := slices.Concat(theirs, honest)
	if gap := gapIn(t, read, honest[0], candidates, theirs, theirs, theirs, theirs, honest, honest, honest); gap != nil {
		t.Error(gap)
	}
}

// The liars list farther names, and end their lists as the honest holders do. The relay sends only theirs.
func TestThreeHoldersAndARelayCannotHideAPersonBehindFartherOnes(t *testing.T) {
	filter := shard.Filter{Mode: shard.Resembling, Text: "ana"}
	var people []*posting.Record
	for i := range 22 {
		profile, err := posting.Signer{Secret: numberedKey(i)}.Profile(1, "anab"+strings.Repeat("x", i), "", "")
		if people = append(people, profile); err != nil {
			t.Fatal(err)
		}
	}
	nearest, sent, last := people[:1], people[1:21], people[21:]
	honest, theirs := slices.Concat(nearest, last), slices.Concat(sent, last)
	read := wire.Read{Shard: shard.Prefix("ana").Shard, Filter: filter, High: shard.Top()}
	candidates := slices.Concat(sent, nearest, last)
	if gap := gapIn(t, read, nearest[0], candidates, sent, theirs, theirs, theirs, honest, honest, honest); gap != nil {
		t.Error(gap)
	}
}

// A real pair takes 2^32 hashes, so the twin is given the start of the listed profile's sum.
func TestATwinOfAVotedProfileDoesNotStandInForIt(t *testing.T) {
	read := wire.Read{Shard: shard.Prefix("ana").Shard, High: shard.Top()}
	read.Filter = shard.Filter{Mode: shard.Resembling, Text: "ana"}
	matcher, err := read.Filter.Compile()
	listed, err1 := posting.Signer{Secret: numberedKey(0)}.Profile(2, "anabel", "", "")
	twin, err2 := posting.Signer{Secret: numberedKey(0)}.Profile(1, "anastasia", "", "")
	if err = errors.Join(err, err1, err2); err != nil {
		t.Fatal(err)
	}
	copy(twin.Sum[:8], listed.Sum[:])
	query, now := vote.Query{Home: read.Shard, Filter: read.Filter}, time.Now()
	var ballots []wire.Ballot
	var holders lease.Set
	for n := range vote.Most {
		ballots = append(ballots, query.Cast(numberedKey(n), wire.Vote{CastMS: now.UnixMilli()}, []*posting.Record{listed}))
		holders = append(holders, peerid.Peer{ID: ballots[n].Votes[0].By})
	}
	receipt := Receipt{Read: &read, Matcher: matcher, Wanted: 1, Asked: now, Now: now, NetworkNow: now}
	for _, named := range []*posting.Record{listed, twin} {
		for _, sent := range []*posting.Record{listed, twin} {
			reply := wire.Page{Ballot: vote.Join(ballots, []*posting.Record{named})}
			_, proven := receipt.Signed(PageOf(matcher, []*posting.Record{sent}, nil), &reply, holders)
			if proven = proven && query.IsGenuine(reply.Ballot); proven != (named == listed && sent == listed) {
				t.Errorf("a ballot that names %s proves %s: %t", named.Username, sent.Username, proven)
			}
		}
	}
}
