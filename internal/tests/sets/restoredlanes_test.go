package sets_test

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/dht/overlay"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

func holdersAmong(peers []*Peer, s shard.Shard) []*Peer {
	nearer := func(a, b *Peer) int { return cmp.Compare(a.PlaceFrom(s.Position()), b.PlaceFrom(s.Position())) }
	return slices.SortedFunc(slices.Values(peers), nearer)[:overlay.RoutePeers]
}

func overlap(one, other []*Peer) bool {
	return slices.ContainsFunc(one, func(p *Peer) bool { return slices.Contains(other, p) })
}

// wordWithFarLanes finds one whose home a side holds only while it is alone,
// and whose lane for a date other members of it hold.
func wordWithFarLanes(t *testing.T, side, all []*Peer, at time.Time) string {
	order := posting.OrderAt(at)
	for _, word := range Numbered("flare", 100000) {
		home := shard.Word(word).Shard
		lane := home.Child(shard.Lanes(order, 4), order)
		if !overlap(holdersAmong(all, home), side) && !overlap(holdersAmong(side, home), holdersAmong(side, lane)) {
			return word
		}
	}
	t.Fatal("no word fits")
	return ""
}

// Replicas take all that the lane's holders bring. Those that are refused the hand-over have none of its posts.
func TestALaneIsRestoredThoughNoneOfItsHoldersWasRefused(t *testing.T) {
	Long(t)
	OverDays(t, 39, 0, func(t *testing.T, c *Calendar) {
		ranked, writer := c.RankedAt(""), c.AddOutsider()
		// The side is two runs of seven. The rest stay whole, or they would call the roll and find the hand-over.
		side, rest := slices.Concat(ranked[:7], ranked[10:17]), slices.Concat(ranked[7:10], ranked[17:])
		heal := c.Part(append(slices.Clone(side), writer), rest)
		time.Sleep(2 * time.Minute)
		c.Retire(side, rest)
		time.Sleep(2 * time.Minute)

		authors := Numbered("author", 10) // so that the refused hold the own shards of only some
		for _, author := range authors {
			Must(writer.CreateIdentity(c.Ctx, author, ""))
		}
		at := time.Now().Add(Due)
		word := wordWithFarLanes(t, side, ranked, at)
		time.Sleep(time.Until(at))
		posts := burst(c.World, writer, 60, time.Microsecond, func(i int) api.Draft {
			return api.Draft{Text: word + MarksFor(i), Time: at, As: authors[i%len(authors)]}
		})
		time.Sleep(drainTime)
		if holdersOfHandovers(c.World, shard.Word(word).Shard) == 0 {
			t.Fatal("no lanes have opened")
		}
		c.Kill(writer)
		heal()
		time.Sleep(restoringTime)
		c.ExpectTied(word, posts, 100)
	})
}
