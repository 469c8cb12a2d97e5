package lease

import (
	"slices"
)

// KnowsItsSets reports whether any set that can be going on follows from one that the history lists.
// A voter with no copy knows that too, though not what those sets owe.
func (h *History) KnowsItsSets() bool { return h.Rooted || h.Informed }

// Fences reports whether most voters of each set that the peer has passed over either name its set, or are among
// the fenced, whose tags are given. A peer with no past does not know which sets those are.
func (s *State) Fences(self Self, reports []Report, fenced []uint32) bool {
	group := append([]Report{{From: self.ID, History: s.History, Memory: self.Memory}}, reports...)
	for _, m := range slices.Concat(s.Forced...) {
		has := func(r Report) bool { return r.From == m.ID }
		if slices.Contains(fenced, Tag(m.ID)) && !slices.ContainsFunc(group, has) {
			group = append(group, Report{From: m.ID, History: History{Proven: true}})
		}
	}
	mayGoOn := func(set Set) bool { return !set.Same(s.Named) && !outvotes(group, set, s.Named) }
	return s.KnowsItsSets() && !slices.ContainsFunc(s.Forced, mayGoOn)
}
