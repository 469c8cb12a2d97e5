package node_test

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/knownbug"
	"github.com/murmur-search/murmur/internal/network"
	"github.com/murmur-search/murmur/internal/node"
	"github.com/murmur-search/murmur/internal/peerid"
	"github.com/murmur-search/murmur/internal/posting"
	"github.com/murmur-search/murmur/internal/quorum"
	"github.com/murmur-search/murmur/internal/shard"
	"github.com/murmur-search/murmur/internal/store"
)

// spareCopiesGo outlasts the time for which a copy outside the window is kept.
const spareCopiesGo = 100 * time.Minute

// Three peers are cut off, and a member posts and deletes there. No peer stops, and the cut heals.
func TestWritesFromTheSmallSideOfALongCutAreKept(t *testing.T) {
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
				overDays(t, story.peers, seed+2, func(_ *testing.T, c *calendar) { c.writeBehindACut(story.lasts) })
			})
		}
	}
}

func (c *calendar) writeBehindACut(lasts time.Duration) {
	large, small := c.peers[:len(c.peers)-3], c.peers[len(c.peers)-3:]
	author, reader := small[0], large[1]
	posted, deleted := numbered("west", 30), numbered("east", 30)
	var old []api.Receipt
	for _, word := range deleted {
		old = append(old, c.save(author, api.Draft{Text: word}))
	}

	heal := c.part(large, small)
	time.Sleep(2 * time.Minute)
	for i, word := range posted {
		c.pend(author, api.Draft{Text: word})
		must(author.Delete(c.ctx, old[i].ID, ""))
	}
	c.runFor(lasts)
	time.Sleep(5 * time.Minute)
	heal()
	time.Sleep(3 * time.Minute)
	c.drain(author)
	time.Sleep(due)
	c.expectNoWrongAnswer("after the heal", reader, posted, deleted)
	for _, word := range posted {
		c.findAll(reader, word, 10) // no flag is left
	}
}

// joinAhead adds peers between a word's place and a peer's.
func (c *calendar) joinAhead(word string, of, seed *peer, n int) {
	home := shard.Word(word).Shard.Position()
	defer func() { c.tune = c.setClock }()
	for i := 0; n > 0; i++ {
		source := [32]byte{byte(i), byte(i >> 8), 31: 1}
		key := must(network.NewKey(c.ctx, rand.NewChaCha8(source), 0))
		if seed.Rules().Position(peerid.Peer{ID: peerid.ID(key[ed25519.SeedSize:])})-home >= of.placeFrom(home) {
			continue
		}
		c.tune = func(cfg *node.Config) {
			c.setClock(cfg)
			cfg.Rand, cfg.Join = rand.NewChaCha8(source), []netip.AddrPort{seed.host.Addr()}
		}
		c.grow(1)
		time.Sleep(30 * time.Second)
		n--
	}
}

// The three that saved a post are away while others join ahead of them. They return with their disks intact.
func TestHoldersThatReturnAfterADayBringTheirPostBack(t *testing.T) {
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
			overDays(t, 14, 0, func(_ *testing.T, c *calendar) {
				three, others, saved := c.loseThreeReplicas()
				c.joinAhead("beacon", three[0], others[0], story.joins)
				c.runFor(story.away)
				time.Sleep(3 * time.Minute)
				c.openAll(three[:story.returns], absence{together: true})
				time.Sleep(time.Minute)
				c.expect("beacon", saved)
			})
		})
	}
}

// entriesOf counts a word's entries on a peer's disk.
func (p *peer) entriesOf(word string) (n int) {
	home := shard.Word(word).Shard.Position()
	from, to := shard.KeyAt(home, posting.ID{}), shard.KeyAt(home+1, posting.ID{})
	st := p.disk.Snapshot().Open()
	defer st.Close()
	_ = st.View(func(tx store.Reader) error { // a snapshot cannot fail
		tx.Ascend(store.Postings, from[:], to[:], func(_, _ []byte) bool { n++; return true })
		return nil
	})
	return n
}

// plant puts a post that no gate has admitted on a stopped peer's disk.
func (p *peer) plant(word string) {
	signer := posting.Signer{Network: p.Rules().ID(), Secret: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))}
	entry := shard.Entry{Shard: shard.Word(word).Shard, Record: must(signer.Post(time.Now(), word))}
	key, value := entry.Encode()
	st := p.disk.Open()
	defer st.Close()
	must(0, st.Update(func(w store.Writer) error { return w.Put(store.Postings, key[:], value) }))
}

// Replicas take nothing from peers that cannot have saved it, and those peers drop only what the replicas have.
func TestASpareCopyGoesOnlyAsFarAsItsReplicasHoldIt(t *testing.T) {
	overDays(t, 12, 0, func(t *testing.T, c *calendar) {
		saved := c.save(c.peers[0], api.Draft{Text: "beacon"})
		home, first := shard.Word("beacon").Shard.Position(), c.rankedAt("beacon")[0]
		var twin string // has the same replicas
		for i := 0; twin == "" || c.rankedAt(twin)[0] != first; i++ {
			twin = fmt.Sprint("twin", i)
		}
		time.Sleep(due)
		outsiders := slices.Clone(c.rankedAt("beacon")[4:7])
		c.joinAhead("beacon", outsiders[0], first, 4)
		if quorum.Count(c.peers, func(p *peer) bool { return p.placeFrom(home) < outsiders[0].placeFrom(home) }) < 8 || outsiders[0].entriesOf("beacon") != 1 {
			t.Fatal("no copy has been pushed out")
		}
		for _, p := range outsiders {
			c.kill(p)
			p.plant(twin)
			c.start(p)
			c.settle()
		}

		time.Sleep(spareCopiesGo)
		c.expect("beacon", saved)
		c.expect(twin)
		for _, p := range outsiders {
			if spare, only := p.entriesOf("beacon"), p.entriesOf(twin); spare != 0 || only != 1 {
				t.Errorf("a peer has %d entries that the replicas hold, and %d of the one that they lack", spare, only)
			}
		}
	})
}

// A member that was away for a day gains no say over ranges that it did not hold, even with a second one.
func TestTwoThatReturnCannotPlantAPost(t *testing.T) {
	overDays(t, 14, 0, func(_ *testing.T, c *calendar) {
		c.plantDuringADayAway(c.rankedAt("beacon")[9:11], "beacon")
		c.expect("beacon")
	})
}

func (c *calendar) plantDuringADayAway(peers []*peer, word string) {
	for _, p := range peers {
		c.kill(p)
		p.plant(word)
	}
	time.Sleep(2 * time.Minute)
	c.runFor(25 * time.Hour)
	time.Sleep(time.Minute)
	c.openAll(peers, absence{together: true})
	time.Sleep(5 * time.Minute)
}

// goOnAlone cuts three peers off until they start over. None of them is among a word's first seven.
func (c *calendar) goOnAlone(word string) (three, rest []*peer, heal func()) {
	ranked := c.rankedAt(word)
	three, rest = ranked[len(ranked)-3:], ranked[:len(ranked)-3]
	heal = c.part(three, rest)
	time.Sleep(2 * time.Minute)
	c.runFor(25 * time.Hour)
	time.Sleep(3 * time.Minute)
	return three, rest, heal
}

func TestARangeIsPartialWhileItsPostsAreBrought(t *testing.T) {
	overDays(t, 12, 0, func(t *testing.T, c *calendar) {
		_, rest, heal := c.goOnAlone("beacon")
		posts := c.publishAround(rest, 600, 100*time.Millisecond, func(i int) api.Draft { return api.Draft{Text: fmt.Sprint("beacon ", strings.Repeat(".", i%400))} })
		time.Sleep(due) // any answer may lack newer posts
		heal()
		arriving := false
		c.eventually("the posts have arrived", func() bool {
			answer := must(rest[0].Search(c.ctx, api.Request{Query: "beacon", Limit: 1}))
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
		c.expect("beacon", posts...)
	})
}

func TestLanesOfTheSmallSideOfALongCutAreKept(t *testing.T) {
	overDays(t, 12, 0, func(t *testing.T, c *calendar) {
		three, rest, heal := c.goOnAlone("quake")
		posts := c.publishAround(rest, 600, 10*time.Millisecond, func(int) api.Draft { return api.Draft{Text: "quake"} })
		if time.Sleep(2 * time.Minute); three[0].entriesOf("quake") >= len(posts) {
			t.Fatal("the term got no lanes")
		}
		heal()
		time.Sleep(3 * time.Minute)
		c.expect("quake", posts...)
	})
}

// A shard's replicas move its old records to a child, while a peer outside the window still has them.
func TestASpareCopyOfMovedRecordsIsDropped(t *testing.T) {
	overDays(t, 8, 0, func(t *testing.T, c *calendar) {
		start := time.Now()
		publish := func(from, n int) {
			c.publishAround(nil, n, 40*time.Millisecond, func(i int) api.Draft {
				return api.Draft{Text: "tide", Time: start.Add(-time.Duration(shard.Capacity+400-from-i) * time.Hour)}
			})
		}
		publish(0, 100)
		time.Sleep(due)
		ranked := c.rankedAt("tide")
		outsider := ranked[6]
		c.joinAhead("tide", outsider, ranked[0], 1)
		time.Sleep(3 * time.Minute)
		publish(100, shard.Capacity+300)
		if time.Sleep(3 * time.Minute); outsider.entriesOf("tide") != 100 || ranked[0].entriesOf("tide") > shard.Capacity {
			t.Fatal("the records are not both moved and spare")
		}
		if time.Sleep(spareCopiesGo); outsider.entriesOf("tide") != 0 {
			t.Error("the copy is still there")
		}
	})
}

// To each side a cut is the same as a loss, and after a loss flags must end.
func TestKnownBugACutOfOverADayHidesPostsUntilItHeals(t *testing.T) {
	overDays(t, 12, 0, func(t *testing.T, c *calendar) {
		three, rest, _ := c.goOnAlone("beacon")
		c.save(three[0], api.Draft{Text: "beacon"})
		time.Sleep(due)
		knownbug.Always(t, func() error {
			if c.wrongAnswers(rest[0], []string{"beacon"}, 1) > 0 {
				return errors.New("a whole answer lacks a post that the other side has saved")
			}
			return nil
		})
	})
}
