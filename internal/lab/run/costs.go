package run

import (
	"context"
	"os"
	"runtime/metrics"
	"runtime/pprof"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/lab/fleet"
	"github.com/murmur-search/murmur/internal/lab/history"
	"github.com/murmur-search/murmur/internal/lab/scenario"
)

// keptTraces is how many of a machine's slowest searches are sure to keep their calls: more than the trace lists.
const keptTraces = 100

// A sampled search keeps its calls if it takes over tracedSamples. Replies count for lateReplies after its end.
const tracedSamples, lateReplies = 300 * time.Millisecond, time.Second

// openLedger starts to count what the traffic costs, and record puts that in the history.
func (r *runner) openLedger() (record func()) {
	r.fleet.TakeCosts()
	from, searches, writes := r.now(), r.Progress.searches.Load(), r.written.Load()
	peers := len(r.fleet.Select(func(p *fleet.Peer) bool { return p.Joins == 0 && !p.Gone() }))
	cpu := processCPU(os.Getpid())
	return func() {
		costs := history.Costs{
			Searches: r.Progress.searches.Load() - searches, Writes: r.written.Load() - writes,
			PeerTime: time.Duration(peers) * (r.now() - from), Lines: r.fleet.TakeCosts(),
		}
		if r.HeapProfile != nil {
			defer func() { r.fail("profiling", pprof.WriteHeapProfile(r.HeapProfile)) }()
		}
		if len(costs.Lines) == 0 || costs.PeerTime <= 0 {
			return
		}
		if r.rec.Add(costs); r.Settings.Mode == scenario.Packed {
			r.rec.Add(history.Gauge{Name: history.PackedCPU, Value: 1000 * float64(processCPU(os.Getpid())-cpu) / float64(costs.PeerTime)},
				history.Gauge{Name: history.PackedMemory, Value: float64(liveBytes()) / 1e6 / float64(peers)})
		}
	}
}

// liveBytes is the memory that the last collection could not free, stacks included.
func liveBytes() uint64 {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"}}
	metrics.Read(samples)
	return samples[0].Value.Uint64() + samples[1].Value.Uint64()
}

// slowWaits holds the longest waits so far, shortest first.
type slowWaits struct {
	mu    sync.Mutex
	waits []time.Duration
}

func (s *slowWaits) admit(wait time.Duration) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.waits) == keptTraces {
		if wait < s.waits[0] {
			return false
		}
		s.waits = s.waits[1:]
	}
	i, _ := slices.BinarySearch(s.waits, wait)
	s.waits = slices.Insert(s.waits, i, wait)
	return true
}

// worthTracing reports whether a search may be among those that the trace lists, or has met enough liars to be wrong.
func (c client) worthTracing(op history.Op, partial bool, calls []history.Call) bool {
	liars := map[int]bool{}
	for _, call := range calls {
		if call.To >= 0 && c.plan.Peers[call.To].Hostile > 0 {
			liars[call.To] = true
		}
	}
	timed := op.Own == history.Awake && !op.Audit && op.Due >= 0
	slow := timed && (c.slowest.admit(op.End-op.Due) || c.weight.Rate > 0 && op.End-op.Due > tracedSamples)
	return partial && (timed || op.Audit) || slow || len(liars) >= ring.Quorum
}

// tracedCall is call, with the calls that the peer made for the request.
func (c client) tracedCall(
	due time.Duration, request func(context.Context, *fleet.Session) error,
) (op history.Op, calls []history.Call, bytes *atomic.Int64) {
	if c.Settings.IsSample() {
		bytes = &atomic.Int64{}
	}
	op = c.call(due, func(ctx context.Context, s *fleet.Session) error {
		ctx, made := fleet.Traced(ctx, bytes)
		defer func() { calls = made() }()
		return request(ctx, s)
	})
	return op, calls, bytes
}

// recordBilled records a search once its bytes are known, if they are counted.
func (c client) recordBilled(bytes *atomic.Int64, entry func(bytes int64) history.Entry) {
	if bytes == nil {
		c.rec.Add(entry(0))
		return
	}
	c.requests.Go(func() {
		c.sleep(lateReplies)
		c.rec.Add(entry(bytes.Load()))
	})
}
