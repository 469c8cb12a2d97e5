package replica

import (
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/net/upload"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

func TestSwampedReplicasTakeTheSameRecords(t *testing.T) {
	const (
		cost     = 390
		seconds  = 60
		capacity = seconds * transport.DefaultUploadBitsPerSecond / 8 / cost
	)
	for _, overload := range []float64{0.5, 2, 10, 30} {
		synctest.Test(t, func(t *testing.T) {
			rng := rand.New(rand.NewPCG(1, 2))
			var set [ring.Replicas]upload.Scheduler[int]
			for i := range set {
				set[i] = upload.New[int](transport.DefaultUploadBitsPerSecond)
			}
			start := time.Now()
			offered, saved := int(overload*capacity), 0.0
			for range offered {
				time.Sleep(time.Duration(rng.ExpFloat64() * float64(seconds*time.Second) / float64(offered)))
				var record wire.Ref
				for i := range record {
					record[i] = byte(rng.Uint32())
				}
				takers := 0
				for i := range set {
					// Losses and clocks keep the replicas from being copies of each other.
					if now := time.Now().Add(time.Duration(rng.IntN(100)) * time.Millisecond); rng.IntN(20) > 0 && set[i].AdmitsRank(time.Since(start), upload.Storing, rankOf(record, false, now)) {
						if set[i].Answer(time.Since(start), upload.Work{Share: upload.Storing, Sender: rng.Uint64(), Bytes: cost}) {
							takers++
						}
					}
				}
				if takers >= ring.Quorum {
					saved++
				}
			}
			if most := min(overload, 1) * capacity; saved < 0.9*most || saved > 1.15*most {
				t.Errorf("at %v times the capacity, %v records had a quorum, want about %.0f", overload, saved, most)
			}
		})
	}
}

func TestEveryRecordComesFirstInItsTurn(t *testing.T) {
	for _, record := range []wire.Ref{{}, {12: 0x80}, {12: 0xff, 13: 0xff}} {
		best, start := 1.0, time.Unix(1_800_000_007, 0)
		for passed := time.Duration(0); passed < turnEvery; passed += turnEvery / 100 {
			best = min(best, rankOf(record, false, start.Add(passed)))
		}
		if best > 0.011 {
			t.Errorf("the best rank of %x is %v", record, best)
		}
	}
}
