package hostile

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/dht/jury"
	"github.com/murmur-search/murmur/internal/dht/overlay"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// They answer no pings for one hearing's time in three, which is too short for an eviction.
func TestKnownBugReplicasThatMissSomePingsKeepAWordPending(t *testing.T) {
	simulate(t, 12, func(w *world) {
		feigning := func(anyCall) bool { return time.Now().UnixNano()/int64(jury.HearingTime)%3 == 0 }
		ids, took := w.besiege(
			siege{text: word, prepare: func(*world) shard.Shard { return wordShard() }}, ring.Quorum,
			slices.Concat(refuse(transport.ErrSilent, always), shun(transport.ErrSilent, feigning, overlay.PingMethod.Code)),
		)
		knownbug.Always(w.T, func() error { return w.stillPending(ids[0], took) })
	})
}

// Among six members the three are half of the voters, and too few others are left for a ban.
func TestKnownBugTwoDissentersAndALossStopWritesForOverAMinute(t *testing.T) {
	simulate(t, 6, func(w *world) {
		w.rules.Period = due // so that the gate's wait for a new period is not what holds the post up
		replicas := w.replicas(wordShard())
		w.corrupt(replicas[:2], keepSilent(), refuse(transport.ErrSilent, always), nameAnotherSet())
		w.start()
		replicas[2].host.Unplug()
		time.Sleep(due)
		id := must(w.writer.Publish(w.ctx, api.Draft{Text: word})).ID
		time.Sleep(holdUp)
		knownbug.Always(w.T, func() error { return w.stillPending(id, holdUp) })
	})
}

func nameAnotherSet() []trick {
	return []trick{on(wire.PollMethod, func(c pollCall) (wire.Polled, error) {
		polled, err := c.honest()
		for i := range polled.Stretches {
			polled.Stretches[i].Named = 1
		}
		return polled, err
	})}
}

func (w *world) stillPending(id string, after time.Duration) error {
	if must(w.writer.Receipt(w.ctx, id)).State == api.Pending {
		return fmt.Errorf("a post is pending after %v", after.Round(time.Second))
	}
	return nil
}
