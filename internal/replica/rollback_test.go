package replica

import (
	"math/rand/v2"
	"testing"

	"github.com/murmur-search/murmur/internal/lease"
	"github.com/murmur-search/murmur/internal/store"
	"github.com/murmur-search/murmur/internal/transport"
)

// stamping is a peer that does nothing but stamp its disk.
type stamping struct {
	*stamps
	t     *testing.T
	disk  *store.Disk
	store store.Store
}

func (p *stamping) start(disk *store.Disk, run uint32) {
	if p.disk != nil {
		p.disk.PowerLoss()
	}
	var err error
	p.disk, p.store = disk, disk.Open()
	if p.stamps, err = loadStamps(p.store, run); err != nil {
		p.t.Fatal(err)
	}
}

func (p *stamping) stamp() {
	if err := p.stampAlone(p.store, 0); err != nil {
		p.t.Fatal(err)
	}
}

func TestAFellowDistrustsExactlyTheDisksThatLackAStampItHasHeard(t *testing.T) {
	id, distrusts := transport.ID{7}, 0
	for seed := range uint64(300) {
		rng, peer, fellow := rand.New(rand.NewPCG(seed, 0)), &stamping{t: t}, &stamping{t: t}
		peer.start(store.NewDisk(), 1)
		fellow.start(store.NewDisk(), 1)
		var backup *store.Disk
		// Of the stamps since the backup, one has been made, or heard. lost says that a heard one was rolled back.
		var made, heard, lost bool
		for run := uint32(1); run <= runsKept; {
			switch step := rng.IntN(10); {
			case step < 3:
				peer.stamp()
				made = backup != nil
			case step < 6:
				fellow.hear(id, peer.own(false))
				heard = heard || made && peer.synced.Count > 0
				if trusted := fellow.recall().Trusted[0] == lease.RunOf(id, run); trusted == lost {
					t.Fatalf("seed %d, run %d: trusted %v after a loss: %v", seed, run, trusted, lost)
				} else if !trusted {
					distrusts++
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
		if fellow.hear(id, peer.own(true)); fellow.recall().Trusted[0] != lease.RunOf(id, peer.synced.Run) {
			t.Fatalf("seed %d: a peer that has caught up is not trusted", seed)
		}
	}
	if distrusts == 0 {
		t.Fatal("no disk went back")
	}
}
