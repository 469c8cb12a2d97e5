package check

import (
	"cmp"
	"crypto/ed25519"
	"encoding/hex"
	"slices"
	"strings"
	"time"

	"github.com/murmur-search/murmur/internal/lab/history"
)

// earlySpan is the start of an event, which has waits of its own.
const earlySpan = 10 * time.Second

// begin checks that an answer came, and in time.
func (c *checker) begin(r request) Outcome {
	out := Outcome{Peer: r.Peer, Due: r.Due, Wait: r.End - r.Due, Failed: r.Err != "", Partial: r.partial}
	out.Later = r.cursor != ""
	out.Early = slices.ContainsFunc(c.Events, func(e history.Event) bool { return r.Due >= e.From && r.Due < e.From+earlySpan })
	switch {
	case r.Own != history.Awake:
	case out.Failed:
		c.blame(r, NoAnswer, "%q", r.Err)
	case r.End-r.Start > Deadline:
		c.blame(r, Late, "it took %s", r.End-r.Start)
	}
	return out
}

// timed reports whether a request counts in the waits.
func timed(op history.Op) bool { return op.Own == history.Awake && !op.Audit && op.Due >= 0 }

// checkShape checks what an answer says of itself. terms must each have an entry.
func checkShape[T history.Post | history.Profile](c *checker, r request, a history.Answer[T], limit int, terms []string) {
	switch n := len(a.Results); {
	case n > limit:
		c.blame(r, BadPage, "%d results for a limit of %d", n, limit)
	case n < limit && !a.Partial && a.Next != "":
		c.blame(r, BadPage, "%d of %d results and a next page, yet it is not partial", n, limit)
	case a.Next != "" && a.Next == r.cursor && !a.Partial:
		c.blame(r, BadPage, "its next cursor is the one it was given")
	}
	for _, term := range terms {
		if !slices.ContainsFunc(a.Shards, func(s history.Shard) bool { return s.Term == term }) {
			c.blame(r, BadShards, "no entry for %q", term)
		}
	}
	responded := hasState(a.Shards, history.Responded)
	if !responded && !a.Partial && (len(a.Results) > 0 || !r.followsNobody) {
		c.blame(r, BadShards, "no shard responded, yet it is not partial")
	}
	for _, s := range a.Shards {
		switch {
		case s.State == history.Responded && distinct(s.Responders) < c.fewestResponders(r.Op, a.Partial):
			c.blame(r, BadShards, "%q responded without a quorum", s.Term)
		case s.State == history.Missing && !a.Partial:
			c.blame(r, BadShards, "%q is missing, yet the answer is not partial", s.Term)
		case s.State == history.Missing && s.Covered && !responded:
			c.blame(r, BadShards, "%q is covered, yet no shard responded", s.Term)
		case s.State != history.Responded && s.State != history.Missing && s.State != history.Skipped:
			c.blame(r, BadShards, "%q has an unknown state", s.Term)
		}
	}
}

// claimsWhole reports whether an answer says that it lacks nothing: it is not
// partial, or only because of shards that it calls covered.
func claimsWhole[T history.Post | history.Profile](a history.Answer[T], limit int) bool {
	return !a.Partial || causeOf(a, limit) == MissingCovered
}

// isAboveGap reports whether a partial answer claims to be complete at a date: its only flaws are gaps that end before.
func isAboveGap(a history.Answer[history.Post], limit int, date time.Time) bool {
	var until time.Time
	for _, s := range a.Shards {
		if s.State == history.Missing && !s.Covered && s.GapUntil.IsZero() {
			return false
		}
		if s.GapUntil.After(until) {
			until = s.GapUntil
		}
	}
	if n := len(a.Results); n < limit && a.Next != "" && n > 0 && date.Before(a.Results[n-1].Time) {
		return false // it may also have run out of time
	}
	return !until.IsZero() && date.After(until)
}

// causeOf is empty for an answer that is not partial.
func causeOf[T history.Post | history.Profile](a history.Answer[T], limit int) Cause {
	switch {
	case !a.Partial:
		return ""
	case slices.ContainsFunc(a.Shards, func(s history.Shard) bool { return s.State == history.Missing && !s.Covered }):
		return MissingShard
	case len(a.Results) < limit && a.Next != "", !hasState(a.Shards, history.Missing):
		return RanOut
	}
	return MissingCovered
}

// lack records that an answer is without something that was due.
func (c *checker) lack(r request, out *Outcome, whole bool, what string) {
	out.Lacking, out.Silent = true, whole
	switch {
	case whole:
		c.blame(r, SilentGap, "it lacks %s", what)
	case r.Audit && !c.Run.BeyondPromise:
		c.blame(r, Lost, "with every fault healed it still lacks %s", what)
	}
}

func hasState(shards []history.Shard, state string) bool {
	return slices.ContainsFunc(shards, func(s history.Shard) bool { return s.State == state })
}

func distinct(ids []string) int {
	n := 0
	for i, id := range ids {
		if !slices.Contains(ids[:i], id) {
			n++
		}
	}
	return n
}

// checkSignature gives what is wrong with a result's signature, if anything.
func checkSignature(key string, signed, signature []byte, verbatim string) string {
	public, err := hex.DecodeString(key)
	switch {
	case err != nil || len(public) != ed25519.PublicKeySize:
		return "its key is malformed"
	case !ed25519.Verify(public, signed, signature):
		return "its signature does not verify"
	case !strings.Contains(string(signed), verbatim):
		return "it is not what was signed"
	}
	return ""
}

// flaw is what is wrong with a result wherever it appears.
type flaw struct {
	kind   Kind // empty if nothing is
	detail string
}

// judgeOnce judges each distinct result once, however often it was returned.
func judgeOnce[T, V any](answers int, results func(i int) []*T, judge func(*T) V) map[*T]*V {
	verdicts := map[*T]*V{}
	var list []*T
	for i := range answers {
		for _, result := range results(i) {
			if verdicts[result] == nil {
				verdicts[result] = new(V)
				list = append(list, result)
			}
		}
	}
	parallel(len(list), func(i int) { *verdicts[list[i]] = judge(list[i]) })
	return verdicts
}

// page is a request for a page and the cursor that it got.
type page struct {
	history.Op
	query, cursor, next string
}

// linkPages gives for each page the number of the one before it, or -1.
func linkPages(n int, at func(i int) page) []int {
	type link struct {
		peer          int
		query, cursor string
	}
	previous := make([]int, n)
	wanted := map[link][]int{}
	for i := range n {
		previous[i] = -1
		if p := at(i); p.cursor != "" {
			key := link{p.Peer, p.query, p.cursor}
			wanted[key] = append(wanted[key], i)
		}
	}
	for i := range n {
		p := at(i)
		for _, later := range wanted[link{p.Peer, p.query, p.next}] {
			// Of pages that gave the same cursor, the last is the likeliest. Each
			// link goes back in time or in the list, so none can form a loop.
			start := at(later).Start
			inOrder := p.End <= start && cmp.Or(cmp.Compare(p.Start, start), cmp.Compare(i, later)) < 0
			if inOrder && (previous[later] < 0 || at(previous[later]).End < p.End) {
				previous[later] = i
			}
		}
	}
	return previous
}
