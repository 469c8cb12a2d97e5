package workload

import (
	"math/rand/v2"
	"strings"
)

// Operators turns some shares of the ordinary searches into other kinds. The storm has none of them.
type Operators struct {
	// Either is searches for one of two or three words.
	Either float64
	// Among is ordinary searches among Followed authors, and Alone is those authors' newest posts.
	Among, Alone float64
	Followed     int
}

func (w *Workload) ordinaryQuery(r *rand.Rand) string {
	mix := w.cfg.Operators
	if mix.Either+mix.Among+mix.Alone == 0 {
		return w.vocabulary.query(r, 0) // without a draw, so that a seed's storm stays as it was
	}
	switch draw := r.Float64(); {
	case draw < mix.Either:
		return w.eitherQuery(r)
	case draw < mix.Either+mix.Among:
		return w.vocabulary.query(r, 0) + " " + w.AuthorsQuery(r, max(mix.Followed, 2))
	case draw < mix.Either+mix.Among+mix.Alone:
		return w.AuthorsQuery(r, max(mix.Followed, 2))
	}
	return w.vocabulary.query(r, 0)
}

// eitherQuery has a third alternative a quarter of the time, and as often a word that all of them need.
func (w *Workload) eitherQuery(r *rand.Rand) string {
	query := w.vocabulary.query(r, 1+r.IntN(4)/3)
	for range 1 + r.IntN(4)/3 {
		query += " OR " + w.vocabulary.query(r, 1)
	}
	return query
}

// AuthorsQuery draws a search for the posts of so many authors.
func (w *Workload) AuthorsQuery(r *rand.Rand, authors int) string {
	keys := make([]string, authors)
	for i := range keys {
		keys[i] = "from:" + w.Past.Signer(r.IntN(w.Authors())).Key().String()
	}
	return strings.Join(keys, " ")
}
