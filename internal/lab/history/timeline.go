package history

import (
	"cmp"
	"slices"
	"time"
)

const (
	letter = "ahead"
	// computing is the longest gap between an answer and the next call that is not taken for a wait.
	computing = 2 * time.Millisecond
)

// Use is what a stretch of a search's time went on.
type Use uint8

// The uses. The first four are the delays of links.
const (
	FirstLookup Use = iota
	FirstRead
	MoreLookups
	MoreReads
	Computing // at the reader
	Sending   // bytes, on a link or in its queue
	Held      // in the reader's queue for upload, or at a callee that computes, syncs or waits
	Resending // after a loss, or for the rest of a long reply
	Refusal   // a call that a busy peer turned away
	Silence   // a wait that a timer ended, while calls were out
	Pause     // one with no call out
	NumUses   = iota
)

// Timeline divides the time of one search.
type Timeline struct {
	// Routed and Paged are when the first lookup and the first read were answered, or zero.
	Routed, Paged time.Duration
	// Spent is by Use, and adds up to the whole.
	Spent []time.Duration
	// Silent has the peers that it waited for in its longest Silence.
	Silent []int32
}

// timelineOf follows the critical path back from the end.
// Each call is taken to have waited for the last answer before it.
func timelineOf(calls []Call, took time.Duration) (t Timeline) {
	t.Spent = make([]time.Duration, NumUses)
	var path []Call
	var longest time.Duration
	for until := took; until > 0; {
		last := lastAnswered(calls, until)
		switch gap, silent := until-last.Answered, silentAt(calls, until); {
		case gap <= computing:
			t.Spent[Computing] += gap
		case len(silent) == 0:
			t.Spent[Pause] += gap
		default:
			if t.Spent[Silence] += gap; gap > longest {
				longest, t.Silent = gap, silent
			}
		}
		path, until = append(path, last), last.From
	}
	for _, c := range slices.Backward(path) {
		t.spendOn(c)
	}
	t.Routed, t.Paged = firstAnswer(calls, true), firstAnswer(calls, false)
	return t
}

// lastAnswered returns the zero Call if none had been.
func lastAnswered(calls []Call, until time.Duration) (last Call) {
	for _, c := range calls {
		if c.From < until && c.Answered <= until && c.Answered > last.Answered {
			last = c
		}
	}
	return last
}

func silentAt(calls []Call, at time.Duration) (peers []int32) {
	for _, c := range calls {
		end := cmp.Or(c.Answered, c.Ended, at)
		if c.From+computing < at && end+computing >= at && !slices.Contains(peers, int32(c.To)) {
			peers = append(peers, int32(c.To))
		}
	}
	return peers
}

func firstAnswer(calls []Call, isLookup bool) (first time.Duration) {
	for _, c := range calls {
		if c.Answered > 0 && !c.Busy && (c.Method == lookup) == isLookup && (first == 0 || c.Answered < first) {
			first = c.Answered
		}
	}
	return first
}

// spendOn takes the calls of the critical path in order.
func (t *Timeline) spendOn(c Call) {
	left := c.Answered - c.From
	spend := func(on Use, most time.Duration) {
		d := min(left, most)
		t.Spent[on], left = t.Spent[on]+d, left-d
	}
	links, more := FirstRead, MoreReads
	if c.Method == lookup {
		links, more = FirstLookup, MoreLookups
	}
	if t.Spent[links] > 0 {
		links = more
	}
	switch {
	case c.Busy:
		spend(Refusal, left)
	case c.Method == letter: // its request went by way of a contact, whose links are not known
		spend(Sending, c.Sending)
		spend(links, left)
	default:
		spend(links, c.Trip)
		if spend(Sending, c.Sending); c.Sends > 1 {
			spend(Resending, left)
		}
		spend(Held, left)
	}
}
