package search

import (
	"os"
	"slices"
	"strings"
	"time"

	"github.com/murmur-search/murmur/internal/proto/quorum"
)

// hear picks one of the rules for ending a read that are being compared: four, five, six, all or paced.
var hear = os.Getenv("MURMUR_HEAR")

// isHasty reports whether a peer that is not yet late could still show the pages so far to be lies.
func (g *gather) isHasty() bool {
	if hear == "" || hear == "four" {
		return g.Bare(g.Answers())
	}
	if g.AwaitsContacts() {
		return true
	}
	sure := quorum.Count(g.Answers(), func(a pageAnswer) bool { return !a.Body.Partial })
	if strings.HasPrefix(hear, "five") && sure >= 5 || strings.HasPrefix(hear, "six") && sure >= 6 {
		return false
	}
	return slices.ContainsFunc(g.Unheard(), func(p *pagePeer) bool {
		wait := g.TimeToAnswer()
		switch {
		case !strings.HasPrefix(hear, "paced"):
		case sure < 5:
			wait += g.heldBack[p.ID]
		case g.heldBack[p.ID] > 0:
			wait = min(g.Link.Typical, 80*time.Millisecond)
		default:
			wait = g.Link.Typical
		}
		return !g.Due(p.Since.Add(wait))
	})
}
