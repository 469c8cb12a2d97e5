package cuts_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/lab/simnet"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

// In these stories each writer goes once its post is saved, so that it cannot put the post back.

func putToSleep(peers []*Peer) (wake func()) {
	set := func(state simnet.State) {
		for _, p := range peers {
			p.Host.SetState(state)
		}
	}
	set(simnet.Asleep)
	return func() { set(simnet.Awake) }
}

func TestAnswersToARollCallDoNotEndALaterDoubt(t *testing.T) {
	OverDays(t, 16, 0, func(t *testing.T, c *Calendar) {
		ranked := c.RankedAt("storm")
		fellows, island, readers := ranked[3:5], ranked[5:8], ranked[14:]
		writer := c.Phone()
		wake := putToSleep(ranked[:3])
		time.Sleep(time.Minute)
		posts := []api.Receipt{c.Save(writer, api.Draft{Text: "storm"})}
		time.Sleep(Due)

		others := slices.Concat(ranked[:5], ranked[8:])
		c.Part([]*Peer{writer}, fellows)
		// One goes first, so that the rest are soon done with evicting, and are only briefly without a lease.
		healFirst := c.Part(island[2:], others)
		time.Sleep(3 * time.Second)
		heal := c.Part(island, others)
		posts = append(posts, Must(writer.Publish(c.Ctx, api.Draft{Text: "storm!"})))
		if c.Kill(writer); posts[1].State != api.Saved {
			t.Fatal("the three have not saved the post within their leases")
		}
		time.Sleep(25 * time.Second)
		wake()
		c.NeverWrong(time.Minute, readers, posts)
		healFirst()
		if heal(); !c.NeverWrong(time.Minute, readers, posts) {
			t.Error("answers are flagged a minute after the cut")
		}
	})
}

// Five sleepers of eleven are most of a range's voters, and so need not even re-form its set.
func TestWhatARetiredMajoritySavedIsFlaggedAsMissing(t *testing.T) {
	for _, size := range []int{7, 11} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			OverDays(t, size, 0, func(t *testing.T, c *Calendar) {
				time.Sleep(time.Minute)
				ranked, words := c.RankedAt("storm"), append(Numbered("word", 20), "storm")
				sleepers, most := ranked[:size/2], ranked[size/2:]
				wake := putToSleep(sleepers)
				time.Sleep(time.Minute)
				c.Save(most[0], api.Draft{Text: strings.Join(words, " ")})
				time.Sleep(Due)
				c.KillAll(most)
				wake()
				time.Sleep(30 * time.Second)
				c.Retire(sleepers, most)
				for i := range 12 {
					time.Sleep(Due)
					if wrong := c.WrongAnswers(sleepers[i%len(sleepers)], words, 1); wrong > 0 {
						t.Fatalf("%d whole answers lack the post", wrong)
					}
				}
				c.Save(sleepers[0], api.Draft{Text: strings.Join(words, " ")})
			})
		})
	}
}

func TestAPostOutlivesTheRetirementOfMostOfItsStandIns(t *testing.T) {
	retireMostStandIns(t, time.Minute, time.Minute, Due)
}

func TestAPostOutlivesTheRetirementOfStandInsThatHadJustBegun(t *testing.T) {
	retireMostStandIns(t, 0, 40*time.Second, 8*time.Second)
}

// retireMostStandIns waits before the voters' nap, before the post, and before the deaths.
func retireMostStandIns(t *testing.T, toNap, toPost, toDeaths time.Duration) {
	OverDays(t, 27, 0, func(t *testing.T, c *Calendar) {
		time.Sleep(toNap)
		ranked := c.RankedAt("storm")
		voters, survivors, dead, rest := ranked[:9], ranked[9:11], ranked[11:16], ranked[16:]
		writer := c.Phone()
		wakeVoters := putToSleep(voters)
		time.Sleep(toPost)
		posts := []api.Receipt{c.Save(writer, api.Draft{Text: "storm"})}
		time.Sleep(toDeaths)
		c.KillAll(append([]*Peer{writer}, dead...))
		wakeSurvivors := putToSleep(survivors)
		time.Sleep(20 * time.Second)
		wakeVoters()
		time.Sleep(20 * time.Second)
		c.Retire(slices.Concat(voters, rest), dead)
		c.NeverWrong(time.Minute, rest[:1], posts)

		wakeSurvivors()
		c.NeverWrong(time.Minute, rest[:1], posts)
		if answer := Must(rest[0].Search(c.Ctx, api.Request{Query: "storm"})); len(answer.Results) != 1 {
			t.Error("the post is not found, a minute after two of its replicas have woken")
		}
	})
}

// Two of three are a majority, and save with newcomers of whom no survivor has heard, or only one.
func TestWhatTheRetiredSavedWithUnknownNewcomersIsFlaggedAsMissing(t *testing.T) {
	for _, story := range []struct{ members, early, newcomers, late int }{{3, 1, 1, 0}, {3, 1, 5, 1}, {4, 2, 5, 1}} {
		t.Run(fmt.Sprintf("%+v", story), func(t *testing.T) {
			OverDays(t, story.members, 0, func(_ *testing.T, c *Calendar) {
				time.Sleep(time.Minute)
				awake := story.members - story.early - story.late
				sleepers := c.Peers[awake:]
				for i := range story.early {
					putToSleep(sleepers[i : i+1])
					time.Sleep(30 * time.Second)
				}
				joinApart(c, story.newcomers, c.Peers[0], nil)
				wake := putToSleep(sleepers)
				time.Sleep(30 * time.Second)
				posts := []api.Receipt{c.Save(c.Peers[0], api.Draft{Text: "storm"})}
				dead := slices.Concat(c.Peers[:awake], c.Peers[story.members:])
				c.KillAll(dead)
				wake()
				time.Sleep(35 * time.Second)
				for _, p := range sleepers {
					for _, known := range Must(p.Peers(c.Ctx)) {
						if slices.Contains(IDs(dead), known.Peer) {
							Must(0, p.Retire(c.Ctx, []string{known.Peer}))
						}
					}
				}
				time.Sleep(20 * time.Second)
				joined, _ := joinApart(c, 3, sleepers[0], nil)
				c.NeverWrong(Due, joined, posts)
				c.Save(joined[0], api.Draft{Text: "calm"})
			})
		})
	}
}
