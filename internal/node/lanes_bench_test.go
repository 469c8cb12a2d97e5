package node_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/murmur-search/murmur/internal/api"
)

func TestMeasureLanes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 30, 10000)
		time.Sleep(time.Until(time.UnixMicro((time.Now().UnixMicro()>>26 + 1) << 26)))
		done := make(chan []api.Receipt)
		go func() { done <- w.publishMany(6000, time.Millisecond, func(int) api.Draft { return api.Draft{Text: "quake"} }) }()
		time.Sleep(3 * time.Second)
		sent := func() (n uint64) {
			for _, p := range w.peers {
				n += must(p.Status(w.ctx)).BytesSent.Search
			}
			return n
		}
		before, took := sent(), 0.0
		for i := range 5 {
			a := must(w.peers[i].Search(w.ctx, api.Request{Query: "quake"}))
			took += a.TookMS
			if a.Partial || len(a.Results) != 20 {
				t.Error("short")
			}
		}
		bytes := sent() - before
		most, load := 0, map[string]int{}
		for _, r := range (<-done)[2000:] {
			k := fmt.Sprint(r.Shards[0].Replicas, r.Time.UnixMilli()/100)
			load[k]++
			most = max(most, load[k])
		}
		t.Logf("newest page: %d KB, %.0f ms; most posts to one set in 100 ms: %d", bytes/5000, took/5, most)
	})
}
