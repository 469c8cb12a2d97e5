package hostile

import (
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
)

func TestProfilesInTheShardOfACardStopNoAuthor(t *testing.T) {
	for name, split := range map[string]bool{"full": false, "split by an earlier release": true} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 8, func(w *world) {
				tag := w.writer.author().Tag()
				cards := shard.CardOf(tag).Shard
				if w.plantIn(cards, w.profilesAbove(posting.CardID(tag))...); split {
					w.plantHandover(cards, posting.CardID(tag), 2)
				}
				w.start()
				if time.Sleep(tendedIn); !split {
					w.expectNoHandover(cards)
				}
				id := w.publish(1)[0]
				time.Sleep(tendedIn)
				if answer := must(w.reader.Post(w.ctx, id)); answer.Partial || len(answer.Results) != 1 {
					w.Errorf("a fetch gives %d posts (partial: %t)", len(answer.Results), answer.Partial)
				}
			})
		})
	}
}
