package overlay

import (
	"runtime"
	"testing"

	"github.com/murmur-search/murmur/internal/disk/store"
	"github.com/murmur-search/murmur/internal/lab/simnet"
)

func liveHeap() float64 {
	runtime.GC()
	runtime.GC() // pools take two
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc)
}

// TestMeasureMemory starts one member of a network, so it can be run at full size.
func TestMeasureMemory(t *testing.T) {
	measure(t, func(w *world, members int) {
		p := w.device(false)
		enrolled := []Enrolled{{p.key, p.host.Addr()}}
		for i := 1; i < members; i++ {
			enrolled = append(enrolled, Enrolled{testKey(w.rng), simnet.PrivateAddr(i)})
		}
		roster, err := NewRoster(w.rules, enrolled)
		if err == nil {
			err = p.disk.Open().Update(func(sw store.Writer) error { return Prepare(sw, roster, p.peer(), w.rng, nil) })
		}
		if err != nil {
			w.t.Fatal(err)
		}
		p.config = func(c *Config) { c.Founder = false }
		before := liveHeap()
		p.start().View()
		w.t.Logf("%+v: %.2f MB of heap", p.Sizes(), (liveHeap()-before)/1e6)
		runtime.KeepAlive(enrolled)
		runtime.KeepAlive(roster)
	})
}
