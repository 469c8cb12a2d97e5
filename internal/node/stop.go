package node

import (
	"errors"
	"log/slog"
	"time"
)

// slowStop is how long a part may take to stop before the log names it.
const slowStop = 10 * time.Second

// StopPart calls closePart, and names the part in the log if that is slow.
func StopPart(log *slog.Logger, part string, closePart func()) {
	defer time.AfterFunc(slowStop, func() { log.Warn("the stop is still waiting", "for", part) }).Stop()
	closePart()
}

// stop closes the parts that were made, each before those that it uses.
func (n *Node) stop() error {
	var errs []error
	stop := func(part string, isMade bool, closePart func()) {
		if isMade {
			StopPart(n.cfg.Log, part, closePart)
		}
	}
	endpoint, overlay := n.client.Endpoint, n.client.Overlay
	stop("socket", endpoint == nil, func() { errs = append(errs, n.cfg.Conn.Close()) })
	stop("calls", endpoint != nil, func() {
		errs = append(errs, endpoint.Close())
		n.noteLastSent()
	})
	stop("chores", true, func() { n.chores.Close() })
	stop("account", n.Account != nil, func() { n.Account.Close() })
	stop("trials", n.court != nil, n.court.Close)
	stop("former shards", n.retiree != nil, n.retiree.Close)
	stop("shards", n.replica != nil, n.replica.Close)
	stop("map of heavy terms", n.heavy != nil, n.heavy.Close)
	stop("notices", n.crier != nil, n.crier.Close)
	stop("outbox", n.publisher != nil, n.publisher.Close)
	stop("overlay", overlay != nil, func() { errs = append(errs, overlay.Close()) })
	stop("searches", n.reader != nil, n.reader.Close)
	stop("relays", n.relay != nil, n.relay.Close)
	stop("store", true, func() { errs = append(errs, n.cfg.Store.Close()) })
	return errors.Join(errs...)
}
