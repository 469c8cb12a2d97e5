package cuts_test

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/disk/store"
	. "github.com/murmur-search/murmur/internal/lab/world"
	"github.com/murmur-search/murmur/internal/net/opcode"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/node"
	"github.com/murmur-search/murmur/internal/proto/quorum"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// spareCopiesGo outlasts the time for which a copy outside the window is kept.
const spareCopiesGo = 100 * time.Minute

// Three peers are cut off, and a member posts and deletes there. No peer stops, and the cut heals.
func TestWritesFromTheSmallSideOfALongCutAreKept(t *testing.T) {
	Long(t)
	for name, story := range map[string]struct {
		peers, seeds int
		lasts        time.Duration
	}{
		"20 hours":                       {14, 1, 20 * time.Hour},
		"25 hours":                       {14, 4, 25 * time.Hour},
		"a month":                        {14, 1, 30 * 24 * time.Hour},
		"25 hours, beyond any roll call": {48, 1, 25 * time.Hour},
	} {
		for seed := range uint64(story.seeds) {
			t.Run(fmt.Sprint(name, "/", seed), func(t *testing.T) {
				OverDays(t, story.peers, seed+2, func(_ *testing.T, c *Calendar) { writeBehindACut(c, story.lasts) })
			})
		}
	}
}

func writeBehindACut(c *Calendar, lasts time.Duration) {
	large, small := c.Peers[:len(c.Peers)-3], c.Peers[len(c.Peers)-3:]
	author, reader := small[0], large[1]
	posted, deleted := Numbered("west", 30), Numbered("east", 30)
	var old []api.Receipt
	for _, word := range deleted {
		old = append(old, c.Save(author, api.Draft{Text: word}))
	}

	heal := c.Part(large, small)
	time.Sleep(2 * time.Minute)
	for i, word := range posted {
		c.Pend(author, api.Draft{Text: word})
		Must(author.Delete(c.Ctx, old[i].ID, ""))
	}
	c.RunFor(lasts)
	time.Sleep(5 * time.Minute)
	heal()
	time.Sleep(3 * time.Minute)
	c.Drain(author)
	time.Sleep(Due)
	expectNoWrongAnswer(c, "after the heal", reader, posted, deleted)
	for _, word := range posted {
		c.FindAll(reader, word, 10) // no flag is left
	}
}

// The three that saved a post are away while others join ahead of them. They return with their disks intact.
func TestHoldersThatReturnAfterADayBringTheirPostBack(t *testing.T) {
	Long(t)
	for name, story := range map[string]struct {
		away           time.Duration
		joins, returns int
	}{
		"20 hours and five joins":           {20 * time.Hour, 5, 3},
		"25 hours and no join":              {25 * time.Hour, 0, 3},
		"25 hours and three joins":          {25 * time.Hour, 3, 3},
		"25 hours and five joins":           {25 * time.Hour, 5, 3},
		"a year, nine joins and one return": {365 * 24 * time.Hour, 9, 1},
	} {
		t.Run(name, func(t *testing.T) {
			OverDays(t, 14, 0, func(_ *testing.T, c *Calendar) {
				three, others, saved := loseThreeReplicas(c)
				c.JoinAhead("beacon", three[0], others[0], story.joins)
				c.RunFor(story.away)
				time.Sleep(3 * time.Minute)
				openAll(c, three[:story.returns], absence{together: true})
				time.Sleep(time.Minute)
				c.Expect("beacon", saved)
			})
		})
	}
}

// entriesOf counts a word's entries on a peer's disk.
func entriesOf(p *Peer, word string) (n int) {
	home := shard.Word(word).Shard.Position()
	from, to := shard.KeyAt(home, posting.ID{}), shard.KeyAt(home+1, posting.ID{})
	st := p.Disk.Snapshot().Open()
	defer st.Close()
	_ = st.View(func(tx store.Reader) error { // a snapshot cannot fail
		tx.Ascend(store.Postings, from[:], to[:], func(_, _ []byte) bool { n++; return true })
		return nil
	})
	return n
}

// plant puts a post that no gate has admitted on a stopped peer's disk.
func plant(p *Peer, word string) { plantPosts(p, word, 1) }

func plantPosts(p *Peer, word string, n int) {
	signer := posting.Signer{Network: p.Rules().ID(), Secret: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))}
	st := p.Disk.Open()
	defer st.Close()
	for i := range n {
		post := Must(signer.Post(time.Now().Add(-time.Duration(i)*time.Millisecond), word))
		key, value := (&shard.Entry{Shard: shard.Word(word).Shard, Record: post}).Encode()
		Must(0, st.Update(func(w store.Writer) error { return w.Put(store.Postings, key[:], value) }))
	}
}

// Replicas take nothing from peers that cannot have saved it, and those peers drop only what the replicas have.
func TestASpareCopyGoesOnlyAsFarAsItsReplicasHoldIt(t *testing.T) {
	Long(t)
	OverDays(t, 12, 0, func(t *testing.T, c *Calendar) {
		saved := c.Save(c.Peers[0], api.Draft{Text: "beacon"})
		home, first := shard.Word("beacon").Shard.Position(), c.RankedAt("beacon")[0]
		var twin string // has the same replicas
		for i := 0; twin == "" || c.RankedAt(twin)[0] != first; i++ {
			twin = fmt.Sprint("twin", i)
		}
		time.Sleep(Due)
		outsiders := slices.Clone(c.RankedAt("beacon")[4:7])
		c.JoinAhead("beacon", outsiders[0], first, 4)
		if quorum.Count(c.Peers, func(p *Peer) bool { return p.PlaceFrom(home) < outsiders[0].PlaceFrom(home) }) < 8 || entriesOf(outsiders[0], "beacon") != 1 {
			t.Fatal("no copy has been pushed out")
		}
		for _, p := range outsiders {
			c.Kill(p)
			plant(p, twin)
			c.Start(p)
			c.Settle()
		}

		time.Sleep(spareCopiesGo)
		c.Expect("beacon", saved)
		c.Expect(twin)
		for _, p := range outsiders {
			if spare, only := entriesOf(p, "beacon"), entriesOf(p, twin); spare != 0 || only != 1 {
				t.Errorf("a peer has %d entries that the replicas hold, and %d of the one that they lack", spare, only)
			}
		}
	})
}

// planted is far more posts than their author's rate allows in the minutes of a test.
const planted, plantersRate = 40, 2

// expectOnlyLoans runs a story that ends some minutes after "beacon" was planted. A planted post may be the last copy
// of a saved one, so it gets in on a slot that its gate lends. It must get in by no other way.
func expectOnlyLoans(t *testing.T, size int, story func(*Calendar)) {
	OverDays(t, 0, 0, func(t *testing.T, c *Calendar) {
		var mu sync.Mutex
		lent := map[string][]posting.Slot{}
		c.Rate, c.Tune = plantersRate, func(cfg *node.Config) {
			c.SetClock(cfg)
			cfg.Intercept = func(_ context.Context, _ uint8, _ peerid.Peer, request any, next func() (any, error)) (any, error) {
				reply, err := next()
				if lend, ok := request.(wire.Request[wire.Lend]); ok && err == nil && len(reply.(wire.Reply[[]byte]).Body) > 0 {
					mu.Lock()
					defer mu.Unlock()
					id := Must(posting.Parse(lend.Body.Record)).ID.String()
					lent[id] = append(lent[id], lend.Body.Admission(plantersRate, ring.Replicas).Slot)
				}
				return reply, err
			}
		}
		c.Grow(size)
		time.Sleep(2 * time.Minute)
		story(c)
		found := c.FindAll(c.AnyUp(), "beacon", api.MaxLimit)
		mu.Lock()
		defer mu.Unlock()
		slots := map[posting.Slot]bool{}
		for _, id := range found {
			if len(lent[id]) == 0 {
				t.Errorf("%s is found, and has had no loan", id)
			}
			for _, slot := range lent[id] {
				slots[slot] = true
			}
		}
		if len(found) > min(len(slots), planted/2) {
			t.Errorf("%d posts have got in on %d slots", len(found), len(slots))
		}
	})
}

// withoutLoans keeps a peer from ever restoring what it holds.
func withoutLoans(t *testing.T, size int, test func(*Calendar)) {
	OverDays(t, 0, 0, func(_ *testing.T, c *Calendar) {
		c.Tune = func(cfg *node.Config) {
			c.SetClock(cfg)
			cfg.Intercept = func(_ context.Context, code uint8, _ peerid.Peer, _ any, next func() (any, error)) (any, error) {
				if code == opcode.Lend {
					return nil, transport.ErrBusy
				}
				return next()
			}
		}
		c.Grow(size)
		time.Sleep(2 * time.Minute)
		test(c)
	})
}

// A member that was away for a day gains no say over ranges that it did not hold, even with a second one.
func TestTwoThatReturnCannotPlantAPostPastTheRate(t *testing.T) {
	expectOnlyLoans(t, 14, func(c *Calendar) { plantDuringADayAway(c, c.RankedAt("beacon")[9:11], "beacon") })
}

func plantDuringADayAway(c *Calendar, peers []*Peer, word string) {
	for _, p := range peers {
		c.Kill(p)
		plantPosts(p, word, planted)
	}
	time.Sleep(2 * time.Minute)
	c.RunFor(25 * time.Hour)
	time.Sleep(time.Minute)
	openAll(c, peers, absence{together: true})
	time.Sleep(5 * time.Minute)
}

// goOnAlone cuts three peers off, whose operators wrongly retire the rest. None of them is among a word's first seven.
func goOnAlone(c *Calendar, word string) (three, rest []*Peer, heal func()) {
	ranked := c.RankedAt(word)
	three, rest = ranked[len(ranked)-3:], ranked[:len(ranked)-3]
	heal = c.Part(three, rest)
	time.Sleep(2 * time.Minute)
	c.Retire(three, rest)
	time.Sleep(2 * time.Minute)
	c.RunFor(25 * time.Hour)
	time.Sleep(3 * time.Minute)
	return three, rest, heal
}

func TestARangeIsPartialWhileItsPostsAreBrought(t *testing.T) {
	Long(t)
	OverDays(t, 12, 0, func(t *testing.T, c *Calendar) {
		_, rest, heal := goOnAlone(c, "beacon")
		posts := c.PublishAround(rest, 600, 100*time.Millisecond, func(i int) api.Draft { return api.Draft{Text: fmt.Sprint("beacon ", strings.Repeat(".", i%400))} })
		time.Sleep(Due) // any answer may lack newer posts
		heal()
		arriving := false
		c.Eventually("the posts have arrived", func() bool {
			answer := Must(rest[0].Search(c.Ctx, api.Request{Query: "beacon", Limit: 1}))
			// A search that begins before any visit cannot know of the posts.
			if arriving = arriving || len(answer.Results) > 0; answer.Partial || !arriving {
				return false
			}
			if len(answer.Results) == 0 || answer.Results[0].ID != posts[len(posts)-1].ID {
				t.Fatal("a whole answer has only some of them")
			}
			return true
		})
		time.Sleep(time.Minute)
		c.Expect("beacon", posts...)
	})
}

func TestLanesOfTheSmallSideOfALongCutAreKept(t *testing.T) {
	Long(t)
	OverDays(t, 12, 0, func(t *testing.T, c *Calendar) {
		three, rest, heal := goOnAlone(c, "quake")
		posts := c.PublishAround(rest, 600, 10*time.Millisecond, func(int) api.Draft { return api.Draft{Text: "quake"} })
		if time.Sleep(2 * time.Minute); entriesOf(three[0], "quake") >= len(posts) {
			t.Fatal("the term got no lanes")
		}
		heal()
		time.Sleep(3 * time.Minute)
		c.Expect("quake", posts...)
	})
}

// A shard's replicas move its old records to a child, while a peer outside the window still has them.
func TestASpareCopyOfMovedRecordsIsDropped(t *testing.T) {
	Long(t)
	OverDays(t, 8, 0, func(t *testing.T, c *Calendar) {
		start := time.Now()
		publish := func(from, n int) {
			c.PublishAround(nil, n, 40*time.Millisecond, func(i int) api.Draft {
				return api.Draft{Text: "tide", Time: start.Add(-time.Duration(shard.SmallCapacity+400-from-i) * time.Hour)}
			})
		}
		publish(0, 100)
		time.Sleep(Due)
		ranked := c.RankedAt("tide")
		outsider := ranked[6]
		c.JoinAhead("tide", outsider, ranked[0], 1)
		time.Sleep(3 * time.Minute)
		publish(100, shard.SmallCapacity+300)
		time.Sleep(3 * time.Minute)
		if entriesOf(outsider, "tide") != 100 || entriesOf(ranked[0], "tide") > shard.SmallCapacity {
			t.Fatal("the records are not both moved and spare")
		}
		if time.Sleep(spareCopiesGo); entriesOf(outsider, "tide") != 0 {
			t.Error("the copy is still there")
		}
	})
}

func TestACutOfOverADayHidesNoPost(t *testing.T) {
	for _, few := range []int{3, 5, 6} {
		t.Run(fmt.Sprint(few, " of 12"), func(t *testing.T) {
			OverDays(t, 12, 0, func(t *testing.T, c *Calendar) {
				sides := [2][]*Peer{c.Peers[:few], c.Peers[few:]}
				heal := c.Part(sides[0], sides[1])
				for range 3 {
					time.Sleep(2 * time.Minute)
					c.RunFor(25 * time.Hour)
					if err := c.PostOnBothSides(sides, 2*time.Minute); err != nil {
						t.Fatal(err)
					}
				}
				waiting := c.Pend(c.Peers[0], api.Draft{Text: "beacon"})
				heal()
				time.Sleep(time.Minute + Due)
				c.Expect("beacon", waiting)
			})
		})
	}
}
