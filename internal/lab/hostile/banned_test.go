package hostile

import (
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/dht/jury"
)

func TestABannedPeerSaysSoUntilItsBanEnds(t *testing.T) {
	simulate(t, 8, func(w *world) {
		w.start()
		banned, jurors := w.members[0], w.members[1:]
		ban := jury.Ban{Place: w.rules.Position(banned.peer())}
		for _, d := range jurors {
			ban.Votes = append(ban.Votes, jury.Sign(w.rules.ID(), d.Key, ban.Place, time.Now().Add(time.Minute).Unix()))
		}
		jurors[0].Client().Overlay.Proclaim(ban)
		time.Sleep(due)
		if problems := must(banned.Status(w.ctx)).Problems; len(problems) != 1 || problems[0].Code != "banned" {
			w.Errorf("while it is banned, its problems are %v", problems)
		}
		time.Sleep(2 * time.Minute)
		if problems := must(banned.Status(w.ctx)).Problems; len(problems) > 0 {
			w.Errorf("after its ban, its problems are %v", problems)
		}
	})
}
