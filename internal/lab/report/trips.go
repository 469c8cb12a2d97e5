package report

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/murmur-search/murmur/internal/lab/history"
)

// addTrips lists a search's calls, in a row for each method.
func (t tracer) addTrips(op history.Op, calls []history.Call) {
	var methods []string
	trips := map[string][]string{}
	for _, c := range calls {
		if trips[c.Method] == nil {
			methods = append(methods, c.Method)
		}
		trips[c.Method] = append(trips[c.Method], t.trip(op, c))
	}
	due := fmt.Sprintf("%.3fs", op.Due.Seconds())
	for _, method := range methods {
		for row := range slices.Chunk(trips[method], 8) {
			t.trips.add(false, due, method, strings.Join(row, ", "))
			due, method = "", ""
		}
	}
}

func (t tracer) trip(op history.Op, c history.Call) string {
	if trouble := t.trouble(c.To, op.Start+c.From); trouble != "" {
		return fmt.Sprintf("%s (%d %s)", timesOf(c), c.To, trouble)
	}
	return timesOf(c)
}

func timesOf(c history.Call) string {
	words := []string{fmt.Sprintf("%d-?", c.From.Milliseconds())}
	if c.Answered > 0 {
		words[0] = fmt.Sprintf("%d-%d", c.From.Milliseconds(), c.Answered.Milliseconds())
	}
	if c.Sends > 1 {
		words = append(words, fmt.Sprintf("sent %d times", c.Sends))
	}
	if c.Busy {
		words = append(words, "busy")
	}
	return strings.Join(words, " ")
}

// trouble says what the lab knows to be wrong with a peer at a moment, if anything.
func (t tracer) trouble(peer int, at time.Duration) string {
	for _, f := range t.faults[peer] {
		if f.At <= at && (f.Until == 0 || at < f.Until) {
			return f.Kind
		}
	}
	if peer < 0 {
		return "no such peer"
	}
	return t.members[peer].Hostile
}
