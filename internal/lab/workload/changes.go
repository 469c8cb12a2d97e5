package workload

import (
	"slices"
	"strings"
	"time"

	"github.com/murmur-search/murmur/internal/lab/check/match"
)

// The mix of Config.AllRequests. It has enough of each for a small run to check, and is no estimate of real use.
const (
	editShare      = 0.15 // of posts
	followsPerPost = 0.10
	looseShare     = 0.20 // of ordinary searches
	timelineShare  = 0.03
)

// FromFollowing stands in a Timeline's query for those whom its Author follows.
const FromFollowing = "from:following"

// Edit is a new text for a post, some time after it was due.
type Edit struct {
	After time.Duration
	Text  string
}

// edits gives a third of the posts a second edit, and half of those at once, so that two devices cross.
func (g *generator) edits(at time.Duration, text string) []Edit {
	edits := []Edit{{g.lifetime(at), g.reword(text)}}
	switch g.r.IntN(6) {
	case 0:
		edits = append(edits, Edit{edits[0].After, g.reword(text)})
	case 1:
		edits = append(edits, Edit{g.lifetime(at), g.reword(text)})
	}
	return edits
}

// reword drops about half of the words and adds others. Made-up words have no other forms, so it adds plurals too.
func (g *generator) reword(text string) string {
	var words []string
	for word := range strings.FieldsSeq(text) {
		if g.r.IntN(2) == 0 {
			words = append(words, word)
		}
	}
	added := []string{g.vocabulary.query(g.r, 2), g.inflect(g.vocabulary.query(g.r, 2))}
	return strings.TrimSpace(clip(strings.Join(append(added, words...), " "), maxPostChars))
}

// inflect gives half of the words another form, if they surely have one.
func (g *generator) inflect(query string) string {
	words := strings.Fields(query)
	for i, word := range words {
		if form := match.SureForm(word); form != "" && g.r.IntN(2) == 0 && !slices.Contains(words, form) {
			words[i] = form
		}
	}
	return strings.Join(words, " ")
}

func (g *generator) looseSearch() Request {
	request := g.page(Search, g.inflect(g.vocabulary.query(g.r, 0)))
	request.Loose = true
	return request
}

// follow draws from the restless authors alone, or hardly a list would ever have two keys.
func (g *generator) follow(time.Duration) Request {
	return Request{
		Kind: Follow, Author: g.ownAuthor(g.restless()), Target: g.r.IntN(g.Authors()),
		Reversals: pick(g.r, []int{0, 0, 1, 2}),
	}
}

// timeline is that of any machine's author, and has a word half of the time.
func (g *generator) timeline() Request {
	request := Request{Kind: Timeline, Author: g.r.IntN(g.restless()), Query: FromFollowing}
	if g.r.IntN(2) == 0 {
		request.Query += " " + g.vocabulary.query(g.r, 1)
	}
	return request
}

// EditQueries look for an edited post under a word that it has lost, one that it has gained and one that it has kept.
func EditQueries(before, after string, at time.Time) (queries []string) {
	old := match.Words(before)
	var gained, kept []string
	for _, word := range match.Words(after) {
		if slices.Contains(old, word) {
			kept = append(kept, word)
		} else {
			gained = append(gained, word)
		}
	}
	lost := slices.DeleteFunc(old, func(word string) bool { return slices.Contains(kept, word) })
	for _, words := range [][]string{lost, gained, kept} {
		if query, ok := FindQuery(strings.Join(words, " "), at); ok {
			queries = append(queries, query)
		}
	}
	return queries
}
