package publish

import (
	"crypto/ed25519"
	"testing"
	"testing/synctest"
	"time"

	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/dht/clock"
	level "github.com/murmur-search/murmur/internal/dht/standing"
)

// laptop has a wall clock that is off by some amount. The network's is ahead of the monotonic clock by the stops.
type laptop struct {
	*job
	off, stops time.Duration
}

func (l *laptop) start() {
	l.Clock = clock.New(func() time.Time { return time.Now().Add(l.stops + l.off) })
	l.Verifier = &posting.Verifier{Now: l.Clock.Now}
	l.run++
}

func (l *laptop) hear() {
	for peer := range byte(5) {
		l.Clock.Observe([32]byte{peer}, level.Whole, time.Now().Add(l.stops), 0, 0)
	}
}

// post has the process pause between dating the post and accepting it.
func (l *laptop) post(pause time.Duration) {
	signer := posting.Signer{Secret: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))}
	l.record, _ = signer.Post(l.stampPost(), "storm")
	time.Sleep(pause)
	l.Taken, l.Accepted = l.thisMoment(), l.Verifier.Now().UnixMicro()
}

func TestOnlyAClockThatMayHaveBeenSlowHoldsAPost(t *testing.T) {
	const weekend, s = 40 * time.Hour, time.Second
	for name, c := range map[string]struct {
		story func(*laptop)
		held  bool
	}{
		"a pause in the request":  {story: func(l *laptop) { l.post(time.Minute) }},
		"that, and a restart":     {story: func(l *laptop) { l.post(time.Minute); time.Sleep(s); l.start() }},
		"an uncounted suspend":    {story: func(l *laptop) { l.hear(); l.post(0); l.stops = weekend }},
		"drift":                   {story: func(l *laptop) { l.post(0); time.Sleep(weekend); l.stops, l.off = 5*s, -5*s }},
		"drift that is put right": {story: func(l *laptop) { l.post(0); time.Sleep(weekend); l.stops = 5 * s }},
		"drift, and a restart":    {story: func(l *laptop) { l.post(0); time.Sleep(weekend); l.off = -5 * s; l.start() }},
		"slow":                    {held: true, story: func(l *laptop) { l.off = -5 * s; l.post(0) }},
		"slow, and put right":     {held: true, story: func(l *laptop) { l.off = -5 * s; l.post(0); l.off = 0 }},
		"slow, and a restart": {held: true, story: func(l *laptop) {
			l.off = -5 * s
			l.post(0)
			time.Sleep(s)
			l.start()
		}},
	} {
		synctest.Test(t, func(t *testing.T) {
			l := &laptop{job: &job{Publisher: &Publisher{}}}
			l.start()
			c.story(l)
			if l.hear(); l.mayBeDatedEarly() != c.held {
				t.Errorf("%s: held is %v", name, !c.held)
			}
		})
	}
}
