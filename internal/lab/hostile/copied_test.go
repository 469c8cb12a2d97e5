package hostile

import (
	"fmt"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

func TestCountingOnArrival(t *testing.T) {
	for _, way := range []string{"repair", "repair and a nap", "own pages"} {
		simulate(t, 12, func(w *world) {
			w.rules.Rate = rate
			var wares []wire.Stocked
			liar := w.replicas(wordShard())[:1]
			for i := range 10 * rate {
				e := shard.Entry{Shard: wordShard(), Record: must(w.writersKey().Post(time.Now(), fmt.Sprint(word, " ", i)))}
				if wares = append(wares, stocked(e)); way == "own pages" {
					w.plant(liar, e)
				}
			}
			w.corrupt(liar, peddle(func(*agent, ring.Arc) []wire.Stocked { return wares }))
			w.start()
			time.Sleep(due)
			if napper := w.replicas(wordShard())[1]; way == "repair and a nap" {
				link := napper.host.Link()
				lost := link
				lost.Loss = 1
				napper.host.SetLink(lost)
				time.Sleep(due)
				napper.host.SetLink(link)
			}
			time.Sleep(due)
			found, _ := w.pages(w.reader, word, 10)
			var stored []int
			for _, d := range w.holdersOf(wordShard())[1:7] {
				stored = append(stored, len(w.entries(d, wordShard())))
			}
			w.Errorf("%s: %d found, and honest holders store %v", way, len(found), stored)
		})
	}
}
