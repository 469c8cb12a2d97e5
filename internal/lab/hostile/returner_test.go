package hostile

import (
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/dht/lease"
	"github.com/murmur-search/murmur/internal/lab/simnet"
)

// The returner cannot catch up, so it owes the set from before its nap, which nobody else lists.
func TestAReplicaTakesOnWhatOnlyItsLastHonestFellowOwes(t *testing.T) {
	simulate(t, 20, func(w *world) {
		members := w.from(wordShard().Position())
		returner, gone, last := members[1], members[2], members[5]
		w.corrupt([]*device{members[0], members[3], members[4]}, poisonRepair(forgeries()...), lieAboutSets())
		returner.Asleep = true
		returner.host.SetState(simnet.Asleep)
		w.start()
		w.publish(1)
		gone.host.Unplug()
		time.Sleep(11 * time.Second) // the others evict the one before they hear of the other
		w.bootOnWaking(returner)
		time.Sleep(lease.Suspicion + due)
		if _, _, writes := last.Duty(wordShard().Position()); !writes {
			w.Error("the last honest replica still acknowledges nothing")
		}
	})
}

// bootOnWaking wakes a member that has been asleep from the start. As in a storm, its peer starts only then.
func (w *world) bootOnWaking(d *device) {
	d.host.Unplug()
	d.host.SetState(simnet.Awake)
	w.restart(d)
}
