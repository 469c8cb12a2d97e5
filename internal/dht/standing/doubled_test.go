package standing

import (
	"testing"
	"time"
)

func TestARestartDoesNotShortenTheWaitOfAPeerThatHasMetItsDouble(t *testing.T) {
	w := newWorld(t, 5, 1)
	p := w.peers[2]
	p.MayBeDoubled(w.now, time.Minute)
	w.run(30 * time.Second)
	w.restart(p)
	for _, want := range []bool{true, false} {
		if w.run(45 * time.Second); p.Vote(w.peers[0].self, nil, w.now).Returning != want {
			t.Fatalf("it votes as one that may be doubled: %t", !want)
		}
	}
}

func TestAPeerSaysForADayThatItMayHaveHadADouble(t *testing.T) {
	w := newWorld(t, 5, 1)
	p := w.peers[2]
	p.MayBeDoubled(w.now, Term)
	w.run(time.Minute)
	w.restart(p)
	for _, want := range []bool{true, false} {
		w.run(time.Minute)
		if report := p.Report(w.now.Elapsed); report.Doubled || report.WasDoubled != want {
			t.Fatalf("got %+v", report)
		}
		w.skip(LostAfter)
	}
}
