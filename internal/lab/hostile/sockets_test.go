package hostile

import (
	"context"
	"net/netip"
	"sync"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/lab/simnet"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

const (
	floodSockets = 60
	othersReads  = 20
)

// servedDuringAFlood returns how many of the reader's requests a replica serves, while flooders that each ask less often take turns at a request.
func (w *world) servedDuringAFlood(flooders []*device, request wire.Request[wire.Read]) (served int) {
	const pause = time.Second / 2
	flooded := w.replicas(wordShard())[0]
	w.start()
	w.publish(3 * api.DefaultLimit)
	time.Sleep(due)
	var flood sync.WaitGroup
	defer flood.Wait()
	flood.Go(func() {
		throng(flooders, due+othersReads*pause, func(d *device) {
			ctx, cancel := context.WithTimeout(w.ctx, pause)
			defer cancel()
			_, _ = wire.ReadMethod.Call(ctx, d.Client().Endpoint, flooded.peer(), request) // most are refused
		})
	})
	time.Sleep(due)
	for range othersReads {
		next := time.Now().Add(pause)
		if w.isServedBy(flooded, next) {
			served++
		}
		time.Sleep(time.Until(next))
	}
	return served
}

func TestManySocketsOfOneHostLeaveRoomForOthers(t *testing.T) {
	usualRead := largestRead(wordShard())
	usualRead.Body.Limit = api.DefaultLimit
	for name, request := range map[string]wire.Request[wire.Read]{"the largest pages": largestRead(wordShard()), "usual pages": usualRead} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 8, func(w *world) {
				flooders := w.addCrowd(floodSockets)
				for i, d := range flooders {
					var err error
					d.Device.Addr = netip.AddrPortFrom(netip.MustParseAddr("10.9.9.9"), uint16(7000+i))
					d.host, err = w.net.AddAt(d.Device.Addr, simnet.Link{Delay: d.Delay})
					w.check(err)
				}
				if served := w.servedDuringAFlood(flooders, request); served < othersReads*9/10 {
					w.Errorf("the peer served %d of another's %d reads", served, othersReads)
				}
			})
		})
	}
}
