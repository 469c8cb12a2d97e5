package hostile

import (
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// needALiar saves a post. Then two of a shard's replicas reach no other voter but a liar for a minute.
// It returns two minutes after that.
func (w *world) needALiar(s shard.Shard, tricks ...[]trick) (saved []string) {
	w.rules.Period = time.Minute
	near := w.from(s.Position())
	w.corrupt(near[:1], tricks...)
	w.start()
	saved = w.publish(1)
	heal := w.net.Cut(addresses(near[1:ring.Quorum]...), addresses(near[ring.Quorum:ring.Voters]...))
	time.Sleep(time.Minute)
	heal()
	time.Sleep(2 * time.Minute)
	return saved
}

// repeatReports gives each report a new digest, so that the next poll gets all of it again.
func repeatReports() []trick {
	return []trick{on(wire.PollMethod, func(c pollCall) (wire.Polled, error) {
		polled, err := c.honest()
		polled.Digest = uint32(c.random())
		return polled, err
	})}
}

func TestOneReplicasFalseDebtDoesNotOutlastACut(t *testing.T) {
	simulate(t, 20, func(w *world) { w.expect(w.needALiar(wordShard(), oweStrangers())) })
}

// The liar dates its doubt anew in every report, and a gate grants nothing in the period in which a doubt begins.
func TestOneReplicaCannotKeepAGateFromGrantingAfterACut(t *testing.T) {
	simulate(t, 20, func(w *world) {
		w.needALiar(shard.Author(w.writer.author(), shard.Claims), oweStrangers(), repeatReports())
		w.saveWithin(due)
	})
}
