package hostile

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/shard"
)

// No set in force loses five voters, but the first does, and those with no copy still list it.
func TestOneDeathAndFourMoreSoonAfterStopNoWrites(t *testing.T) {
	inLargeNetwork(t, func(w *world, voters []*device) {
		w.start()
		var words []string // so many in the range that new standbys put off their copies
		for i := 0; len(words) < 100; i++ {
			if next := fmt.Sprint("filler", i); w.from(shard.Word(next).Shard.Position())[0] == voters[0] {
				words = append(words, next)
			}
		}
		for some := range slices.Chunk(words, 20) {
			must(w.writer.Publish(w.ctx, api.Draft{Text: strings.Join(some, " ")}))
		}
		voters[0].host.Unplug()
		time.Sleep(18 * time.Second)
		w.publish(1)
		for _, rank := range []int{1, 2, 5, 6} {
			voters[rank].host.Unplug()
		}
		time.Sleep(10 * time.Second)
		w.saveWithin(30 * time.Second)
	})
}
