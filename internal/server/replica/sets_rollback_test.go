package replica

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/dht/lease"
	"github.com/murmur-search/murmur/internal/dht/standing"
	"github.com/murmur-search/murmur/internal/disk/store"
	"github.com/murmur-search/murmur/internal/lab/simdisk"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// stamping is a peer that does nothing but stamp its disk.
type stamping struct {
	*stamps
	t     *testing.T
	disk  *simdisk.Disk
	store store.Store
}

func (p *stamping) start(disk *simdisk.Disk, run uint32) {
	if p.disk != nil {
		p.disk.PowerLoss()
	}
	var err error
	p.disk, p.store = disk, disk.Open()
	if p.stamps, err = loadStamps(p.store, run, time.Now); err != nil {
		p.t.Fatal(err)
	}
}

func (p *stamping) stamp() {
	if err := p.stampAlone(p.store, 0); err != nil {
		p.t.Fatal(err)
	}
}

func TestAFellowNoticesExactlyTheDisksThatLackAStampItHasHeard(t *testing.T) {
	id, falls := peerid.ID{7}, 0
	for seed := range uint64(300) {
		rng, peer, fellow := rand.New(rand.NewPCG(seed, 0)), &stamping{t: t}, &stamping{t: t}
		peer.start(simdisk.NewDisk(), 1)
		fellow.start(simdisk.NewDisk(), 1)
		var backup *simdisk.Disk
		// Of the stamps since the backup, one has been made, or heard. lost says that a heard one was rolled back.
		var made, heard, lost bool
		for run := uint32(1); run < wire.MaxRuns; {
			switch step := rng.IntN(10); {
			case step < 3:
				peer.stamp()
				made = backup != nil
			case step < 6:
				fellow.hear(id, peer.own(false))
				heard = heard || made && peer.synced.Count > 0
				suspects := func(h lease.Heard) bool { return h.Fell != 0 || !peer.own(false).Holds(h.Last) }
				if noticed := slices.ContainsFunc(fellow.recall(standing.Report{}).Fellows, suspects); noticed != lost {
					t.Fatalf("seed %d, run %d: noticed %v, lost %v", seed, run, noticed, lost)
				} else if noticed {
					falls++
				}
			case step == 6 && backup == nil:
				backup = peer.disk.Snapshot()
			case step == 7:
				run++
				peer.start(peer.disk, run)
			case step == 8 && backup != nil:
				run++
				peer.start(backup, run)
				backup, made, heard, lost = nil, false, false, lost || heard
			case step == 9:
				fellow.stamp()
				fellow.start(fellow.disk, 1)
			}
		}
	}
	if falls == 0 {
		t.Fatal("no disk went back")
	}
}

func TestACopyThatHasCaughtUpInItsWindowIsStillOneWhereItWasPushedOut(t *testing.T) {
	peer, caughtUpAt, later := &stamping{t: t}, time.Unix(1000, 0), time.Unix(2000, 0)
	peer.start(simdisk.NewDisk(), 1)
	if err := peer.store.Update(MarkCopied); err != nil {
		t.Fatal(err)
	}
	peer.start(peer.disk, 2)
	for i, step := range []struct {
		everywhere bool
		at         time.Time
		copiedIn   uint32
	}{{false, caughtUpAt, 2}, {false, later, 2}, {true, later, 0}} {
		if err := peer.caughtUp(peer.store, step.everywhere, step.at); err != nil {
			t.Fatal(err)
		}
		peer.stamp()
		peer.start(peer.disk, uint32(3+i))
		copiedIn := peer.recall(standing.Report{}).CopiedIn
		if until := peer.copyUntil(later); peer.behind || until != caughtUpAt.Unix() || copiedIn != step.copiedIn {
			t.Errorf("after step %d: behind %t, a copy until %d and in run %d",
				i, peer.behind, until, copiedIn)
		}
	}
}

func TestTheDatesOfRunsOutlastRestarts(t *testing.T) {
	peer, disk := &stamping{t: t}, simdisk.NewDisk()
	for run := uint32(1); run <= 3; run++ {
		peer.start(disk, run)
		peer.wall = func() time.Time { return time.Unix(100*int64(run), 0) }
		peer.stamp()
	}
	for since, want := range map[int64]uint8{100: 3, 101: 2, 300: 1, 301: 0} {
		if starts, own := peer.startsSince(since); starts != want || (len(own) == 3) != (want > 0) {
			t.Errorf("since %d: %d starts of %v, want %d", since, starts, own, want)
		}
	}
}
