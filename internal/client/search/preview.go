package search

import (
	"slices"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/data/shard"
)

// A read that has a quorum goes on for up to some round trips: it hears the other holders, and fetches the records that
// it lacks. Its scan need not wait for that to begin on the shards that come next, or to see that a page proves itself.

// preview is what a quorum of sure pages says while their read goes on. It vouches for no due post.
type preview struct {
	from       *source
	responders []peerid.ID
	// handovers are those that a quorum shows.
	handovers []shard.Handover
	// scanned and listed are the middle ones of the pages' counts, so that no one liar chooses them.
	scanned, listed int
}

// preview reports false while there is no such quorum.
func (g *gather) preview() (preview, bool) {
	answers := g.Answers()
	sure := without(answers, func(a pageAnswer) bool { return a.Body.Partial })
	if !g.Convincing(sure, len(answers)) {
		return preview{}, false
	}
	scanned, listed := make([]int, len(sure)), make([]int, len(sure))
	for i, a := range sure {
		scanned[i], listed[i] = int(a.Body.Scanned), len(a.Body.Listed)
	}
	slices.Sort(scanned)
	slices.Sort(listed)
	seen := preview{responders: respondersOf(sure), scanned: scanned[len(sure)/2], listed: listed[len(sure)/2]}
	for h, n := range g.handoversShown(sure, g.read.Low) {
		if n >= g.Needs() {
			seen.handovers = append(seen.handovers, h)
		}
	}
	return seen, true
}

// previewer returns what the read of a source calls after each reply. A scan with a ration reads nothing ahead.
func (p *progress) previewer(src *source) func(*gather, pageEvent) {
	isPlain := !p.proofs && !p.relaying && p.ration == nil && p.home.Content() == shard.Posts
	if !isPlain || !src.first && !src.shard.IsLane() {
		return nil
	}
	shown := false
	return func(g *gather, e pageEvent) {
		// After the first, only a lane's records are news: they may fill the page.
		if shown && (src.first || e.Result == nil || len(e.Result.Reply.Body.Records) == 0) {
			return
		}
		if seen, ok := g.preview(); ok {
			seen.from, shown = src, true
			p.previews.Put(seen)
		}
	}
}

// takePreview opens the shards that the home leads to, or has a lane speak for the term if the page proves itself.
func (p *progress) takePreview(seen preview) {
	switch {
	case !slices.Contains(p.sources, seen.from):
	case seen.from.first:
		p.homeSeen = seen
		next, _ := newestOf(p.home, seen.handovers, p.low)
		oldest, _ := p.hints.oldestMatch(p.pool.matcher.Terms())
		next = without(next, func(h shard.Handover) bool {
			return h.Range.Last() < oldest.Order() || h.Lanes() == 0 && seen.listed >= p.want
		})
		p.pool.noteWidths(next)
		p.follow(p.home, seen.from.high, next, p.Verifier.Now())
	case !p.responded && len(p.notYetDue()) >= p.least():
		p.responders = seen.responders
		p.noteResponse(true)
	}
}
