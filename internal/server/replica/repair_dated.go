package replica

import (
	"math"
	"time"
)

// never is later than any poll.
const never = time.Duration(math.MaxInt64)

// dated is a span in which a partner may hold something that is not here, as of the poll that began at since.
// What it held at earlier polls is not in question.
type dated struct {
	span
	since time.Duration
}

// datedSpans may overlap. Its methods return new lists.
type datedSpans []dated

func (list datedSpans) spans() (all spans) {
	for _, d := range list {
		all = all.plus(d.span)
	}
	return all
}

// earliest returns the first date in a span, or never.
func (list datedSpans) earliest(s span) time.Duration {
	since := never
	for _, d := range list {
		if _, hit := overlap(d.span, s); hit {
			since = min(since, d.since)
		}
	}
	return since
}

// plus adds a span wherever the list has no date as early.
func (list datedSpans) plus(added dated) datedSpans {
	fresh := spans{}.plus(added.span)
	for _, d := range list {
		if d.since <= added.since {
			fresh = fresh.minus(d.span)
		}
	}
	return append(fresh.since(added.since), list...)
}

// split returns the parts within some spans, and the rest.
func (list datedSpans) split(by spans) (within, rest datedSpans) {
	for _, d := range list {
		outside := spans{d.span}.minus(by...)
		within = append(within, spans{d.span}.minus(outside...).since(d.since)...)
		rest = append(rest, outside.since(d.since)...)
	}
	return within, rest
}

func (set spans) since(date time.Duration) (list datedSpans) {
	for _, s := range set {
		list = append(list, dated{s, date})
	}
	return list
}
