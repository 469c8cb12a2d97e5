package heavy

import (
	"cmp"
	"context"
	"encoding/binary"
	"maps"
	"math"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

const (
	// maxWidths is about four times as many terms as have lanes at full size. A cell may have its share, or leastPerCell.
	maxWidths, leastPerCell = 1024, 16
	widthBytes              = 5
	cellsAtOnce             = 4
)

// widths are by the high bits of the terms' homes.
type widths = map[uint32]byte

func highBits(home ring.Position) uint32 { return uint32(home >> 32) }

func encodeWidths(all widths) wire.Widths {
	encoded := make([]byte, 0, len(all)*widthBytes)
	for _, home := range slices.Sorted(maps.Keys(all)) {
		encoded = append(binary.BigEndian.AppendUint32(encoded, home), all[home])
	}
	return encoded
}

func decodeWidths(encoded wire.Widths) widths {
	all := widths{}
	for entry := range slices.Chunk(encoded[:len(encoded)-len(encoded)%widthBytes], widthBytes) {
		all[binary.BigEndian.Uint32(entry)] = min(entry[4], shard.MaxWidth)
	}
	return all
}

// agreedWidths gives each term its median width.
func agreedWidths(lists []wire.Widths) widths {
	all := make([]widths, len(lists))
	for i, list := range lists {
		all[i] = decodeWidths(list)
	}
	return medians(all)
}

// widestOn keeps the widest n on an arc, so that the liars of one cell can push out no other cell's terms.
func widestOn(arc ring.Arc, all widths, n int) widths {
	homes := slices.DeleteFunc(slices.Collect(maps.Keys(all)), func(home uint32) bool {
		return !arc.Contains(ring.Position(home) << 32)
	})
	slices.SortFunc(homes, func(a, b uint32) int { return cmp.Or(cmp.Compare(all[b], all[a]), cmp.Compare(a, b)) })
	kept := widths{}
	for _, home := range homes[:min(len(homes), n)] {
		kept[home] = all[home]
	}
	return kept
}

// noticedOn returns the widths on an arc that homes have attested to this member.
func (m *Map) noticedOn(arc ring.Arc) wire.Widths {
	all := widths{}
	for home, width := range m.Noticed() {
		all[highBits(home)] = width
	}
	return encodeWidths(widestOn(arc, all, maxWidths))
}

// Cells returns the arcs of a survey. There are none for a peer that has had every notice itself, or stores nothing.
func (m *Map) Cells() []ring.Arc {
	if table := m.Overlay.View().Arc; table.From != table.To {
		return cellsFor(table)
	}
	return nil
}

// cellsFor divides the ring into arcs of half a table. A member on one has had notice of every term on it.
func cellsFor(table ring.Arc) []ring.Arc {
	cells := make([]ring.Arc, int(math.Ceil(2/max(table.Share(), 1.0/maxWidths))))
	step := ring.Position(math.MaxUint64 / uint64(len(cells)))
	for i := range cells {
		cells[i] = ring.Arc{From: ring.Position(i) * step, To: ring.Position((i+1)%len(cells)) * step}
	}
	return cells
}

// Survey collects the widths of all terms, for the peers that will ask this member.
func (m *Map) Survey(ctx context.Context) {
	cells := m.Cells()
	found := make([]wire.Widths, len(cells))
	var asking errgroup.Group
	asking.SetLimit(cellsAtOnce)
	for i, cell := range cells {
		asking.Go(func() error {
			found[i] = m.SurveyCell(ctx, cell)
			return nil
		})
	}
	_ = asking.Wait() // none fails
	m.KeepSurvey(slices.Concat(found...))
}

// SurveyCell returns the median of what three members on a cell have had notice of.
func (m *Map) SurveyCell(ctx context.Context, cell ring.Arc) wire.Widths {
	lists := ask(ctx, m, wire.NoticedMethod, cell, m.Overlay.Among(cell, 2*ring.Quorum), ring.Quorum, short)
	return encodeWidths(widestOn(cell, agreedWidths(lists), max(int(maxWidths*cell.Share()), leastPerCell)))
}

// KeepSurvey takes the widths of all cells, in order, as what this member will answer.
func (m *Map) KeepSurvey(found wire.Widths) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.surveyed, m.surveyedAt = found, m.Now()
}

// WideTerms counts the terms for which the map has a width.
func (m *Map) WideTerms() int {
	m.mu.Lock()
	defer m.mu.Unlock()
	return len(m.widths)
}
