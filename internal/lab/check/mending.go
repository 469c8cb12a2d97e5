package check

import (
	"time"

	"github.com/murmur-search/murmur/internal/lab/history"
)

// MendWithin is how long flags and unsaved writes may last once every peer is back.
const MendWithin = time.Minute

// Mending is how long the marks of a fault lasted after every peer was back, at worst.
type Mending struct {
	// Flags runs to the start of the last answer that was partial.
	Flags time.Duration `json:"flags_ns"`
	// Writes runs until the last post was heard to be saved, of those that had no allowance to wait for.
	Writes time.Duration `json:"writes_ns"`
}

// checkMending judges the spans in which the network was whole again. It returns nil if the run names none.
func (c *checker) checkMending() (worst *Mending) {
	for _, whole := range c.Phases {
		if whole.Name != history.Whole {
			continue
		}
		if worst == nil {
			worst = &Mending{}
		}
		worst.Flags = max(worst.Flags, c.checkFlagsEnd(whole))
		worst.Writes = max(worst.Writes, c.checkPostsResume(whole))
		c.checkDeletesResume(whole)
	}
	return worst
}

// into gives how far into a span a request began, and is negative unless an awake peer made it within the span.
func into(whole history.Phase, op history.Op) time.Duration {
	if op.Own != history.Awake || op.End > whole.To {
		return -1
	}
	return op.Start - whole.From
}

func (c *checker) checkFlagsEnd(whole history.Phase) (lasted time.Duration) {
	flagged := func(r request) {
		after := into(whole, r.Op)
		if lasted = max(lasted, after); after >= MendWithin {
			c.blame(r, LingeringFlag, "it is partial, and every peer has been back since %s", moment(whole.From))
		}
	}
	for _, s := range c.Searches {
		if s.Answer.Partial {
			flagged(request{s.Op, "search", s.Query, s.Cursor, s.Answer.Shards})
		}
	}
	for i := range c.Lookups {
		if c.Lookups[i].Answer.Partial {
			flagged(lookupRequest(&c.Lookups[i]))
		}
	}
	return lasted
}

// checkPostsResume gives an author with more posts waiting than the rate allows at once the periods that they need.
func (c *checker) checkPostsResume(whole history.Phase) (lasted time.Duration) {
	waiting, backlog := map[*post]bool{}, map[string]int{}
	for _, publish := range c.Publishes {
		if p := c.posts.find(publish.Receipt.ID); p != nil && !waiting[p] && p.sent <= whole.From && p.saved > whole.From {
			waiting[p] = true
			backlog[p.author]++
		}
	}
	allowance := func(p *post) time.Duration {
		return time.Duration((backlog[p.author]-1)/max(1, c.Run.Rate)) * c.Run.Period
	}
	for p := range waiting {
		if p.saved < whole.To && allowance(p) == 0 {
			lasted = max(lasted, p.saved-whole.From)
		}
	}
	for _, poll := range c.Polls {
		p := c.posts.find(poll.Receipt.ID)
		if waiting[p] && poll.Receipt.State == history.Pending && p.deleteSent > poll.End && into(whole, poll.Op) >= MendWithin+allowance(p) {
			c.blame(request{Op: poll.Op, verb: "receipt of", object: poll.Receipt.ID}, LingeringWrite,
				"it is pending, and every peer has been back since %s%s", moment(whole.From), c.shortfall(poll.Receipt))
		}
	}
	return lasted
}

func (c *checker) checkDeletesResume(whole history.Phase) {
	waiting := map[string]bool{}
	for _, d := range c.Deletes {
		if d.State == history.Pending && d.Start <= whole.From {
			waiting[d.ID] = true
		}
	}
	for _, d := range c.Deletes {
		if waiting[d.ID] && d.State == history.Pending && into(whole, d.Op) >= MendWithin {
			delete(waiting, d.ID)
			c.blame(request{Op: d.Op, verb: "delete", object: d.ID}, LingeringWrite, "it is pending, and every peer has been back since %s", moment(whole.From))
		}
	}
}
