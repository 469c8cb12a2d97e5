package publish

import "time"

// rightEnough is the error that a confirmed clock may have too.
const rightEnough = time.Second

// moment is a reading of the lease clock, and of its Stepped. It means nothing in another run of the peer.
type moment struct {
	_                struct{} `cbor:",toarray"`
	Run              int64
	Elapsed, Stepped time.Duration
}

func (p *Publisher) thisMoment() moment {
	return moment{Run: p.run, Elapsed: p.Clock.Elapsed(), Stepped: p.Clock.Stepped()}
}

// since is the time that has passed, and great after a restart.
func (p *Publisher) since(m moment) time.Duration {
	if m.Run != p.run {
		return p.Clock.Elapsed()
	}
	return p.Clock.Elapsed() - m.Elapsed
}

// dateOf returns the network's time of a moment, once the clock is confirmed. It is not known after a restart or a
// step forward: a slow clock that is put right looks like a virtual machine that has been stopped.
func (p *Publisher) dateOf(m moment) (date time.Time, known bool) {
	return p.Verifier.Now().Add(-p.since(m)), m.Run == p.run && (p.Clock.Stepped()-m.Stepped).Abs() <= rightEnough
}

// dateOrNow is dateOf if that is known.
func (p *Publisher) dateOrNow(m moment) time.Time {
	if date, known := p.dateOf(m); known && p.Clock.Confirmed() {
		return date
	}
	return p.stampPost()
}
