package recheck

import "github.com/murmur-search/murmur/internal/base/ring"

// Finding is what one replica says of a record, or what a look at its site comes to.
type Finding uint8

// The findings.
const (
	Unanswered Finding = iota
	Held
	Lacking
)

// Poll weighs the answers of a site's replicas, which are asked one after another. Any of them may lie either way.
type Poll struct {
	// Vouchers is how many of the five have vouched for the site.
	Vouchers int

	held, lacking int
}

// Hear takes in an answer, and reports whether no more are needed.
func (p *Poll) Hear(answer Finding) (done bool) {
	switch answer {
	case Held:
		p.held++
	case Lacking:
		p.lacking++
	}
	if p.Vouchers >= ring.Quorum && p.held > p.lacking {
		return true // the route is borne out, so this is a fourth copy
	}
	return max(p.held-p.lacking, p.lacking-p.held) >= 2
}

// Finding returns what the answers so far come to.
func (p *Poll) Finding() Finding {
	switch {
	case p.held > p.lacking:
		return Held
	case p.lacking > 0:
		return Lacking
	}
	return Unanswered
}
