package writes_test

import (
	"cmp"
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/data/shard"
	. "github.com/murmur-search/murmur/internal/lab/world"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

func TestReplicasThatServeOnlyTheirNeighboursLeaveNoPostPending(t *testing.T) {
	const within = 15 * time.Second
	InWorld(t, 9, 100, func(t *testing.T, w *World) {
		var shunned atomic.Value
		w.InterceptAll(func(_ uint8, _ string, from peerid.ID, request any, next func() (any, error)) (any, error) {
			write, _ := request.(wire.Request[wire.Write])
			offer, _ := request.(wire.Request[wire.Offer])
			if cmp.Or(write.Body.Shard, offer.Body.Shard) == shard.Word("storm").Shard && shunned.Load() == from {
				return nil, transport.ErrSilent
			}
			return next()
		})
		phone := w.Phone()
		w.Save(phone, api.Draft{Text: "storm"})
		shunned.Store(phone.Client().Endpoint.ID())
		began := time.Now()
		w.Save(phone, api.Draft{Text: "storm"})
		took := time.Since(began)
		if t.Log("saved after", took); took > within {
			t.Errorf("that is more than %v", within)
		}
	})
}
