package report

import (
	"cmp"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/lab/history"
	"github.com/murmur-search/murmur/internal/lab/simnet"
)

// No peer may upload more than uploadLimit, in kbit/s, over any uploadWindow.
const (
	uploadLimit  = 1000
	uploadWindow = simnet.PeakSpan
)

var trafficKinds = [...]string{"search", "publish", "repair", "membership"}

func byKind(u history.Upload) [len(trafficKinds)]uint32 {
	return [...]uint32{u.Search, u.Publish, u.Repair, u.Membership}
}

// Upload is what honest peers sent while the traffic ran.
type Upload struct {
	// Busiest is the highest rate of one peer over 10 s, which ended at BusiestAt.
	Busiest     Number        `json:"busiest_kbit_s"`
	BusiestPeer int           `json:"busiest_peer"`
	BusiestAt   time.Duration `json:"busiest_at_ns"`

	Mean           map[string]Number `json:"mean_kbit_s"` // of a peer, by kind of traffic
	BytesPerSearch Number            `json:"bytes_per_search"`
	// Upkeep is what a storing peer sends for membership, while it does not nap.
	Upkeep Number `json:"upkeep_kbit_s"`

	peaks    map[int32]Number // each peer's highest rate
	overTime []uploadMoment
}

// uploadMoment sums up one sample of one machine.
type uploadMoment struct {
	at       time.Duration
	busiest  Number
	bytes    [len(trafficKinds)]int64
	peerTime time.Duration
}

func inKbits(bytes int64, span time.Duration) Number {
	return ratio(Number(bytes)*8/1000, Number(span.Seconds()))
}

func peersWhere(record *history.Record, is func(history.Member) bool) map[int32]bool {
	peers := map[int32]bool{}
	for _, m := range record.Members {
		if is(m) {
			peers[int32(m.Peer)] = true
		}
	}
	return peers
}

func isHostile(m history.Member) bool { return m.Hostile != "" }

func measureUpload(record *history.Record, searches int) *Upload {
	samples := slices.SortedStableFunc(slices.Values(record.Uploads), func(a, b history.Uploads) int { return cmp.Compare(a.At, b.At) })
	hostile := peersWhere(record, isHostile)
	u := &Upload{Mean: map[string]Number{}, peaks: map[int32]Number{}}
	var total uploadMoment
	for _, sample := range samples {
		if sample.At <= 0 || sample.At-sample.Span >= record.Run.Duration {
			continue
		}
		moment := uploadMoment{at: sample.At}
		for _, sent := range sample.Peers {
			if hostile[sent.Peer] {
				continue
			}
			rate := inKbits(sent.Peak, uploadWindow)
			u.peaks[sent.Peer] = max(u.peaks[sent.Peer], rate)
			moment.busiest = max(moment.busiest, rate)
			if rate > u.Busiest {
				u.Busiest, u.BusiestPeer, u.BusiestAt = rate, int(sent.Peer), sample.At
			}
			moment.peerTime += sample.Span
			for kind, n := range byKind(sent) {
				moment.bytes[kind] += int64(n)
			}
		}
		total.add(moment)
		u.overTime = append(u.overTime, moment)
	}
	if total.peerTime == 0 {
		return nil
	}
	for kind, name := range trafficKinds {
		u.Mean[name] = inKbits(total.bytes[kind], total.peerTime)
	}
	u.BytesPerSearch = ratio(total.bytes[0], int64(searches))
	u.Upkeep = measureUpkeep(record)
	return u
}

func measureUpkeep(record *history.Record) Number {
	storing := peersWhere(record, func(m history.Member) bool { return !m.ClientOnly && !isHostile(m) })
	napping := struckBy(record, history.Nap)
	var bytes int64
	var span time.Duration
	for _, sample := range record.Uploads {
		for _, sent := range sample.Peers {
			if sample.At > 0 && storing[sent.Peer] && !napping(int(sent.Peer), sample.At-sample.Span/2) {
				bytes, span = bytes+int64(sent.Membership), span+sample.Span
			}
		}
	}
	return inKbits(bytes, span)
}

func (m *uploadMoment) add(o uploadMoment) {
	m.busiest = max(m.busiest, o.busiest)
	m.peerTime += o.peerTime
	for kind, n := range o.bytes {
		m.bytes[kind] += n
	}
}

// busiestIn gives the highest rate among the windows that end in a span.
func (u *Upload) busiestIn(from, to time.Duration) (rate Number, samples int) {
	for _, m := range u.overTime {
		if m.at > from && m.at <= to {
			rate, samples = max(rate, m.busiest), samples+1
		}
	}
	return rate, samples
}

// eachUpload visits honest peers' samples that lie inside a span.
func eachUpload(record *history.Record, from, to time.Duration, visit func(history.Upload, time.Duration)) {
	hostile := peersWhere(record, isHostile)
	for _, sample := range record.Uploads {
		if sample.At-sample.Span < from || sample.At > to {
			continue
		}
		for _, sent := range sample.Peers {
			if !hostile[sent.Peer] {
				visit(sent, sample.Span)
			}
		}
	}
}
