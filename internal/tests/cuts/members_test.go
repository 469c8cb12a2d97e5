package cuts_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/ring"
	. "github.com/murmur-search/murmur/internal/lab/world"
	"github.com/murmur-search/murmur/internal/node"
	"github.com/murmur-search/murmur/internal/proto/quorum"
)

func expectPresence(w *Calendar, at *Peer, want api.Presence, of []*Peer) {
	w.T.Helper()
	var got []string
	for _, m := range Must(at.Peers(w.Ctx)) {
		if m.Presence == want {
			got = append(got, m.Peer)
		}
	}
	if slices.Sort(got); !slices.Equal(got, slices.Sorted(slices.Values(IDs(of)))) {
		w.T.Errorf("%d members are %s, and not these %d", len(got), want, len(of))
	}
}

func TestSurvivorsRecoverWithinAMinuteOfARetirement(t *testing.T) {
	for _, story := range []struct{ size, lost, told int }{{9, 3, 6}, {9, 4, 3}, {9, 6, 3}, {12, 6, 6}, {15, 10, 5}} {
		t.Run(fmt.Sprintf("%+v", story), func(t *testing.T) {
			OverDays(t, story.size, 0, func(t *testing.T, c *Calendar) {
				dead, left := c.Peers[:story.lost], c.Peers[story.lost:]
				words := Numbered("old", 40)
				c.Save(left[0], api.Draft{Text: strings.Join(words, " ")})
				time.Sleep(Due)
				c.KillAll(dead)
				time.Sleep(30 * time.Second)
				var posts []api.Receipt
				for _, p := range left {
					posts = append(posts, Must(p.Publish(c.Ctx, api.Draft{Text: strings.Join(Numbered("new", 20), " ")})))
				}

				c.Retire(left[:story.told], dead)
				time.Sleep(time.Minute)
				for i, word := range words {
					kept := quorum.Count(c.RankedAt(word)[:ring.Replicas], func(p *Peer) bool { return p.Up }) >= ring.Quorum
					answer := Must(left[i%len(left)].Search(c.Ctx, api.Request{Query: word}))
					// Survivors that are no majority cannot know what the others went on to save.
					sure := kept && 2*story.lost < story.size
					if answer.Partial == sure || kept && len(answer.Results) != 1 {
						t.Errorf("%s kept a majority: %t; %d results, partial: %t", word, kept, len(answer.Results), answer.Partial)
					}
				}
				if 2*story.lost >= story.size {
					time.Sleep(time.Minute) // its gates have only now re-formed, and grant nothing in that period
				}
				for i, p := range left {
					if state := Must(p.Receipt(c.Ctx, posts[i].ID)).State; state != api.Saved {
						t.Errorf("post %d is %s", i, state)
					}
					expectPresence(c, p, api.MemberRetired, dead)
				}
			})
		})
	}
}

func TestFlagsEndOnceTwoThatNeverReturnFromAPowerCutAreRetired(t *testing.T) {
	for _, struck := range []int{5, 8, 12} {
		t.Run(fmt.Sprint(struck, " of 12"), func(t *testing.T) {
			OverDays(t, 12, 0, func(_ *testing.T, c *Calendar) {
				expectWhole := c.SaveAllOverTheRing()
				ranked := c.RankedAt("beacon")
				c.KillAll(ranked[:struck])
				time.Sleep(time.Minute)
				openAll(c, ranked[2:struck], absence{switchedOff: true, together: true})
				time.Sleep(time.Minute)
				c.Retire(ranked[2:], ranked[:2])
				time.Sleep(time.Minute)
				expectWhole(c.AnyUp())
			})
		})
	}
}

func TestOnePeerRetiresNobodyForTheRest(t *testing.T) {
	OverDays(t, 9, 0, func(t *testing.T, c *Calendar) {
		three, rest := c.Peers[:3], c.Peers[3:]
		c.Part(three, rest)
		time.Sleep(time.Minute)
		c.Retire(three[:1], rest)
		post := c.Pend(three[0], api.Draft{Text: "beacon"})
		if time.Sleep(5 * time.Minute); Must(three[0].Receipt(c.Ctx, post.ID)).State != api.Pending {
			t.Error("three of nine have saved a post")
		}
		expectPresence(c, three[0], api.MemberRetiring, rest)
		expectPresence(c, three[1], api.MemberMissing, rest)
	})
}

func TestARetirementWithAMistakeRetiresNobody(t *testing.T) {
	OverDays(t, 5, 0, func(t *testing.T, c *Calendar) {
		keys, p := IDs(c.Peers), c.Peers[0]
		c.Kill(c.Peers[4])
		time.Sleep(time.Minute)
		for name, want := range map[string]error{
			keys[0]: api.ErrConflict, keys[1]: api.ErrConflict, keys[3][:7]: api.ErrNotFound, "": api.ErrNotFound,
		} {
			if err := p.Retire(c.Ctx, []string{keys[4], name}); !errors.Is(err, want) {
				t.Errorf("%q: %v", name, err)
			}
		}
		expectPresence(c, p, api.MemberMissing, c.Peers[4:])

		address := c.Peers[4].Host.Addr().String()
		Must(0, p.Retire(c.Ctx, []string{strings.ToUpper(keys[4][:8]), address, keys[4][:8] + "@" + address + ","}))
		expectPresence(c, p, api.MemberRetiring, c.Peers[4:])
	})
}

func TestEveryStatusNamesTheMissing(t *testing.T) {
	for _, story := range []struct{ size, lost int }{{16, 3}, {12, 5}, {12, 8}} {
		t.Run(fmt.Sprintf("%+v", story), func(t *testing.T) {
			OverDays(t, story.size, 0, func(t *testing.T, c *Calendar) {
				dead := c.RankedAt("beacon")[:story.lost]
				c.Tune = func(cfg *node.Config) { c.SetClock(cfg); cfg.ClientOnly = true }
				client := c.Add()
				c.Tune = c.SetClock
				time.Sleep(time.Minute)
				c.KillAll(dead)
				time.Sleep(3 * time.Minute)
				for i, p := range c.Peers {
					if !p.Up {
						continue
					}
					said := fmt.Sprint(Must(p.Status(c.Ctx)).Problems)
					for _, key := range IDs(dead) {
						if !strings.Contains(said, key[:8]) || !strings.Contains(said, "murmur retire") {
							t.Fatalf("peer %d says %s", i, said)
						}
					}
				}
				expectPresence(c, client, api.MemberMissing, dead)

				for _, p := range dead {
					c.Start(p)
				}
				time.Sleep(90 * time.Second)
				for i, p := range c.Peers {
					if problems := Must(p.Status(c.Ctx)).Problems; len(problems) > 0 {
						t.Errorf("peer %d still says %v", i, problems)
					}
				}
			})
		})
	}
}

func TestAFounderGoesOnAfterItsOnlyJoinerHasStopped(t *testing.T) {
	OverDays(t, 2, 0, func(_ *testing.T, c *Calendar) {
		shutDown(c.World, c.Peers[1:], false)
		time.Sleep(30 * time.Second)
		c.Grow(4)
		time.Sleep(time.Minute)
		c.SaveAllOverTheRing()(c.Peers[0])
	})
}
