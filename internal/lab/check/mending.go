package check

import (
	"fmt"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/lab/history"
)

// MendWithin is how long flags and unsaved writes may last once every peer is back.
const MendWithin = time.Minute

// UnsavedWrites is the kind of a history.Fault that lists peers whose status counts writes that are not yet saved.
const UnsavedWrites = "unsaved writes"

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
		waiting := c.backlogAt(whole.From)
		worst.Writes = max(worst.Writes, c.checkPostsResume(whole, waiting))
		c.checkDeletesResume(whole)
		c.checkOutboxesEmpty(whole, waiting)
	}
	return worst
}

// fewestResponders is under a quorum only once cuts may have left a small network with sets of under five.
// A write still needs three of those, so two readers are sure to meet it. One alone must flag its answer.
func (c *checker) fewestResponders(op history.Op, partial bool) int {
	hasCuts := func(p history.Phase) bool { return p.Name == history.Whole }
	struck := func(f history.Fault) bool { return f.At <= op.End && stopsStoring(f.Kind) }
	switch {
	case c.Run.Peers >= fewPeers || !slices.ContainsFunc(c.Phases, hasCuts) || !slices.ContainsFunc(c.Faults, struck):
		return quorum
	case partial:
		return 1
	}
	return 2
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
			flagged(searchRequest(&s))
		}
	}
	for i := range c.Lookups {
		if c.Lookups[i].Answer.Partial {
			flagged(lookupRequest(&c.Lookups[i]))
		}
	}
	return lasted
}

// backlog is the writes that may have been unsaved at some moment.
type backlog struct {
	posts map[*post]bool
	// allowance is how long each identity's must wait for the rate, beyond those that it allows at once.
	allowance map[string]time.Duration
}

func (c *checker) backlogAt(at time.Duration) backlog {
	b, counts := backlog{map[*post]bool{}, map[string]time.Duration{}}, map[string]int{}
	for _, publish := range c.Publishes {
		if p := c.posts.find(publish.Receipt.ID); p != nil && !b.posts[p] && p.sent <= at && p.saved > at {
			b.posts[p] = true
			counts[p.author]++
		}
	}
	for _, u := range c.Updates {
		if u.Start <= at && u.State != history.Saved && u.State != history.Refused {
			counts[u.Key]++
		}
	}
	for identity, n := range counts {
		b.allowance[identity] = time.Duration((n-1)/max(1, c.Run.Rate)) * c.Run.Period
	}
	return b
}

func (c *checker) checkPostsResume(whole history.Phase, waiting backlog) (lasted time.Duration) {
	for p := range waiting.posts {
		if p.saved < whole.To && waiting.allowance[p.author] == 0 {
			lasted = max(lasted, p.saved-whole.From)
		}
	}
	for _, poll := range c.Polls {
		p := c.posts.find(poll.Receipt.ID)
		if !waiting.posts[p] || poll.Receipt.State != history.Pending || p.deleteSent <= poll.End {
			continue
		}
		if into(whole, poll.Op) >= MendWithin+waiting.allowance[p.author] {
			r := request{Op: poll.Op, verb: "receipt of", object: poll.Receipt.ID}
			c.blame(r.pending(p.author, poll.Receipt), LingeringWrite,
				"it is pending, and every peer has been back since %s%s", moment(whole.From), heldBy(poll.Receipt))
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

// checkOutboxesEmpty covers renames, which have no receipt to ask for. A status does not say whose writes it counts.
func (c *checker) checkOutboxesEmpty(whole history.Phase, waiting backlog) {
	limit := whole.From + MendWithin
	for _, allowance := range waiting.allowance {
		limit = max(limit, whole.From+MendWithin+allowance)
	}
	for _, f := range c.Faults {
		if f.Kind == UnsavedWrites && f.At >= limit && f.At < whole.To {
			c.found.add(Violation{
				Kind: LingeringWrite, At: f.At, Op: fmt.Sprintf("status of peers %v at %s", f.Peers, moment(f.At)),
				Detail: "their outboxes are not empty, and every peer has been back since " + moment(whole.From),
			})
		}
	}
}
