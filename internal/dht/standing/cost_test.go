package standing

import (
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/lab/long"
)

// crowdedWorld has just gained a seventh more members, as when all sleepers wake. Each table has some share of those.
func crowdedWorld(t *testing.T, size int, share float64) (w *world, elders []*peer) {
	w = grownWorld(t, size)
	elders = w.peers
	crowd := w.join(elders[0], size/7)
	for _, p := range w.peers {
		var known []*peer
		for _, q := range crowd {
			if p == elders[0] || w.rng.Float64() < share {
				known = append(known, q)
			}
		}
		w.admit(p, known...)
	}
	return w, elders
}

func TestACensusAsksFewMoreForTheSakeOfItsMotions(t *testing.T) {
	long.Test(t)
	for _, c := range []struct {
		share        float64
		most, seated int
	}{{0.7, 2 * quickSample, 0}, {0.97, doubtLead, MaxMotions / 4}} {
		w, elders := crowdedWorld(t, 300, c.share)
		p := elders[0]
		census := w.askHastily(p)
		w.conclude(p, census)
		w.expect(Whole, p)
		if total, _ := p.size(); census.asked > c.most || total < len(elders)+c.seated {
			t.Errorf("where %v of the crowd is known, it asks %d and seats %d", c.share, census.asked, total-len(elders))
		}
	}
}

func TestALargeCensusIsASampleEvenIfItsTableHoldsEveryone(t *testing.T) {
	long.Test(t)
	w := grownWorld(t, clearlyLarge+1)
	p := w.peers[0]
	w.cut(w.peers[:clearlyLarge*2/5])
	for _, after := range []time.Duration{0, LostAfter + time.Hour} {
		w.skip(after)
		if c := w.ask(p); c.asked > fullSample {
			t.Errorf("after %v it asks %d", after, c.asked)
		}
		w.census(p)
		w.expect(CutOff, p)
	}
}
