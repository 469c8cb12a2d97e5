package overlay

import (
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/dht/jury"
	"github.com/murmur-search/murmur/internal/lab/long"
)

func TestTermsDoubleAcrossAJurorsRestarts(t *testing.T) {
	long.Test(t)
	simulate(t, 38, func(w *world) {
		w.quiet = true
		w.prepared(7, 0)
		juror, guilty := w.peers[0], w.peers[6]
		crash := func() {
			time.Sleep(2 * saveEvery)
			juror.kill()
			juror.start()
			time.Sleep(roundTime)
		}
		for _, want := range []time.Duration{jury.FirstTerm, 2 * jury.FirstTerm, 4 * jury.FirstTerm} {
			vote, _ := juror.Condemn(guilty.peer())
			if term := time.Until(time.Unix(vote.Until, 0)).Round(time.Minute); term != want {
				w.t.Fatalf("the term is %v, not %v", term, want)
			}
			ban := jury.Ban{Place: juror.Place(guilty.peer())}
			for _, p := range w.peers[:6] {
				ban.Votes = append(ban.Votes, jury.Sign(juror.network, p.key, ban.Place, vote.Until))
			}
			juror.Proclaim(ban)
			crash()
			if juror.Proclaim(ban); !juror.Banned(guilty.peer()) {
				w.t.Fatal("a ban is not learnt again")
			}
			time.Sleep(want)
			crash()
		}
	})
}
