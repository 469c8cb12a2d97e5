package vocabulary

import (
	"cmp"
	"slices"
	"strings"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/text"
)

const (
	// maxSlots bounds the searches of the first round, and maxTries those of the second.
	maxSlots, maxTries = 4, 8
	// MaxOffered bounds the suggestions, and the completions.
	MaxOffered = 8
)

// Search runs some searches side by side.
type Search func([]api.Request) []api.Answer[api.Post]

// A gap is a slot, and what is known of the posts that match the rest of the query.
type gap struct {
	text.Slot
	posts []api.Post
	// open says that there may be more such posts.
	open bool
}

// A candidate is a query with one change.
type candidate struct {
	Word
	query string
}

// spelledAsIn writes the changed word as some posts do.
func (c candidate) spelledAsIn(posts []api.Post) candidate {
	words := strings.Split(c.query, " ")
	if i := slices.Index(words, c.Term); i >= 0 {
		words[i] = SpelledAsIn(posts)(c.Term)
	}
	c.query = strings.Join(words, " ")
	return c
}

// Suggest returns near queries, best first. Search has shown a result for each.
//
// The first round leaves out each word in turn. What was meant is among the words of those results, however rare it
// is. Only where there are more results than a page, or no other words, does a second round try guesses.
func (c Common) Suggest(query string, search Search) []string {
	slots, joined := text.Slots(query)
	gaps := c.openGaps(slots, search)
	found := c.shownBy(gaps, len(slots))
	if len(found) == 0 || found[0].Change > OneTypo {
		found = append(c.tryGuesses(gaps, append(c.allCorrected(query), joined...), search), c.shownBy(gaps, len(slots))...)
	}
	slices.SortStableFunc(found, byOdds)
	var near, folded []string
	for _, f := range found {
		parsed, _ := text.ParseSearch(f.query) // it has had a result
		if len(near) < MaxOffered && !slices.Contains(folded, parsed.String()) {
			near, folded = append(near, f.query), append(folded, parsed.String())
		}
	}
	return near
}

func byOdds(a, b candidate) int { return Compare(a.Word, b.Word) }

// openGaps takes the rarest words first, since a typo is rare.
func (c Common) openGaps(slots []text.Slot, search Search) []*gap {
	slices.SortStableFunc(slots, func(a, b text.Slot) int { return cmp.Compare(c[a.Word], c[b.Word]) })
	var gaps, asked []*gap
	var requests []api.Request
	for _, slot := range slots[:min(len(slots), maxSlots)] {
		g := &gap{Slot: slot, open: true}
		if gaps = append(gaps, g); parses(g.With("")) {
			asked, requests = append(asked, g), append(requests, api.Request{Query: g.With("")})
		}
	}
	for i, answer := range search(requests) {
		asked[i].posts, asked[i].open = answer.Results, answer.Next != nil || answer.Partial
	}
	return gaps
}

func parses(query string) bool {
	_, err := text.ParseSearch(query)
	return err == nil
}

// candidates are the changes of a gap's word that the vocabulary has, or that need none.
func (c Common) candidates(g *gap) (all []candidate) {
	for _, words := range g.Rewordings() {
		all = append(all, candidate{Word{Change: Reworded, Level: c[words]}, g.With(words)})
	}
	for _, word := range c.Corrections(g.Word, g.posts) {
		all = append(all, candidate{word, g.With(word.Term)})
	}
	slices.SortStableFunc(all, byOdds)
	return all
}

// shownBy returns the candidates that one of the gaps' posts matches, best first.
func (c Common) shownBy(gaps []*gap, words int) (found []candidate) {
	for _, g := range gaps {
		if len(g.posts) == 0 {
			continue
		}
		for _, near := range c.candidates(g) {
			if near.Authors == 0 && near.Change != Reworded {
				continue
			}
			search, err := text.ParseSearch(near.query)
			if err == nil && slices.ContainsFunc(g.posts, func(p api.Post) bool { return search[0].Match(p.Text) }) {
				found = append(found, near)
			}
		}
		if words > 1 { // the fewer results the rest has, the more of the query's sense it keeps
			found = append(found, candidate{Word{Change: Dropped, Authors: -len(g.posts)}, g.With("")})
		}
	}
	slices.SortStableFunc(found, byOdds)
	return found
}

// allCorrected returns the query with a common word for each rare one that is a typo from it, if that changes several.
func (c Common) allCorrected(query string) []string {
	changes := 0
	slots, _ := text.Slots(query)
	for i := 0; i < len(slots) && changes < maxSlots; i++ {
		if c[slots[i].Word] > 0 {
			continue
		}
		if near := c.Corrections(slots[i].Word, nil); len(near) > 0 && near[0].Change <= OneTypo {
			query, changes = slots[i].With(near[0].Term), changes+1
			slots, _ = text.Slots(query)
		}
	}
	if changes < 2 {
		return nil
	}
	return []string{query}
}

// tryGuesses returns those of some queries, and of its own guesses, that have a result.
// It also fills the first open gap with prefixes, by which replicas pick from a long list the words that begin alike.
func (c Common) tryGuesses(gaps []*gap, queries []string, search Search) (found []candidate) {
	open := slices.DeleteFunc(slices.Clone(gaps), func(g *gap) bool { return !g.open })
	var requests []api.Request
	if len(open) > 0 && len(open[0].posts) > 0 && text.IsWord(open[0].Word) {
		for _, prefix := range slices.Compact([]string{Start(open[0].Word), open[0].Word + "*"}) {
			requests = append(requests, api.Request{Query: open[0].With(prefix)})
		}
	}
	deep := len(requests)
	var tried []candidate
	for _, guess := range c.guesses(open, queries) {
		isTried := slices.ContainsFunc(tried, func(t candidate) bool { return t.query == guess.query })
		if len(requests) < maxTries && !isTried && parses(guess.query) {
			tried, requests = append(tried, guess), append(requests, api.Request{Query: guess.query, Limit: 1})
		}
	}
	for i, answer := range search(requests) {
		if i < deep {
			open[0].posts = append(open[0].posts, answer.Results...)
		} else if len(answer.Results) > 0 {
			found = append(found, tried[i-deep].spelledAsIn(answer.Results))
		}
	}
	return found
}

// guesses takes in turn from the vocabulary, from the rules of spelling and from the model of letters.
func (c Common) guesses(open []*gap, queries []string) (all []candidate) {
	lists := make([][]candidate, 3)
	for _, query := range queries {
		lists[1] = append(lists[1], candidate{Word{Change: Reworded}, query})
	}
	for _, g := range open {
		for _, word := range c.Corrections(g.Word, nil) {
			lists[0] = append(lists[0], candidate{word, g.With(word.Term)})
		}
		for _, words := range g.Rewordings() {
			lists[1] = append(lists[1], candidate{Word{Change: Reworded, Level: c[words]}, g.With(words)})
		}
	}
	if len(open) > 0 && c[open[0].Word] == 0 {
		for _, guess := range c.Guesses(open[0].Word, maxTries) {
			lists[2] = append(lists[2], candidate{Word{Term: guess, Change: OneTypo, Level: c[guess]}, open[0].With(guess)})
		}
	}
	for i := range maxTries {
		for _, list := range lists {
			if i < len(list) {
				all = append(all, list[i])
			}
		}
	}
	return all
}
