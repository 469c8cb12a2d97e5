package cuts_test

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

var gapStories = flag.Uint64("gap-stories", 2, "the number of random stories of gaps")

// gapStory puts the holders of one word through random faults, while any peer posts it and searches for it.
type gapStory struct {
	*Calendar
	saved []api.Receipt
	// undo ends the faults that are under way, the last first.
	undo  []func()
	named map[api.GapKind]int
}

func TestNoAnswerLacksAPostThatIsNewerThanItsGap(t *testing.T) {
	Long(t)
	for seed := range *gapStories {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			OverDays(t, 16, seed, func(t *testing.T, c *Calendar) {
				s := &gapStory{Calendar: c, named: map[api.GapKind]int{}}
				for range 8 {
					s.strike()
					s.run([]int{1, 3, 16}[c.Rand.IntN(3)])
				}
				t.Logf("%d posts were saved, and answers named %v", len(s.saved), s.named)
			})
		})
	}
}

func (s *gapStory) strike() {
	var some []*Peer
	up := slices.DeleteFunc(s.RankedAt("beacon"), func(p *Peer) bool { return !p.Up })
	for _, rank := range s.Rand.Perm(min(len(up), 7))[:min(len(up)/3, 3+s.Rand.IntN(3))] {
		some = append(some, up[rank])
	}
	rest := slices.DeleteFunc(slices.Clone(up), func(p *Peer) bool { return slices.Contains(some, p) })
	// The more faults are under way, the likelier it is that one ends, or lasts for a day.
	switch [...]int{2 + s.Rand.IntN(5), s.Rand.IntN(5), s.Rand.IntN(3) / 2}[len(s.undo)] {
	case 0:
		s.T.Log("the last fault ends")
		s.undo[len(s.undo)-1]()
		s.undo = s.undo[:len(s.undo)-1]
	case 1:
		s.T.Log("a day passes")
		s.RunFor(25 * time.Hour)
	case 2:
		s.T.Log(len(some), "restart")
		s.RestartWith(some, time.Second, nil)
	case 3:
		s.T.Log(len(some), "are cut off")
		s.undo = append(s.undo, s.Part(some, rest))
	default:
		s.T.Log(len(some), "save a post by themselves and die")
		heal := s.Part(some, rest)
		s.post(some)
		s.KillAll(some)
		heal()
		s.undo = append(s.undo, func() { openAll(s.Calendar, some, absence{together: true}) })
	}
}

// post counts only what is saved at once.
func (s *gapStory) post(by []*Peer) {
	if len(by) == 0 {
		return
	}
	receipt, err := by[s.Rand.IntN(len(by))].Publish(s.Ctx, api.Draft{Text: "beacon"})
	if err == nil && receipt.State == api.Saved {
		s.saved = append(s.saved, receipt)
	}
}

func (s *gapStory) run(rounds int) {
	up := slices.DeleteFunc(slices.Clone(s.Peers), func(p *Peer) bool { return !p.Up })
	for range rounds {
		s.post(up)
		time.Sleep(Due)
		for _, limit := range []int{1, 3, api.MaxLimit} {
			s.check(up[s.Rand.IntN(len(up))], limit)
		}
	}
}

func (s *gapStory) check(reader *Peer, limit int) {
	answer, err := reader.Search(s.Ctx, api.Request{Query: "beacon", Limit: limit})
	from, kind := answer.Gap()
	if s.named[kind]++; err != nil || answer.Partial && kind == "" {
		return
	}
	if n := len(answer.Results); n == limit && answer.Results[n-1].Time.After(from) {
		from = answer.Results[n-1].Time
	}
	for _, post := range s.saved {
		isIt := func(p api.Post) bool { return p.ID == post.ID }
		if post.Time.After(from) && !slices.ContainsFunc(answer.Results, isIt) {
			s.T.Fatalf("%d results lack the post of %v: partial %t, with %+v",
				len(answer.Results), post.Time, answer.Partial, answer.Shards)
		}
	}
}
