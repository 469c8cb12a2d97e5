package hostile

import (
	"crypto/ed25519"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/dht/overlay"
	"github.com/murmur-search/murmur/internal/lab/simnet"
)

var measured = flag.Int("members", 0, "run the measurements, with this many members")

// crowd is the posts of a year, by some followed authors and by strangers, who have five each.
type crowd struct {
	*world
	followed []posting.Signer
	lists    map[shard.Shard][]*posting.Record
	rng      *rand.Rand
}

func (w *world) crowd(followed int) *crowd {
	c := &crowd{world: w, lists: map[shard.Shard][]*posting.Record{}, rng: rand.New(rand.NewPCG(1, 1))}
	for i := range followed {
		c.followed = append(c.followed, posting.Signer{Network: w.rules.ID(), Secret: ed25519.NewKeyFromSeed(fmt.Appendf(nil, "followed%24d", i))})
	}
	return c
}

// say makes posts with a word, and returns the ids of those by the followed, newest first.
func (c *crowd) say(word string, byStranger, byFollowed int) (ids []string) {
	var posts []*posting.Record
	var signer posting.Signer
	for i := range byStranger + byFollowed {
		if i < byFollowed {
			signer = c.followed[c.rng.IntN(len(c.followed))]
		} else if (i-byFollowed)%5 == 0 {
			signer.Network, signer.Secret = c.rules.ID(), ed25519.NewKeyFromSeed(fmt.Appendf(nil, "%32d", c.rng.Uint64()))
		}
		// The dots make a post of the usual length.
		post := must(signer.Post(time.Now().Add(-time.Duration(c.rng.Int64N(int64(365*24*time.Hour)))), word+strings.Repeat(".", 90)))
		c.lists[shard.Word(word).Shard] = append(c.lists[shard.Word(word).Shard], post)
		if i < byFollowed {
			own := shard.Author(post.Author, shard.Posts)
			c.lists[own], posts = append(c.lists[own], post), append(posts, post)
		}
	}
	slices.SortFunc(posts, func(a, b *posting.Record) int { return b.ID.Compare(a.ID) })
	for _, post := range posts {
		ids = append(ids, post.ID.String())
	}
	return ids
}

func (c *crowd) settle() {
	for _, list := range c.lists {
		slices.SortFunc(list, func(a, b *posting.Record) int { return a.ID.Compare(b.ID) })
	}
	c.plantLists(c.lists)
	c.start()
}

func (c *crowd) from(n int) (query string) {
	for _, author := range c.followed[:n] {
		query += " from:" + author.Key().String()
	}
	return query
}

func TestAuthorsShardsFinishWhatACommonWordBegins(t *testing.T) {
	simulate(t, 12, func(w *world) {
		c := w.crowd(5)
		saved := c.say(word, 3*shard.SmallCapacity, 30)
		c.settle()
		answer := must(w.reader.Search(w.ctx, api.Request{Query: word + c.from(5)}))
		if answer.Partial || !slices.EqualFunc(answer.Results, saved[:api.DefaultLimit], func(p api.Post, id string) bool { return p.ID == id }) {
			w.Fatalf("%d results, partial %t", len(answer.Results), answer.Partial)
		}
		if len(answer.Shards) != 1+5 || slices.ContainsFunc(answer.Shards, func(s api.ShardAnswer) bool { return s.State != api.Responded }) {
			w.Errorf("the shards are %+v", answer.Shards)
		}
	})
}

func TestAFeedIsCheaperAgainAndStaysWholeWhenItsReplicasChange(t *testing.T) {
	simulate(t, 40, func(w *world) {
		w.rules.Far = true // or the reader might look nothing up
		var lookups atomic.Int64
		w.corrupt(w.members, []trick{on(overlay.LookupMethod, func(c lookupCall) (overlay.LookupReply, error) {
			if c.from.ID == w.reader.peer().ID {
				lookups.Add(1)
			}
			return c.honest()
		})})
		c := w.crowd(20)
		saved := c.say(word, 0, 40)
		c.settle()
		read := func() (sent uint64) {
			w.Helper()
			lookups.Store(0)
			before := must(w.reader.Status(w.ctx)).BytesSent.Search
			if found, partial := w.search(w.reader, c.from(20)); partial || !slices.Equal(found, saved[:api.DefaultLimit]) {
				w.Errorf("%d results, partial %t", len(found), partial)
			}
			return must(w.reader.Status(w.ctx)).BytesSent.Search - before
		}
		first, lookedUp := read(), lookups.Load()
		if again := read(); again > first*8/10 || lookedUp < 20 || lookups.Load() > 0 {
			w.Errorf("the reader sent %d bytes and %d lookups, and then %d and %d", first, lookedUp, again, lookups.Load())
		}

		// In three rounds, some sets lose three of the five that the reader remembers.
		inOrder := w.from(0)
		for round := range 3 {
			for i := round; i < len(inOrder); i += 8 {
				inOrder[i].host.Unplug()
			}
			time.Sleep(80 * time.Second)
		}
		for _, author := range c.followed {
			receipt := must(must(api.WithSigner(w.writer, author.Secret)).Publish(w.ctx, api.Draft{Text: "moved"}))
			saved = slices.Insert(saved, 0, receipt.ID)
		}
		time.Sleep(due)
		read()
		read()
	})
}

// The followed write their share of each word, if they are 300 of two million members.
func TestMeasureSearchesAmongAuthors(t *testing.T) {
	if *measured == 0 {
		t.Skip("needs -members")
	}
	simulate(t, *measured, func(w *world) {
		c := w.crowd(300)
		c.say("rare", 3000, 1)
		c.say("usual", 30_000, 5)
		c.say("common", 200_000, 30)
		c.say("other", 0, 300*75)
		for _, d := range w.all {
			d.host.SetLink(simnet.Link{Delay: simnet.LogNormalDelay(c.rng, 20*time.Millisecond, 0.5), Loss: 0.01, UpBitsPerSecond: 5e6, DownBitsPerSecond: 20e6})
		}
		w.reader.host.SetLink(simnet.Link{Delay: 20 * time.Millisecond, Loss: 0.01, UpBitsPerSecond: 5e6, DownBitsPerSecond: 20e6})
		c.settle()
		time.Sleep(3 * time.Minute) // the standbys take their copies
		sent := func(by []*device) (bytes uint64) {
			for _, d := range by {
				bytes += must(d.Status(w.ctx)).BytesSent.Search
			}
			return bytes
		}
		for _, q := range []struct {
			words   string
			authors int
		}{{"rare", 0}, {"rare OR usual", 0}, {"usual -usual", 0}, {"rare", 300}, {"usual", 300}, {"common", 300}, {"", 300}, {"common", 30}, {"", 30}} {
			measure := func(which string, tries uint64) {
				var waits []float64
				all, own, partial, results := sent(w.all), sent([]*device{w.reader}), 0, 0
				for range tries {
					time.Sleep(2 * due)
					answer := must(w.reader.Search(w.ctx, api.Request{Query: q.words + c.from(q.authors)}))
					if waits, results = append(waits, answer.TookMS), len(answer.Results); answer.Partial {
						partial++
					}
				}
				time.Sleep(due)
				slices.Sort(waits)
				w.Logf("%-14s %3d authors, %s: %2d results, median %4.0f ms, slowest %4.0f ms, %d of %d partial, reader sends %4d kB, all %4d kB",
					q.words, q.authors, which, results, waits[tries/2], waits[tries-1], partial, tries, (sent([]*device{w.reader})-own)/tries/1000, (sent(w.all)-all)/tries/1000)
			}
			if q.authors > 0 {
				time.Sleep(5 * time.Minute) // the reader forgets the authors' replicas
			}
			measure("first", 1)
			measure("again", 5)
		}
	})
}
