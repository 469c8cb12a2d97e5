package world

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/murmur-search/murmur/internal/api"
)

// IDs returns the peers' keys.
func IDs(peers []*Peer) (ids []string) {
	for _, p := range peers {
		ids = append(ids, p.ID)
	}
	return ids
}

// Retire gives some peers their operators' word that others are gone for good.
func (w *World) Retire(told, gone []*Peer) {
	var telling sync.WaitGroup
	for _, p := range told {
		telling.Go(func() {
			var known []string
			for _, m := range Must(p.Peers(w.Ctx)) {
				if slices.Contains(IDs(gone), m.Peer) {
					known = append(known, m.Peer)
				}
			}
			if len(known) == 0 {
				return
			}
			if err := p.Retire(w.Ctx, known); err != nil {
				w.T.Error(err)
			}
		})
	}
	telling.Wait()
}

// PostOnBothSides has each side of a cut look for what the other has saved, again and again.
func (c *Calendar) PostOnBothSides(sides [2][]*Peer, lasts time.Duration) error {
	for end := time.Now().Add(lasts); time.Now().Before(end); {
		var saved [2][]string
		for i, side := range sides {
			c.postsApart++
			word := fmt.Sprint("apart", c.postsApart)
			if Must(side[0].Publish(c.Ctx, api.Draft{Text: word})).State == api.Saved {
				saved[i] = append(saved[i], word)
			}
		}
		time.Sleep(Due)
		if c.WrongAnswers(sides[1][0], saved[0], 1)+c.WrongAnswers(sides[0][0], saved[1], 1) > 0 {
			return fmt.Errorf("a whole answer lacks one of %v, which the other side has saved", saved)
		}
	}
	return nil
}

// AcceptLoss gives some peers their operators' word that what the missing held is lost, and waits for it to spread.
func (w *World) AcceptLoss(told []*Peer) {
	for _, p := range told {
		Must(0, p.AcceptLoss(w.Ctx))
	}
	time.Sleep(3 * Due)
}
