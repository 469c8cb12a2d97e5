package hostile

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/dht/jury"
	"github.com/murmur-search/murmur/internal/dht/overlay"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
)

func TestKnownBugNineNeighboursBanAnHonestPeer(t *testing.T) {
	simulate(t, 21, func(w *world) {
		members := w.from(0)
		victim, liars := members[0], members[1:10]
		w.corrupt(liars)
		w.start()
		isBannedBy := func(jurors []*device) bool {
			a := jurors[0].agent
			ban := jury.Ban{Place: a.Overlay.Place(victim.peer())}
			for _, d := range jurors {
				ban.Votes = append(ban.Votes, d.agent.condemn(victim.peer()))
			}
			_, _ = ask(w.ctx, a, overlay.BanMethod, members[10].peer(), ban) // too few votes are refused
			time.Sleep(due)
			return slices.Contains(w.banned(), victim)
		}
		if isBannedBy(liars[1:]) {
			w.Fatal("eight votes are enough")
		}
		knownbug.Always(w.T, func() error {
			if isBannedBy(liars) {
				return errors.New("a peer that has refused nothing is banned")
			}
			return nil
		})
	})
}
