package check

import (
	"cmp"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/lab/history"
)

// attempt is a write that counts against its identity's rate. It took its place
// in the allowance at some time between its Start and settled.
type attempt struct {
	request
	settled        time.Duration // Never if nobody heard how it ended
	saved, refused bool
}

func (c *checker) checkRate(result *Result) {
	if c.Run.Rate <= 0 || c.Run.Period <= 0 {
		return
	}
	for identity, attempts := range c.attempts() {
		slices.SortFunc(attempts, func(a, b attempt) int { return cmp.Compare(a.Start, b.Start) })
		c.checkBound(identity, attempts)
		for _, a := range attempts {
			if a.refused && a.Own != history.Hostile {
				result.Refusals++
				c.checkRefusal(identity, a, attempts)
			}
		}
	}
}

func (c *checker) attempts() map[string][]attempt {
	shownAt := c.firstShown()
	byIdentity := map[string][]attempt{}
	counted := map[*post]bool{}
	for _, publish := range c.Publishes {
		a := attempt{request: request{Op: publish.Op, verb: "publish", object: publish.Text}, settled: Never}
		switch p := c.posts.find(publish.Receipt.ID); {
		case isRefused(publish):
			a.refused, a.settled = true, publish.End
		case p != nil && counted[p]:
			continue // a retry uses the allowance once
		case p != nil:
			counted[p] = true
			a.Start, a.settled = p.sent, p.saved
			if shown, ok := shownAt[p.id]; ok {
				a.settled = min(a.settled, shown)
			}
			a.saved = a.settled != Never
		}
		byIdentity[publish.Author] = append(byIdentity[publish.Author], a)
	}
	for _, u := range c.Updates {
		a := attempt{request: updateRequest(u), settled: Never}
		a.refused, a.saved = u.State == history.Refused, u.State == history.Saved && u.Own != history.Hostile
		if a.refused || a.saved {
			a.settled = u.End
		}
		byIdentity[u.Key] = append(byIdentity[u.Key], a)
	}
	for _, e := range c.ownEdits() {
		byIdentity[e.post.author] = append(byIdentity[e.post.author], e.attempt())
	}
	for _, f := range c.Follows {
		if !isAnnouncement(f.Op, f.State) {
			byIdentity[f.Key] = append(byIdentity[f.Key], followAttempt(f))
		}
	}
	// A delete takes a slot if the network lacks its post.
	for p := range counted {
		if p.deleteSent < p.saved {
			byIdentity[p.author] = append(byIdentity[p.author], attempt{request: request{Op: history.Op{Start: p.deleteSent}}, settled: p.deleteSaved})
		}
	}
	return byIdentity
}

// firstShown finds when an honest peer first showed each post of a hostile one.
// A modified client's receipts prove nothing, but that does.
func (c *checker) firstShown() map[string]time.Duration {
	shown := map[string]time.Duration{}
	for _, publish := range c.Publishes {
		if publish.Own == history.Hostile {
			shown[publish.Receipt.ID] = Never
		}
	}
	for i := 0; i < len(c.Searches) && len(shown) > 0; i++ {
		search := &c.Searches[i]
		for _, result := range search.Answer.Results {
			if at, ok := shown[result.ID]; ok && search.Own != history.Hostile {
				shown[result.ID] = min(at, search.End)
			}
		}
	}
	return shown
}

// checkBound looks for a span T with more than N(1+ceil(T/period)) writes that
// were both sent and saved inside it. The bound rises in steps, so only spans of
// whole periods that start with a write need trying.
func (c *checker) checkBound(identity string, attempts []attempt) {
	saved := slices.DeleteFunc(slices.Clone(attempts), func(a attempt) bool { return !a.saved })
	rate, period := c.Run.Rate, c.Run.Period
	for ; len(saved) > 2*rate; saved = saved[1:] {
		first := saved[0]
		endingIn := make([]int, len(saved)/rate) // longer spans allow more than there are
		for _, a := range saved {
			if periods := max(1, (a.settled-first.Start+period-1)/period); int(periods) < len(endingIn) {
				endingIn[periods]++
			}
		}
		total := 0
		for periods, n := range endingIn {
			if total += n; total > rate*(1+periods) {
				c.blame(first.request, OverRate, "from then on %.16s saved %d within %s, and the rate allows %d",
					identity, total, time.Duration(periods)*period, rate*(1+periods))
				return
			}
		}
	}
}

// checkRefusal requires that the allowance could have been used up. It looks two
// periods back: one for the allowance, and one for clocks that disagree on when
// that began.
func (c *checker) checkRefusal(identity string, refusal attempt, attempts []attempt) {
	others := 0
	for _, a := range attempts {
		if (!a.refused || a.Own == history.Hostile) && a.Start <= refusal.settled && a.settled >= refusal.Start-2*c.Run.Period {
			others++
		}
	}
	if others < c.Run.Rate && len(c.writes.Lost) == 0 {
		c.blame(refusal.request, RefusedUnder, "%.16s had used at most %d of its %d", identity, others, c.Run.Rate)
	}
}
