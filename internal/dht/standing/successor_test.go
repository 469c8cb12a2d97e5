package standing

import (
	"slices"
	"testing"
	"time"
)

// reinstall stops a peer for good, and starts one with a new key in its place, as in a subnet of a public network.
func (w *world) reinstall(old, through *peer) {
	old.asleep = true
	w.run(15 * time.Second)
	p := w.join(through, 1)[0]
	delete(w.byID, p.self.ID)
	p.self.Pos = old.self.Pos
	p.State, w.byID[p.self.ID] = New(p.self, w.now), p
	slices.SortFunc(w.ring, func(a, b *peer) int { return order(a.self, b.self) })
	w.follow(p)
}

func TestAKeyIsDroppedThoughAnotherHasTakenItsPlace(t *testing.T) {
	w := newWorld(t, 6, 1)
	for _, old := range slices.Clone(w.peers[:3]) {
		w.reinstall(old, w.peers[5])
		w.run(time.Minute)
	}
	w.expect(Whole, w.peers[3:]...)
	w.expectBaseline(6, w.peers[3:]...)
}

// Two old disks list only themselves and a member that has since dropped them. Its longer list must keep them cut off.
func TestAMemberDoesNotYieldToTwoThatItHasReplaced(t *testing.T) {
	w := newWorld(t, 3, 1)
	p, old := w.peers[0], slices.Clone(w.peers[1:])
	nap(old[:1], true)
	w.join(p, 1)
	w.run(time.Minute)
	disk := old[0].disk
	w.join(p, 4)
	w.run(time.Minute)
	nap(old[1:], true)
	w.run(2 * time.Minute)
	old[1].disk = disk

	w.cut(w.peers[:3])
	w.run(time.Minute)
	nap(old, false)
	for _, q := range old {
		w.restart(q)
		w.evict(q, w.peers[3:]...)
		w.restart(q)
	}
	w.admit(p, old...)
	w.census(p, old[0], old[1])
	if w.expect(CutOff, w.peers[:3]...); p.Borrows() {
		t.Error("it has given up its baseline")
	}
}
