package shard

import (
	"slices"

	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/text"
)

// What it takes to read a stored record, and to read and match a label, in the units of text.Work.
const parseWork, labelWork = 100, 30

// Weigh reports whether a record is a result, and the work that it took to find out.
func (m *Matcher) Weigh(r *posting.Record) (matches bool, work text.Work) {
	switch m.Mode &^ unranked {
	case Query:
		if r.Kind != posting.Post || !m.Concerns(r.ID) || !m.query.Allows(r.Author) {
			return false, 0
		}
		if set := posting.SetOf(r.Text, r.Labels); set != "" && !slices.Contains(m.query.Traits(), set) {
			return false, labelWork * text.Work(len(r.Labels)) // only a query that names a set finds its records
		}
		var textWork text.Work
		if matches, work = m.query.WeighLabels(r.Labels, r.Text); matches {
			matches, textWork = m.query.Weigh(r.Text)
		}
		return matches, work + textWork + labelWork*text.Work(len(r.Labels))
	case Named, Extending, Resembling, Scattered, Composing:
		_, ok := m.Rank(r)
		return ok, m.RankWork(r)
	case Feed:
		return r.Kind == posting.Post && !r.IsSetRecord(), 0
	default:
		return r.Kind == posting.Post || r.Kind == posting.Profile, 0
	}
}

// WeighStored is Weigh for a record in the store.
func (m *Matcher) WeighStored(v Value) (matches bool, work text.Work) {
	if v[0]&hasDigest != 0 && v[0]&digestIsWhole != 0 && !v.mayHold(m.digest) {
		return false, 0
	}
	r, err := posting.Parse(v.Record())
	if err != nil {
		return false, parseWork
	}
	matches, work = m.Weigh(r)
	return matches, parseWork + work
}

// RankWork is the most work that Rank takes.
func (m *Matcher) RankWork(r *posting.Record) text.Work {
	return m.name.Work(r.Name) + m.name.Work(r.DisplayName)
}
