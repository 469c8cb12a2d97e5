package wire_test

import (
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/dht/lease"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

func TestNoLossPassesForAWholeCopy(t *testing.T) {
	const date = 1e9
	marked := func(as lease.LossState) lease.History {
		return lease.History{Rooted: true, Loss: lease.Loss{Until: date, State: as}}
	}
	type reading struct{ whole, wholeLater, accepted, waits bool }
	whole, unknown := reading{whole: true, wholeLater: true, accepted: true}, reading{waits: true}
	for name, c := range map[string]struct {
		history lease.History
		want    reading
	}{
		"no mark":       {lease.History{Rooted: true}, whole},
		"found":         {marked(lease.Found), whole},
		"accepted":      {marked(lease.Accepted), reading{wholeLater: true, accepted: true}},
		"lost":          {marked(lease.Lost), reading{wholeLater: true}},
		"dated doubt":   {lease.History{Rooted: true, DoubtUntil: date, Gaps: lease.Gaps{Doubt: date}}, unknown},
		"undated break": {lease.History{Rooted: true, BrokenUntil: date}, unknown},
		"no past":       {lease.History{}, unknown},
	} {
		is := wire.CompletenessOf(&c.history)
		accepted := is.IsWhole() || is.HasLoss() && is.Gap().Kind == wire.GapAccepted
		got := reading{is.IsWhole(), is.IsWholeFrom(time.Unix(date+1, 0)), accepted, is.Waits()}
		if got != c.want || is.IsWholeFrom(time.Unix(date, 0)) != c.want.whole {
			t.Errorf("%s: %+v", name, got)
		}
	}
}
