package cuts_test

import (
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

// expectGap checks how a search's first page is marked, and that its gap covers a post.
func expectGap(
	c *Calendar, reader *Peer, request api.Request, want api.GapKind, covers api.Receipt,
) api.Answer[api.Post] {
	c.T.Helper()
	answer := Must(reader.Search(c.Ctx, request))
	until, kind := answer.Gap()
	partial := want == api.GapUnreachable || want == api.GapLost
	isMarked := kind == want && answer.Partial == partial && answer.Lost == (want == api.GapLost)
	if !isMarked || want != "" && until.Before(covers.Time) {
		c.T.Fatalf("%q is partial %t and lost %t, with %+v; want %q",
			request.Query, answer.Partial, answer.Lost, answer.Shards, want)
	}
	return answer
}

func saveBeacons(c *Calendar, author *Peer, n int) (saved []api.Receipt) {
	for i := range n {
		saved = append(saved, c.Save(author, api.Draft{Text: "beacon" + MarksFor(i)}))
	}
	time.Sleep(Due)
	return saved
}

func passADay(c *Calendar) {
	c.RunFor(25 * time.Hour)
	time.Sleep(2 * time.Minute)
}

var beacons = api.Request{Query: "beacon"}

func TestAFullPageThatIsNewerThanAGapIsWhole(t *testing.T) {
	OverDays(t, 14, 0, func(t *testing.T, c *Calendar) {
		_, others, lost := loseThreeReplicas(c)
		reader := others[6]
		newer := saveBeacons(c, others[5], 3)
		for _, kind := range []api.GapKind{api.GapUnreachable, api.GapLost} {
			first := expectGap(c, reader, api.Request{Query: "beacon", Limit: 3}, "", lost)
			if len(first.Results) != 3 || first.Next == nil {
				t.Fatalf("the first page has %d results, and the cursor %v", len(first.Results), first.Next)
			}
			expectGap(c, reader, api.Request{Query: "beacon", Cursor: *first.Next}, kind, lost)
			expectGap(c, reader, beacons, kind, lost)
			expectGap(c, reader, api.Request{Query: "beacon since:" + newer[0].Time.Format(time.RFC3339)}, "", lost)
			passADay(c)
		}
	})
}

// The post is dated before the loss and saved after it, and its delete is too.
func TestABackdatedPostIsFoundUnderAGap(t *testing.T) {
	OverDays(t, 14, 0, func(t *testing.T, c *Calendar) {
		_, others, lost := loseThreeReplicas(c)
		passADay(c)
		old := c.Save(others[5], api.Draft{Text: "beacon", Time: lost.Time.Add(-time.Hour)})
		isIt := func(p api.Post) bool { return p.ID == old.ID }
		if time.Sleep(Due); !slices.ContainsFunc(expectGap(c, others[0], beacons, api.GapLost, lost).Results, isIt) {
			t.Fatal("it is not found")
		}
		c.Eventually("the delete is saved", func() bool { return Must(others[5].Delete(c.Ctx, old.ID, "")) == api.Saved })
		if time.Sleep(Due); slices.ContainsFunc(expectGap(c, others[0], beacons, api.GapLost, lost).Results, isIt) {
			t.Fatal("it outlives its delete")
		}
	})
}

// Every holder is replaced, and all restart, before one of the three returns.
func TestALossIsMarkedUntilAHolderReturns(t *testing.T) {
	Long(t)
	OverDays(t, 14, 0, func(_ *testing.T, c *Calendar) {
		three, others, lost := loseThreeReplicas(c)
		passADay(c)
		c.ComesToShow(time.Minute, others[0], api.Storing, "posts_lost")
		c.JoinAhead("beacon", others[0], others[5], 9)
		c.RunFor(30 * 24 * time.Hour)
		c.RestartWith(slices.DeleteFunc(slices.Clone(c.Peers), func(p *Peer) bool { return !p.Up }), time.Minute, nil)
		time.Sleep(2 * time.Minute)
		expectGap(c, others[5], beacons, api.GapLost, lost)

		c.Start(three[0])
		for range 60 {
			time.Sleep(time.Second)
			answer := Must(others[5].Search(c.Ctx, beacons))
			if !answer.Partial && (len(answer.Results) != 1 || answer.Results[0].ID != lost.ID) {
				c.T.Fatal("a whole answer lacks the post, or its delete")
			}
		}
		c.Expect("beacon", lost)
	})
}

func TestALossThatAnotherTermCoversCostsNothing(t *testing.T) {
	OverDays(t, 30, 0, func(_ *testing.T, c *Calendar) {
		three, others, lost := loseThreeReplicas(c)
		far := slices.DeleteFunc(Numbered("far", 100), func(word string) bool {
			return slices.ContainsFunc(c.RankedAt(word)[:9], func(p *Peer) bool { return slices.Contains(three, p) })
		})[0]
		both := c.Save(others[5], api.Draft{Text: "beacon " + far, Time: lost.Time.Add(-time.Hour)})
		passADay(c)
		for _, query := range []string{"beacon " + far, far + " beacon"} {
			c.Expect(query, both)
		}
	})
}

// Half of the members are gone, so that profiles, people and cards have losses too.
func TestANetworkIsUsableAfterALoss(t *testing.T) {
	Long(t)
	OverDays(t, 8, 0, func(t *testing.T, c *Calendar) {
		author, left := c.Peers[0], c.Peers[:4]
		key := Must(author.SetProfile(c.Ctx, api.ProfileDraft{Username: "heron"})).Key
		post := c.Save(author, api.Draft{Text: "beacon"})
		c.Retire(crash(c.World, 4), c.Peers[4:])
		time.Sleep(2 * time.Minute)
		passADay(c)
		c.RunFor(30 * 24 * time.Hour)
		time.Sleep(time.Minute)

		expectGap(c, author, beacons, api.GapLost, post)
		Must(author.SetProfile(c.Ctx, api.ProfileDraft{Username: "heron", Bio: "wades"}))
		c.Drain(author)
		c.ExpectProfile(key, "heron//wades/")
		marks := func() (lost, partial [3]bool) {
			profile, fetched := Must(author.Profile(c.Ctx, key)), Must(author.Post(c.Ctx, post.ID))
			people := Must(author.People(c.Ctx, api.Request{Query: "heron"}))
			if len(people.Results) != 1 || people.Next != nil {
				t.Errorf("%d people are found, with the cursor %v", len(people.Results), people.Next)
			}
			return [3]bool{profile.Lost, people.Lost, fetched.Lost}, [3]bool{profile.Partial, people.Partial, fetched.Partial}
		}
		if lost, _ := marks(); lost != [3]bool{true, true, true} {
			t.Errorf("a profile, people and a post by its id name the loss: %v", lost)
		}

		c.AcceptLoss(left[:1])
		expectGap(c, author, beacons, api.GapLost, post)
		c.AcceptLoss(left[1:3])
		expectGap(c, author, beacons, api.GapAccepted, post)
		if _, partial := marks(); partial != [3]bool{} {
			t.Errorf("once the loss is accepted, they are partial: %v", partial)
		}
		c.ComesToShow(time.Minute, left[3], api.Storing)
	})
}

func TestAnAcceptedLossNeedsNoDaysWaitAndIsFoundAllTheSame(t *testing.T) {
	OverDays(t, 14, 0, func(_ *testing.T, c *Calendar) {
		three, others, lost := loseThreeReplicas(c)
		c.AcceptLoss(others)
		expectGap(c, others[5], beacons, api.GapAccepted, lost)
		openAll(c, three, absence{together: true})
		time.Sleep(time.Minute)
		expectGap(c, others[5], beacons, "", lost)
		c.Expect("beacon", lost)
	})
}

// markALoss loses the only post of "beacon" with three replicas, and waits until the range is marked.
// It returns the other peers in ring order.
func markALoss(c *Calendar) (others []*Peer, lost api.Receipt) {
	ranked := c.RankedAt("beacon")
	three, others := ranked[2:5], slices.Concat(ranked[:2], ranked[5:])
	heal := c.Part(three, others[:4])
	lost = c.Save(three[0], api.Draft{Text: "beacon"})
	c.KillAll(three)
	heal()
	time.Sleep(3 * time.Minute)
	passADay(c)
	expectGap(c, others[7], beacons, api.GapLost, lost)
	return others, lost
}

func TestAnOrThatJustFillsItsPageLeadsOnToALoss(t *testing.T) {
	OverDays(t, 14, 0, func(t *testing.T, c *Calendar) {
		others, lost := markALoss(c)
		c.Save(others[5], api.Draft{Text: "beacon"})
		c.Save(others[5], api.Draft{Text: "ferry"})
		time.Sleep(Due)
		expectGap(c, others[6], api.Request{Query: "beacon OR ferry", Limit: 3}, api.GapLost, lost)
		either := api.Request{Query: "beacon OR ferry", Limit: 2}
		first := expectGap(c, others[6], either, "", lost)
		if first.Next == nil {
			t.Fatal("a whole last page lacks the lost post")
		}
		either.Cursor = *first.Next
		expectGap(c, others[6], either, api.GapLost, lost)
	})
}

// The stand-ins never hear of the first loss. Their own mark is later, and misses only those who return.
func TestALossThatIsFoundLeavesAnEarlierOne(t *testing.T) {
	Long(t)
	OverDays(t, 24, 0, func(_ *testing.T, c *Calendar) {
		others, lost := markALoss(c)
		holders := others[:7]
		c.KillAll(holders)
		time.Sleep(3 * time.Minute)
		passADay(c)
		for _, p := range holders {
			c.Start(p)
			time.Sleep(time.Minute)
		}
		expectGap(c, others[7], beacons, api.GapLost, lost)
	})
}

func TestASnapshotThatWasNoticedNeverEndsALoss(t *testing.T) {
	OverDays(t, 14, 0, func(_ *testing.T, c *Calendar) {
		time.Sleep(time.Minute)
		returner := c.RankedAt("beacon")[3]
		snapshot := returner.Disk.Snapshot()
		time.Sleep(time.Minute)
		others, lost := markALoss(c)
		returner.Disk = snapshot
		c.Start(returner)
		time.Sleep(4 * time.Minute)
		expectGap(c, others[7], beacons, api.GapLost, lost)
		c.RunFor(4 * time.Hour)
		time.Sleep(time.Minute)
		expectGap(c, others[7], beacons, api.GapLost, lost)
	})
}
