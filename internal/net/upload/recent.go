package upload

import "time"

// halfLife is how fast what a sender has had is forgotten.
const halfLife = 350 * ms

// recent is the bytes that each sender and topic has lately had, in bounded room. Each is
// counted in two rows and judged by the lesser, so that few answer for another's flood.
// Every share has its own rows: one page of a stranger's would outweigh all of a sender's refusals.
type recent struct {
	rows   [wasted + 1]*[2][256]uint32 // nil until the share has answered
	halved time.Duration               // in half lives
}

func (r *recent) advance(now time.Duration) {
	halvings := now/halfLife - r.halved
	if halvings <= 0 {
		return
	}
	r.halved += halvings
	for _, rows := range r.rows {
		if rows == nil {
			continue
		}
		for i := range rows[0] {
			rows[0][i] >>= halvings
			rows[1][i] >>= halvings
		}
	}
}

func (r *recent) cells(share Share, key uint64) (a, b *uint32) {
	const golden = 0x9e3779b97f4a7c15
	hash := key * golden
	return &r.rows[share][0][uint8(hash>>56)], &r.rows[share][1][uint8(hash>>48)]
}

func (r *recent) of(share Share, key uint64) int {
	if r.rows[share] == nil {
		return 0
	}
	a, b := r.cells(share, key)
	return int(min(*a, *b))
}

func (r *recent) add(share Share, key uint64, bytes int) {
	if r.rows[share] == nil {
		r.rows[share] = new([2][256]uint32)
	}
	a, b := r.cells(share, key)
	*a, *b = *a+uint32(bytes), *b+uint32(bytes)
}

// had is what counts against some work.
func (r *recent) had(w Work) int {
	had := r.of(w.Share, w.Sender)
	if w.Topic != 0 && w.Rank == 0 {
		had = max(had, r.of(w.Share, w.Topic))
	}
	if w.Topic != 0 && w.countsByHost() {
		had = max(had, r.of(w.Share, w.hostsTopic()))
	}
	return had
}

func (r *recent) note(w Work) {
	// One who comes again and again is no crowd, and must not use up what a topic's other readers get. Nor is one host.
	isLight := func(key uint64) bool { return r.of(w.Share, key) < w.Bytes/2 }
	if w.Topic != 0 && isLight(w.Sender) {
		if w.Rank == 0 && (!w.countsByHost() || isLight(w.hostsTopic())) {
			r.add(w.Share, w.Topic, w.Bytes)
		}
		if w.countsByHost() {
			r.add(w.Share, w.hostsTopic(), w.Bytes)
		}
	}
	if w.countsByHost() {
		r.add(w.Share, w.Host, w.Bytes)
	}
	r.add(w.Share, w.Sender, w.Bytes)
}
