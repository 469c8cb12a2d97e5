package cuts_test

import (
	"errors"
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	. "github.com/murmur-search/murmur/internal/lab/world"
	"github.com/murmur-search/murmur/internal/node"
)

var lossStories = flag.Uint64("loss-stories", 2, "the number of random stories of a loss")

// lossStory takes the loss of one post through everything that can follow it, in a random order.
type lossStory struct {
	*Calendar
	lost   api.Receipt
	reader *Peer
	// away are those of the post's three replicas that can still return.
	away []*Peer
}

func TestNoLossEndsUnmarkedAndNoStopTakesItsLastCopy(t *testing.T) {
	Long(t)
	for seed := range *lossStories {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			OverDays(t, 18, seed, func(t *testing.T, c *Calendar) {
				awaitNextEpoch()
				three, others, lost := loseAPostAndItsDevice(c)
				s := &lossStory{Calendar: c, lost: lost, reader: others[len(others)-2], away: three}
				events := s.events(three[0])
				for _, i := range c.Rand.Perm(len(events)) {
					t.Log(events[i].name)
					events[i].happen()
					s.check()
				}
				openAll(c, s.away, absence{together: true})
				s.expectFound()
			})
		})
	}
}

type lossEvent struct {
	name   string
	happen func()
}

func (s *lossStory) events(first *Peer) []lossEvent {
	naps := lossEvent{"holders nap", func() { nap(s.Calendar, s.someOfTheFirst(8, 5)) }}
	return []lossEvent{
		naps, naps,
		{"the word gets lanes", func() { rush(s.Calendar, s.members()) }},
		{"newcomers join", func() { s.JoinAhead("beacon", first, s.reader, 5) }},
		{"a day passes", func() { passADay(s.Calendar) }},
		{"the loss is accepted", func() { s.AcceptLoss(s.members()) }},
		{"a holder stops", func() { shutDown(s.World, s.someOfTheFirst(7, 1), false) }},
		{"one returns and stops", s.returnAndStop},
	}
}

func (s *lossStory) members() []*Peer {
	return slices.DeleteFunc(s.RankedAt("beacon"), func(p *Peer) bool { return !p.Up })
}

func (s *lossStory) someOfTheFirst(first, n int) (some []*Peer) {
	members := slices.DeleteFunc(s.members(), func(p *Peer) bool { return p == s.reader })
	for _, rank := range s.Rand.Perm(first)[:n] {
		some = append(some, members[rank])
	}
	return some
}

// returnAndStop signals a returner at any moment of its start. The other two are gone for good if that succeeds.
func (s *lossStory) returnAndStop() {
	p := s.away[s.Rand.IntN(len(s.away))]
	s.RestartWith([]*Peer{p}, time.Duration(s.Rand.Int64N(int64(Due))), nil)
	err := p.Shutdown(s.Ctx)
	if p.Up = false; !errors.Is(err, node.ErrLastCopy) {
		Must(0, err)
		s.away = nil
		s.expectFound()
	}
}

func (s *lossStory) search() (answer api.Answer[api.Post], found bool) {
	until := s.lost.Time.Add(time.Minute).Format(time.RFC3339)
	answer, err := s.reader.Search(s.Ctx, api.Request{Query: "beacon until:" + until})
	answer.Partial = answer.Partial || err != nil
	return answer, slices.ContainsFunc(answer.Results, func(p api.Post) bool { return p.ID == s.lost.ID })
}

func (s *lossStory) check() {
	for range 10 {
		answer, found := s.search()
		if until, _ := answer.Gap(); !found && !answer.Partial && until.Before(s.lost.Time) {
			s.T.Fatalf("a whole answer lacks the post, and names the gap %v", until)
		}
		time.Sleep(2 * time.Second)
	}
}

func (s *lossStory) expectFound() {
	s.check()
	s.Eventually("the post is found", func() bool {
		_, found := s.search()
		return found
	})
}
