package cuts_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/lab/simnet"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

// absence is one way for peers to be away.
type absence struct {
	lasts       time.Duration
	switchedOff bool
	// together has them return at the same moment, and not a minute or so apart.
	together bool
}

func closeAll(c *Calendar, peers []*Peer, how absence) {
	for _, p := range peers {
		if how.switchedOff {
			c.Kill(p)
		} else {
			p.Host.SetState(simnet.Asleep)
		}
	}
	time.Sleep(time.Minute)
}

func openAll(c *Calendar, peers []*Peer, how absence) {
	for _, p := range peers {
		if p.Host.SetState(simnet.Awake); !p.Up {
			c.Start(p)
		}
		if !how.together {
			time.Sleep(time.Duration(20+c.Rand.IntN(100)) * time.Second)
		}
	}
}

// Twelve laptops are closed on Friday. Three are opened on Sunday, and the rest on Monday.
// The three may leave their writes pending. What they call saved must hold.
func TestThreeLaptopsWakeBeforeTheRest(t *testing.T) {
	Long(t)
	for name, how := range map[string]absence{
		"asleep for a night":                  {lasts: 14 * time.Hour},
		"switched off for a weekend":          {lasts: 40 * time.Hour, switchedOff: true},
		"asleep for a weekend":                {lasts: 40 * time.Hour},
		"asleep for a weekend, and left open": {lasts: 40 * time.Hour, together: true},
	} {
		for seed := range uint64(3) {
			t.Run(fmt.Sprint(name, "/", seed), func(t *testing.T) {
				OverDays(t, 12, seed, func(_ *testing.T, c *Calendar) { wakeThreeEarly(c, how) })
			})
		}
	}
}

func wakeThreeEarly(c *Calendar, how absence) {
	early, rest := c.Peers[1:4], slices.Concat(c.Peers[:1], c.Peers[4:])
	author, reader := early[0], rest[1]
	fridays, sundays := Numbered("old", 15), Numbered("sunday", 40)
	receipts := map[string]api.Receipt{}
	for _, word := range fridays {
		receipts[word] = c.Save(author, api.Draft{Text: word})
	}
	time.Sleep(Due)
	closeAll(c, c.Peers, how)
	c.SuspendFor(how.lasts)

	openAll(c, early, how)
	time.Sleep(3 * time.Minute)
	for _, word := range sundays {
		receipts[word] = Must(author.Publish(c.Ctx, api.Draft{Text: word}))
	}
	deleted := slices.DeleteFunc(slices.Clone(fridays), func(word string) bool {
		return Must(author.Delete(c.Ctx, receipts[word].ID, "")) != api.Saved
	})
	time.Sleep(2 * time.Minute)
	posted := slices.DeleteFunc(slices.Clone(sundays), func(word string) bool {
		return Must(author.Receipt(c.Ctx, receipts[word].ID)).State != api.Saved
	})

	if !how.together {
		closeAll(c, early, how)
	}
	c.SuspendFor(8 * time.Hour)
	openAll(c, rest, how)
	time.Sleep(2 * time.Minute)
	expectNoWrongAnswer(c, "with the nine open", reader, posted, deleted)

	openAll(c, early, how)
	time.Sleep(5 * time.Minute)
	c.Drain(author)
	time.Sleep(Due)
	expectNoWrongAnswer(c, "with all twelve open", reader, sundays, fridays)
}

// Three run on while nine sleep through the weekend, so they start over. The nine cannot know whether they have.
func TestAFewThatRunOnForADaySaveNothingWithoutTheSleepers(t *testing.T) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			OverDays(t, 12, seed, func(_ *testing.T, c *Calendar) {
				three, nine, asleep := c.Peers[9:], c.Peers[:9], absence{together: true}
				closeAll(c, nine, asleep)
				c.SuspendFor(40 * time.Hour)
				for _, p := range three {
					p.Skip(40 * time.Hour)
				}
				words := Numbered("sunday", 20)
				for _, word := range words {
					c.Pend(three[0], api.Draft{Text: word})
				}
				if time.Sleep(3 * time.Minute); len(Must(three[0].Pending(c.Ctx))) < len(words) {
					c.T.Fatal("three of twelve have saved a post")
				}
				closeAll(c, three, asleep)
				openAll(c, nine, asleep)
				time.Sleep(2 * time.Minute)

				openAll(c, three, asleep)
				time.Sleep(2 * time.Minute)
				for _, word := range words {
					if len(c.FindAll(nine[1], word, 10)) != 1 {
						c.T.Errorf("%q is not found", word)
					}
				}
			})
		})
	}
}

func expectNoWrongAnswer(c *Calendar, when string, reader *Peer, posted, deleted []string) {
	c.T.Helper()
	if lacking, back := c.WrongAnswers(reader, posted, 1), c.WrongAnswers(reader, deleted, 0); lacking+back > 0 {
		c.T.Errorf("%s, whole answers lack %d of %d saved posts, and show %d of %d deleted ones", when, lacking, len(posted), back, len(deleted))
	}
}

// loseThreeReplicas saves a post of "beacon", and the delete of another, on three replicas alone, which then stop.
func loseThreeReplicas(c *Calendar) (three, others []*Peer, saved api.Receipt) {
	ranked := c.RankedAt("beacon")
	three, others = ranked[2:5], slices.Concat(ranked[:2], ranked[5:])
	deleted := c.Save(three[0], api.Draft{Text: "beacon"})
	time.Sleep(Due)

	heal := c.Part(three, others[:4])
	saved = c.Save(three[0], api.Draft{Text: "beacon"})
	c.Eventually("the delete is saved", func() bool { return Must(three[0].Delete(c.Ctx, deleted.ID, "")) == api.Saved })
	for _, p := range three {
		c.Kill(p)
	}
	heal()
	time.Sleep(3 * time.Minute)
	if !inDoubt(c, others[0]) {
		c.T.Fatal("the range is not in doubt")
	}
	return three, others, saved
}

func inDoubt(c *Calendar, reader *Peer) bool {
	return Must(reader.Search(c.Ctx, api.Request{Query: "beacon"})).Partial
}

// Three replicas stop, and minutes later every other peer does. Nobody can return to a network that is not running.
func TestADoubtOutlastsTheTimeThatEveryPeerIsAway(t *testing.T) {
	for name, how := range map[string]absence{
		"switched off for a night":   {lasts: 14 * time.Hour, switchedOff: true, together: true},
		"switched off for a weekend": {lasts: 60 * time.Hour, switchedOff: true, together: true},
		"asleep for a weekend":       {lasts: 60 * time.Hour, together: true},
	} {
		t.Run(name, func(t *testing.T) {
			OverDays(t, 14, 0, func(t *testing.T, c *Calendar) {
				three, others, saved := loseThreeReplicas(c)
				closeAll(c, others, how)
				c.SuspendFor(how.lasts)
				openAll(c, others, how)
				for began := time.Now(); time.Since(began) < 2*time.Minute; time.Sleep(time.Second) {
					if !inDoubt(c, others[0]) {
						t.Fatalf("%v after the return, an answer is whole without the three", time.Since(began))
					}
				}

				openAll(c, three, how)
				time.Sleep(time.Minute)
				c.Expect("beacon", saved)
			})
		})
	}
}

// The day is the range's, and not each replica's.
func TestRestartsAndSleepersDoNotLengthenADoubt(t *testing.T) {
	Long(t)
	OverDays(t, 14, 0, func(t *testing.T, c *Calendar) {
		_, others, _ := loseThreeReplicas(c)
		off := absence{switchedOff: true, together: true}
		for _, p := range others[:3] {
			closeAll(c, []*Peer{p}, off)
			c.RunFor(7 * time.Hour)
			time.Sleep(time.Minute)
			openAll(c, []*Peer{p}, off)
			time.Sleep(2 * time.Minute)
		}
		closeAll(c, others, off)
		c.SuspendFor(14 * time.Hour)
		openAll(c, others, off)
		time.Sleep(2 * time.Minute)
		if answer := Must(others[0].Search(c.Ctx, beacons)); !answer.Unsettled() {
			t.Fatal("the doubt ends after 21 hours")
		}
		c.RunFor(3*time.Hour + 30*time.Minute)
		c.Eventually("the doubt gives way to a loss", func() bool { return Must(others[0].Search(c.Ctx, beacons)).Lost })
	})
}
