package heavy

import (
	"context"

	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/disk/store"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// A member counts and surveys only when it is asked, so an idle network pays nothing for the map.

func (m *Map) serve(ctx context.Context) {
	wire.CountsMethod.Handle(m.Endpoint, func(ctx context.Context, _ peerid.Peer, _ struct{}) (string, error) {
		return string(m.ownCounts(ctx)), ctx.Err()
	})
	wire.WidthsMethod.Handle(m.Endpoint, func(context.Context, peerid.Peer, struct{}) (wire.Widths, error) {
		return m.collectedWidths(), nil
	})
	wire.NoticedMethod.Handle(m.Endpoint, func(_ context.Context, _ peerid.Peer, arc ring.Arc) (wire.Widths, error) {
		return m.noticedOn(arc), nil
	})
	m.workers.Go(func() {
		for async.Await(ctx, m.wantSurvey) {
			m.Survey(ctx)
			async.Ready(m.wantSurvey) // those who asked meanwhile wanted this one
		}
	})
}

func (m *Map) ownCounts(ctx context.Context) Counts {
	var own ownCounts
	select {
	case own = <-m.own:
	case <-ctx.Done():
		return ""
	}
	defer func() { m.own <- own }()
	entries := m.Store.Count(store.Postings)
	changed := max(entries-own.entries, own.entries-entries)
	if changed > own.entries/recountAfter || m.Now().Sub(own.at).Abs() > recountEvery {
		own = ownCounts{store.Peek(m.Store, countStored), entries, m.Now()}
	}
	return own.Counts
}

func (m *Map) collectedWidths() wire.Widths {
	if table := m.Overlay.View().Arc; table.From == table.To {
		return m.noticedOn(table)
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	age := m.Now().Sub(m.surveyedAt).Abs()
	if age >= surveyLasts {
		m.wantSurvey.Raise()
	}
	if age > surveyKept {
		return nil
	}
	return m.surveyed
}
