package replica

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/data/text"
	"github.com/murmur-search/murmur/internal/disk/store"
	"github.com/murmur-search/murmur/internal/proto/wire"
	"github.com/murmur-search/murmur/internal/server/sieve"
)

// settlesIn is the age from which every replica with a lease has a saved post.
const settlesIn = 10 * time.Second

// pageMaker fills a page with the entries that a scan brings.
type pageMaker struct {
	wire.Page
	tx      store.Reader
	span    sieve.Span
	read    *wire.Read
	matcher *shard.Matcher
	effort  *effort
	// farther are the people whom the page passes over, or nil if it is not ranked.
	farther map[posting.ID]bool
	// settled is the order up to which every replica has what this one has.
	settled uint64

	// handed are the hand-overs among the entries that were left when the page became unmarked.
	handed []shard.Handover
	// shaded are the IDs of the shadows, and shadows the records of the first few.
	shaded  []posting.ID
	shadows [][]byte
	// lastReferred is the record that the last of Refs stands for.
	lastReferred []byte
	// ahead counts the matches that others may lack.
	matches, ahead, size int
	// inVain is the work that has found no match.
	inVain text.Work
}

// readPage scans a shard, newest first, until the page is full or the effort is spent.
// It also returns the work that a sieve might have spared it.
func readPage(
	tx store.Reader, read *wire.Read, matcher *shard.Matcher, now time.Time, e *effort,
) (wire.Page, text.Work) {
	ranking := *e
	defer func() { e.cut = e.cut || ranking.cut }()
	read, farther := nearest(tx, read, matcher, &ranking)
	m := &pageMaker{tx: tx, span: spanOf(read), read: read, matcher: matcher, effort: e, farther: farther}
	m.Floor, m.settled = read.Low, posting.OrderAt(now.Add(-settlesIn))
	scan := sieve.Scan{Span: m.span, WantsTombstones: m.wantsTombstones, Visit: m.visit}
	if matcher.Among != "" {
		scan.Concerns = matcher.Concerns
	}
	switch {
	case read.Limit == 0:
		scan.Needs = []shard.Need{nil} // which no post meets
		scan.Run(tx)
		m.Since, m.Vacant = extent(tx, read.Shard)
	case len(read.Doubted) > 0:
		m.visitDoubted()
	default:
		scan.Needs = matcher.Needs(read.Shard.Home)
		scan.Run(tx)
	}
	m.Scanned += uint32(scan.Skipped)
	m.listHandovers()
	m.listShadows()
	m.markUndrained()
	if scan.Unsieved <= m.matches {
		return m.Page, 0
	}
	return m.Page, m.inVain
}

func spanOf(read *wire.Read) sieve.Span {
	high := slices.MinFunc([]posting.ID{read.High, shard.Top()}, posting.ID.Compare)
	return sieve.Span{At: read.Shard.Position(), Low: read.Low, High: high}
}

func (m *pageMaker) visitDoubted() {
	span := m.span
	ids := slices.Compact(slices.SortedFunc(slices.Values(m.read.Doubted), posting.ID.Compare))
	for _, id := range slices.Backward(ids) {
		key := shard.KeyAt(span.At, id)
		value := m.tx.Get(store.Postings, key[:])
		if value != nil && span.Low.Compare(id) <= 0 && id.Compare(span.High) <= 0 && !m.visit(id, value) {
			return
		}
	}
}

// visit reports whether the page goes on below an entry.
func (m *pageMaker) visit(id posting.ID, value shard.Value) bool {
	m.Scanned++
	record, isMatch, work := value.Record(), false, text.Work(0)
	if m.read.Limit > 0 && !m.farther[id] && m.matcher.Concerns(id) && m.read.Shard.Has(m.span.At, value) {
		kind := posting.KindOf(record)
		if kind != posting.Tombstone {
			isMatch, work = m.matcher.WeighStored(value)
		}
		if isMatch {
			m.addMatch(id, record)
		} else if kind != posting.Post || posting.IsEdit(record) {
			m.addShadow(id, record)
		}
	}
	if !isMatch {
		m.inVain += entryWork + work
	}
	// A page that passes over farther names must be full, or it would hide them. Ranking has bounded its work and size.
	spent := m.farther == nil && (!m.effort.spend(entryWork+work) || m.size > wire.MaxPageBytes)
	full := m.read.Limit > 0 && m.matches == int(m.read.Limit)+m.ahead
	if spent || full || len(m.shaded) == wire.MaxPageMarks {
		m.Floor = id
		return false
	}
	return true
}

func (m *pageMaker) addMatch(id posting.ID, record []byte) {
	read := m.read
	if m.matches++; id.Order() > m.settled || read.Shard.Content() != shard.Posts {
		m.ahead = min(m.ahead+1, int(read.Extra))
	}
	if ref := wire.RefTo(id, record); read.Brief || m.matches > int(read.Limit) || slices.Contains(read.Have, ref) {
		if read.Shard.Content() != shard.Posts {
			m.Ties = append(m.Ties, wire.RestOf(posting.SumOf(record)))
		} else if n := len(m.Refs); n > 0 && m.Refs[n-1].Order() == ref.Order() {
			m.Ties = append(m.Ties, wire.RestOf(posting.SumOf(m.lastReferred)))
		}
		m.Refs, m.lastReferred = append(m.Refs, ref), record
	} else {
		m.addRecord(record)
	}
}

func (m *pageMaker) addRecord(record []byte) {
	m.Records, m.size = append(m.Records, bytes.Clone(record)), m.size+len(record)
}

func (m *pageMaker) addShadow(id posting.ID, record []byte) {
	if m.read.Proofs {
		m.addRecord(record)
		return
	}
	if !m.wantsTombstones(id, id) {
		return
	}
	if m.shaded = append(m.shaded, id); len(m.shadows) < wire.FewShadows {
		m.shadows = append(m.shadows, record)
	}
	most, end := wire.FewMarks, m.shaded[0]
	if m.read.Shard.IsLane() { // a rival may have the posts among these tombstones
		most, end = wire.LaneMarks, id
	}
	if len(m.shaded) == most {
		m.Unmarked.End = end.Order() + 1
		ascend(m.tx, m.span.At, m.span.Low, id, func(lowest posting.ID, _ shard.Value) bool {
			m.Unmarked.Start = lowest.Order()
			m.handed = handovers(m.tx, m.read.Shard, m.read.Shard.OrderOf(lowest), m.read.Shard.OrderOf(id))
			return false
		})
	}
}

// wantsTombstones reports whether the page must show those between two IDs. That an unmarked page lacks a record
// says nothing in a range that was handed over, where a shadow may yet be waiting to be moved.
func (m *pageMaker) wantsTombstones(low, high posting.ID) bool {
	return m.read.Limit > 0 && (m.Unmarked.IsZero() || m.overlap(m.handed, low, high))
}

func (m *pageMaker) overlap(handovers []shard.Handover, low, high posting.ID) bool {
	first, last := m.read.Shard.OrderOf(low), m.read.Shard.OrderOf(high)
	return slices.ContainsFunc(handovers, func(h shard.Handover) bool { return h.Range.Overlaps(first, last) })
}

// listShadows leaves out the marks that an unmarked page implies.
func (m *pageMaker) listShadows() {
	if !m.read.Brief && len(m.shaded) <= wire.FewShadows {
		for _, record := range m.shadows {
			m.addRecord(record)
		}
		return
	}
	for _, id := range m.shaded {
		isNew := m.read.Shard.Content() == shard.Posts && id.Order() > m.settled
		if id.Order() >= m.Unmarked.End || isNew || m.overlap(m.Handovers, id, id) {
			m.Marks = append(m.Marks, wire.MarkOf(id))
		}
	}
	m.Marks = slices.Compact(m.Marks) // any number of tombstones can mimic one post
}

// markUndrained marks the people that the page passes over in ranges that were handed over. A reader takes the
// child's word for those, and the child may have only an older and nearer name.
func (m *pageMaker) markUndrained() {
	shaded := len(m.Marks)
	for id := range m.farther {
		if m.overlap(m.Handovers, id, id) {
			m.Marks = append(m.Marks, wire.MarkOf(id))
		}
	}
	slices.Sort(m.Marks[shaded:])
}

func (m *pageMaker) listHandovers() {
	floor := m.read.Shard.OrderOf(m.Floor)
	m.Handovers = handovers(m.tx, m.read.Shard, floor, m.read.Shard.OrderOf(m.span.High))
	if most := cmp.Or(int(m.read.Handovers), wire.MaxPageHandovers); len(m.Handovers) > most {
		_, unlisted := m.read.Shard.Between(0, max(m.Handovers[most].Range.Last(), floor))
		m.Floor, m.Handovers = unlisted.Next(), m.Handovers[:most]
	}
}

// extent returns the lowest order that a shard has or has handed over,
// and the one after the highest that it holds itself.
func extent(tx store.Reader, s shard.Shard) (since, vacant uint64) {
	at := s.Position()
	since = math.MaxUint64
	ascend(tx, at, posting.ID{}, shard.Top(), func(id posting.ID, _ shard.Value) bool {
		since = id.Order()
		return false
	})
	descend(tx, at, posting.ID{}, shard.Top(), func(id posting.ID, _ shard.Value) bool {
		vacant = id.Order() + 1
		return false
	})
	for _, h := range handovers(tx, s, 0, since) {
		since = min(since, h.Range.Start)
	}
	return since, vacant
}
