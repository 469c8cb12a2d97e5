package simnet

import "time"

// PeakSpan is the time over which a host's busiest upload is judged.
const PeakSpan = 10 * time.Second

// meter finds its peak as packets pass, so the figure does not depend on when it is read.
type meter struct {
	total  int64
	recent []metered // the packets of the last PeakSpan
	sum    int64     // of recent
	peak   int64
}

type metered struct {
	at    time.Duration
	bytes int64
}

func (m *meter) add(now time.Duration, bytes int64) {
	m.forget(now)
	m.recent = append(m.recent, metered{now, bytes})
	m.total, m.sum = m.total+bytes, m.sum+bytes
	m.peak = max(m.peak, m.sum)
}

func (m *meter) forget(now time.Duration) {
	for len(m.recent) > 0 && now-m.recent[0].at > PeakSpan {
		m.recent, m.sum = m.recent[1:], m.sum-m.recent[0].bytes
	}
}

// Sent returns the bytes, headers included, that the host has offered to its link.
func (h *Host) Sent() int64 {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.meter.total
}

// TakePeak returns the most bytes offered in any PeakSpan that has ended since the last call.
func (h *Host) TakePeak() int64 {
	h.mu.Lock()
	defer h.mu.Unlock()
	m := &h.meter
	m.forget(h.net.now())
	peak := m.peak
	m.peak = m.sum
	return peak
}
