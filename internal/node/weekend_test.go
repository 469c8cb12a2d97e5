package node_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/lab/simnet"
)

// absence is one way for peers to be away.
type absence struct {
	lasts       time.Duration
	switchedOff bool
	// together has them return at the same moment, and not a minute or so apart.
	together bool
}

func (c *calendar) closeAll(peers []*peer, how absence) {
	for _, p := range peers {
		if how.switchedOff {
			c.kill(p)
		} else {
			p.host.SetState(simnet.Asleep)
		}
	}
	time.Sleep(time.Minute)
}

func (c *calendar) openAll(peers []*peer, how absence) {
	for _, p := range peers {
		if p.host.SetState(simnet.Awake); !p.up {
			c.start(p)
		}
		if !how.together {
			time.Sleep(time.Duration(20+c.rng.IntN(100)) * time.Second)
		}
	}
}

// Twelve laptops are closed on Friday. Three are opened on Sunday, and the rest on Monday.
// The three may leave their writes pending. What they call saved must hold.
func TestThreeLaptopsWakeBeforeTheRest(t *testing.T) {
	for name, how := range map[string]absence{
		"asleep for a night":                  {lasts: 14 * time.Hour},
		"switched off for a weekend":          {lasts: 40 * time.Hour, switchedOff: true},
		"asleep for a weekend":                {lasts: 40 * time.Hour},
		"asleep for a weekend, and left open": {lasts: 40 * time.Hour, together: true},
	} {
		for seed := range uint64(3) {
			t.Run(fmt.Sprint(name, "/", seed), func(t *testing.T) {
				overDays(t, 12, seed, func(_ *testing.T, c *calendar) { c.wakeThreeEarly(how) })
			})
		}
	}
}

func (c *calendar) wakeThreeEarly(how absence) {
	early, rest := c.peers[1:4], slices.Concat(c.peers[:1], c.peers[4:])
	author, reader := early[0], rest[1]
	fridays, sundays := numbered("old", 15), numbered("sunday", 40)
	receipts := map[string]api.Receipt{}
	for _, word := range fridays {
		receipts[word] = c.save(author, api.Draft{Text: word})
	}
	time.Sleep(due)
	c.closeAll(c.peers, how)
	c.suspendFor(how.lasts)

	c.openAll(early, how)
	time.Sleep(3 * time.Minute)
	for _, word := range sundays {
		receipts[word] = must(author.Publish(c.ctx, api.Draft{Text: word}))
	}
	deleted := slices.DeleteFunc(slices.Clone(fridays), func(word string) bool {
		return must(author.Delete(c.ctx, receipts[word].ID, "")) != api.Saved
	})
	time.Sleep(2 * time.Minute)
	posted := slices.DeleteFunc(slices.Clone(sundays), func(word string) bool {
		return must(author.Receipt(c.ctx, receipts[word].ID)).State != api.Saved
	})

	if !how.together {
		c.closeAll(early, how)
	}
	c.suspendFor(8 * time.Hour)
	c.openAll(rest, how)
	time.Sleep(2 * time.Minute)
	c.expectNoWrongAnswer("with the nine open", reader, posted, deleted)

	c.openAll(early, how)
	time.Sleep(5 * time.Minute)
	c.drain(author)
	time.Sleep(due)
	c.expectNoWrongAnswer("with all twelve open", reader, sundays, fridays)
}

// Three run on while nine sleep through the weekend, so they start over. The nine cannot know whether they have.
func TestSleepersAllowForThoseWhoRanOnForADay(t *testing.T) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			overDays(t, 12, seed, func(_ *testing.T, c *calendar) {
				three, nine, asleep := c.peers[9:], c.peers[:9], absence{together: true}
				c.closeAll(nine, asleep)
				c.suspendFor(40 * time.Hour)
				for _, p := range three {
					p.Skip(40 * time.Hour)
				}
				words := numbered("sunday", 20)
				for _, word := range words {
					c.save(three[0], api.Draft{Text: word})
				}
				c.closeAll(three, asleep)
				c.openAll(nine, asleep)
				time.Sleep(2 * time.Minute)
				c.expectNoWrongAnswer("with the nine open", nine[1], words, nil)

				c.openAll(three, asleep)
				time.Sleep(2 * time.Minute)
				for _, word := range words {
					if len(c.findAll(nine[1], word, 10)) != 1 {
						c.t.Errorf("%q is not found", word)
					}
				}
			})
		})
	}
}

func numbered(prefix string, n int) (words []string) {
	for i := range n {
		words = append(words, fmt.Sprint(prefix, i))
	}
	return words
}

func (c *calendar) expectNoWrongAnswer(when string, reader *peer, posted, deleted []string) {
	c.t.Helper()
	if lacking, back := c.wrongAnswers(reader, posted, 1), c.wrongAnswers(reader, deleted, 0); lacking+back > 0 {
		c.t.Errorf("%s, whole answers lack %d of %d saved posts, and show %d of %d deleted ones", when, lacking, len(posted), back, len(deleted))
	}
}

// loseThreeReplicas saves a post of "beacon", and the delete of another, on three replicas alone, which then stop.
func (c *calendar) loseThreeReplicas() (three, others []*peer, saved api.Receipt) {
	ranked := c.rankedAt("beacon")
	three, others = ranked[2:5], slices.Concat(ranked[:2], ranked[5:])
	deleted := c.save(three[0], api.Draft{Text: "beacon"})
	time.Sleep(due)

	heal := c.part(three, others[:4])
	saved = c.save(three[0], api.Draft{Text: "beacon"})
	c.eventually("the delete is saved", func() bool { return must(three[0].Delete(c.ctx, deleted.ID, "")) == api.Saved })
	for _, p := range three {
		c.kill(p)
	}
	heal()
	time.Sleep(3 * time.Minute)
	if !c.inDoubt(others[0]) {
		c.t.Fatal("the range is not in doubt")
	}
	return three, others, saved
}

func (c *calendar) inDoubt(reader *peer) bool {
	return must(reader.Search(c.ctx, api.Request{Query: "beacon"})).Partial
}

// Three replicas stop, and minutes later every other peer does. Nobody can return to a network that is not running.
func TestADoubtOutlastsTheTimeThatEveryPeerIsAway(t *testing.T) {
	for name, how := range map[string]absence{
		"switched off for a night":   {lasts: 14 * time.Hour, switchedOff: true, together: true},
		"switched off for a weekend": {lasts: 60 * time.Hour, switchedOff: true, together: true},
		"asleep for a weekend":       {lasts: 60 * time.Hour, together: true},
	} {
		t.Run(name, func(t *testing.T) {
			overDays(t, 14, 0, func(t *testing.T, c *calendar) {
				three, others, saved := c.loseThreeReplicas()
				c.closeAll(others, how)
				c.suspendFor(how.lasts)
				c.openAll(others, how)
				for began := time.Now(); time.Since(began) < 2*time.Minute; time.Sleep(time.Second) {
					if !c.inDoubt(others[0]) {
						t.Fatalf("%v after the return, an answer is whole without the three", time.Since(began))
					}
				}

				c.openAll(three, how)
				time.Sleep(time.Minute)
				c.expect("beacon", saved)
			})
		})
	}
}

// The day is the range's, and not each replica's.
func TestRestartsAndSleepersDoNotLengthenADoubt(t *testing.T) {
	overDays(t, 14, 0, func(t *testing.T, c *calendar) {
		_, others, _ := c.loseThreeReplicas()
		off := absence{switchedOff: true, together: true}
		for _, p := range others[:3] {
			c.closeAll([]*peer{p}, off)
			c.runFor(7 * time.Hour)
			time.Sleep(time.Minute)
			c.openAll([]*peer{p}, off)
			time.Sleep(2 * time.Minute)
		}
		c.closeAll(others, off)
		c.suspendFor(14 * time.Hour)
		c.openAll(others, off)
		time.Sleep(2 * time.Minute)
		if !c.inDoubt(others[0]) {
			t.Fatal("the doubt ends after 21 hours")
		}
		c.runFor(3*time.Hour + 30*time.Minute)
		c.eventually("the doubt ends", func() bool { return !c.inDoubt(others[0]) })
	})
}
