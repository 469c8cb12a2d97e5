package check

import (
	"fmt"
	"slices"

	"github.com/murmur-search/murmur/internal/lab/history"
)

// causeOf says whether enough hostile peers answered a request to explain a wrong answer. That excuses nothing.
func (c *checker) causeOf(r request) string {
	isHonest := func(id string) bool { return c.posts.members[id].Hostile == "" }
	for _, s := range r.shards {
		if liars := slices.DeleteFunc(slices.Clone(s.Responders), isHonest); len(liars) >= quorum {
			return fmt.Sprintf("hostile responders for %q: %s", s.Term, c.peerNames(liars))
		}
	}
	var heard []string
	for id, m := range c.posts.members {
		answered := func(call history.Call) bool { return call.To == m.Peer && call.Answered > 0 }
		if !isHonest(id) && slices.ContainsFunc(r.calls, answered) {
			heard = append(heard, id)
		}
	}
	switch slices.Sort(heard); {
	case len(heard) >= quorum:
		return "perhaps hostile contacts or relays, since the reader heard " + c.peerNames(heard)
	case len(r.calls) == 0:
		return "not three hostile responders; the calls to contacts and relays were not kept"
	}
	return "not three hostile peers"
}
