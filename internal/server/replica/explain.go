package replica

import (
	"fmt"
	"strings"
	"time"

	"github.com/murmur-search/murmur/internal/base/ring"
)

// Explain says in one line what the peer's role at a position rests on: its lease, its history, its side of any cut,
// and what it has last heard and copied from each voter.
func (r *Replica) Explain(p ring.Position) string {
	s, stands := r.table.Load().at(p), r.Overlay.Standing()
	if s == nil {
		return fmt.Sprintf("%v, no stretch", stands.Level)
	}
	now := r.Clock.Elapsed()
	ago := func(at time.Duration) time.Duration { return (now - at).Round(time.Second) }
	var line strings.Builder
	fmt.Fprintf(&line, "%v, rank %d, lease of %v ago, stuck for %v, proposed %t, fenced %t, %v;",
		stands.Level, s.rank, ago(s.AsOf), s.stuckFor().Round(time.Second), s.confirmed != nil, s.fenced, &s.History)
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, voter := range s.Named {
		fmt.Fprintf(&line, " %.6s ", voter.ID)
		if partner := r.partners[voter.ID]; voter.ID == r.self {
			line.WriteString("self,")
		} else if partner == nil {
			line.WriteString("not polled,")
		} else if report, ok := partner.reportOn(s.span); !ok {
			fmt.Fprintf(&line, "heard %v no report,", ago(partner.heard))
		} else {
			var fetched, copied time.Duration
			progress := r.repair.progressIn(partner.source, s.span)
			if a := partner.before(progress.unfetched); a != nil {
				fetched = a.asked
			}
			if a := partner.before(progress.uncopied); a != nil {
				copied = a.asked
			}
			fmt.Fprintf(&line, "heard %v fetched %v copied %v agrees %t leased %t,",
				ago(partner.heard), ago(fetched), ago(copied), report.Named == s.name, report.Leased)
		}
	}
	return strings.TrimSuffix(line.String(), ",")
}
