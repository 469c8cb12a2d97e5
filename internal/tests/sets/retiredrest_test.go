package sets_test

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

// restoringTime covers the merging of two sides, and the loans for about a hundred records.
const restoringTime = 7 * time.Minute

// retireTheRest has three members go on by themselves with a writer, while the rest are off or only out of reach.
func retireTheRest(c *Calendar, writer *Peer, restRuns bool) (three, rest []*Peer, heal func()) {
	members := slices.DeleteFunc(slices.Clone(c.Peers), func(p *Peer) bool { return p == writer })
	three, rest = members[:3], members[3:]
	if restRuns {
		heal = c.Part(append(slices.Clone(three), writer), rest)
	} else {
		c.KillAll(rest)
		heal = func() {
			for _, p := range rest {
				c.Start(p)
			}
		}
	}
	time.Sleep(2 * time.Minute)
	c.Retire(three, rest)
	time.Sleep(2 * time.Minute)
	return three, rest, heal
}

// The writer is gone before the heal, so it cannot look again.
func TestWhatThreeSavedAfterRetiringTheRestIsFoundOnceOneOfThemMeetsThose(t *testing.T) {
	for _, story := range []struct {
		members, crashes int
		restRuns         bool
	}{{12, 0, true}, {12, 2, false}, {28, 2, false}, {28, 2, true}} {
		t.Run(fmt.Sprintf("%+v", story), func(t *testing.T) {
			if story.members > 12 {
				Long(t)
			}
			OverDays(t, story.members, 0, func(t *testing.T, c *Calendar) {
				writer := c.AddOutsider()
				three, rest, heal := retireTheRest(c, writer, story.restRuns)
				words := Numbered("west", 10)
				for _, word := range words {
					c.Save(writer, api.Draft{Text: word})
				}
				inLanes := flare(c.World, writer, func() {})
				time.Sleep(drainTime)
				c.KillAll(append([]*Peer{writer}, three[:story.crashes]...))
				time.Sleep(time.Minute)
				heal()
				time.Sleep(time.Minute)
				if story.crashes > 0 {
					c.Retire(slices.Concat(rest, three[story.crashes:]), three[:story.crashes])
				}
				time.Sleep(restoringTime)
				c.ExpectTied("flare", inLanes, 100)
				for _, word := range words {
					if len(c.FindAll(rest[0], word, 10)) != 1 {
						t.Errorf("%s lacks its post", word)
					}
				}
			})
		})
	}
}

func TestASideThatRetiredTheRestBringsItsProfilesAndNoDeletedPost(t *testing.T) {
	Long(t)
	OverDays(t, 20, 0, func(_ *testing.T, c *Calendar) {
		writer, leaver := c.AddOutsider(), c.AddOutsider()
		laptop := c.LaptopOf(leaver)
		outsiders := []*Peer{writer, leaver}
		// Repair would bring the leaver's posts from a holder of its shard, whatever the purge.
		leaverKey, ranked := Must(leaver.Identities(c.Ctx))[0].Key, slices.Clone(c.Peers[:20])
		home := shard.Author(Must(posting.ParseKey(leaverKey)), shard.Posts).Home
		slices.SortFunc(ranked, func(a, b *Peer) int { return cmp.Compare(a.PlaceFrom(home), b.PlaceFrom(home)) })
		side, rest := ranked[16:], ranked[:16]
		heal := c.Part(slices.Concat(side, outsiders), append(slices.Clone(rest), laptop))
		time.Sleep(2 * time.Minute)
		c.Retire(side, rest)
		time.Sleep(2 * time.Minute)

		key := Must(writer.SetProfile(c.Ctx, api.ProfileDraft{Username: "heron", Bio: "wades"})).Key
		kept := c.Save(writer, api.Draft{Text: "beacon"})
		regretted := c.Save(writer, api.Draft{Text: "beacon regret"})
		farewell := slices.DeleteFunc(Numbered("farewell", 100), func(word string) bool { // likewise from one of its word
			return overlap(holdersAmong(ranked, shard.Word(word).Shard), side)
		})[0]
		c.Save(leaver, api.Draft{Text: farewell})
		c.Purge(laptop, api.Purge{All: true})
		time.Sleep(Due)
		c.Kill(side[0]) // which keeps the post and misses its delete
		c.Eventually("the delete is saved", func() bool { return Must(writer.Delete(c.Ctx, regretted.ID, "")) == api.Saved })
		time.Sleep(Due)
		c.KillAll(outsiders)
		heal()
		c.Start(side[0])
		time.Sleep(restoringTime)
		c.Expect("beacon", kept)
		c.Expect("regret")
		c.Expect("from:"+key, kept)
		c.ExpectProfile(key, "heron//wades/")
		c.Expect("from:" + leaverKey)
		c.Expect(farewell)
	})
}

// Repair brings the post to its word, and restoring then takes it to its author's shard.
func TestAPostThatAWordHasDoesNotOutliveTheOtherSidesPurge(t *testing.T) {
	Long(t)
	OverDays(t, 20, 0, func(_ *testing.T, c *Calendar) {
		ranked := c.RankedAt("farewell")
		side, rest := slices.Concat(ranked[:2], ranked[10:12]), slices.Concat(ranked[2:10], ranked[12:])
		leaver := c.AddOutsider()
		laptop := c.LaptopOf(leaver)
		key := Must(leaver.Identities(c.Ctx))[0].Key
		heal := c.Part(append(slices.Clone(side), leaver), append(slices.Clone(rest), laptop))
		time.Sleep(2 * time.Minute)
		c.Retire(side, rest)
		time.Sleep(2 * time.Minute)
		c.Save(leaver, api.Draft{Text: "farewell"})
		c.Purge(laptop, api.Purge{All: true})
		c.KillAll([]*Peer{leaver, laptop})
		heal()
		time.Sleep(restoringTime)
		c.Expect("farewell")
		c.Expect("from:" + key)
	})
}
