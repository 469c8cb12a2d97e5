package workload

import (
	"slices"
	"strings"

	"github.com/murmur-search/murmur/internal/data/text"
	"github.com/murmur-search/murmur/internal/lab/scenario"
)

// countedPosts is about as many as one member of a full-size network stores.
const countedPosts = 1 << 15

// Shares returns the share of posts that each term is in, as the members of a network that had long been running would
// count it. A sample has those of the full-size network, and no term has any for a flare.
func (w *Workload) Shares() map[string]float64 {
	posts, textOf := countedPosts, w.text
	if w.cfg.Sampling.Part == scenario.NoPart {
		posts = min(w.Past.Posts, countedPosts)
		textOf = func(i int) string { return w.Past.Text(i * w.Past.Posts / posts) }
	}
	shares := map[string]float64{}
	for i := range posts {
		for _, term := range text.Terms(textOf(i)) {
			shares[term] += 1 / float64(posts)
		}
	}
	for _, s := range w.cfg.Surges {
		if isSteady(s) {
			shares[s.Term] += float64(s.Posts) / (PostsPerSecond * scenario.FullSize)
		}
	}
	return shares
}

// isSteady reports whether a surge stands for a word that is always common.
func isSteady(s scenario.Surge) bool {
	return s.From < 0 && s.Posts > 0 && !strings.HasPrefix(s.Term, "#")
}

// HasCommonWords reports whether the lead-in gives some words the lanes that they would always have, if a home takes
// so many posts a second.
func (w *Workload) HasCommonWords(homeRate float64) bool {
	switch part := w.cfg.Sampling.Part; {
	case part == scenario.CommonWords || part == scenario.MiddleWords || slices.ContainsFunc(w.cfg.Surges, isSteady):
		return true
	case part != "" || w.cfg.From == 0 || w.postRate() < homeRate:
		return false
	}
	v := w.vocabulary
	return v.share(v.ranked[0])*w.postRate() >= homeRate
}
