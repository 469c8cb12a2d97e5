package plan

import (
	"cmp"
	"time"
)

// drawGroupFaults strikes whole groups, as if each were a machine, in the first half of the event.
func (p *Plan) drawGroupFaults() {
	s, rng := &p.Settings, p.Rand("groups", 0)
	if s.Groups == 0 {
		return
	}
	groups, event := rng.Perm(s.Groups), cmp.Or(s.EventFrom, s.For/3)
	for _, f := range []Fault{
		{Kind: CutGroups, Span: 25 * time.Second, Groups: groups[:3]},
		{Kind: PowerGroups, Span: 8 * time.Second, Groups: groups[3:5]},
		{Kind: KillGroups, ForGood: true, Groups: groups[5:7]},
	} {
		f.At = Between(rng, event, (event+s.For)/2)
		f.Span = min(f.Span, s.For-f.At)
		p.Faults = append(p.Faults, f)
	}
	p.Beyond = p.Beyond || s.Beyond
}

// GroupOf deals the peers out in turn, as machines take them.
func (p *Plan) GroupOf(peer int) int { return peer % p.Settings.Groups }
