package search

import (
	"context"
	"time"

	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/dht/overlay"
)

const (
	// quietFor is longer than the silence between two renewals, so that a stream with watches pings nobody.
	quietFor = seatTurn + turnEvery
	// pingTime lets a quorum of pings fail within the 15 s in which a stream must say that its link is lost.
	pingTime = 1500 * time.Millisecond
)

// watchLink calls cutOff once for each silence that outlasts some pings, until ctx ends. A stream's own requests would
// not tell in time: it may have no shard to watch, or no watches and a long pause between two turns.
func (r *Reader) watchLink(ctx context.Context, cutOff func()) {
	isQuiet := func() bool { return r.Endpoint.Silence() >= quietFor }
	var peers []peerid.Peer
	for told, pause := false, time.Duration(0); async.Sleep(ctx, pause); {
		// Once the stream's own requests have failed, no peer is known to be well.
		if well := r.Overlay.Among(ring.Arc{}, ring.Quorum); len(well) > 0 {
			peers = well
		}
		if told = told && isQuiet(); !told && len(peers) > 0 {
			for i := 0; i < ring.Quorum && isQuiet(); i++ {
				r.ping(ctx, peers[i%len(peers)])
			}
			if told = isQuiet(); told {
				cutOff()
			}
		}
		pause = max(quietFor-r.Endpoint.Silence(), turnEvery)
	}
}

// ping holds nothing against a peer that does not answer.
func (r *Reader) ping(ctx context.Context, peer peerid.Peer) {
	ctx, cancel := context.WithTimeout(ctx, pingTime+r.LinkGrace())
	defer cancel()
	_, _ = overlay.PingMethod.Call(ctx, r.Endpoint, peer, overlay.Empty{}) // any packet ends the silence
}
