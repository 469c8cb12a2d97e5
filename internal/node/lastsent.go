package node

import (
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/murmur-search/murmur/internal/store"
)

const lastSentKey = "node/sent"

// lastSent is what a peer uploaded just before it stopped. The upload ceiling spans a restart.
type lastSent struct {
	_ struct{} `cbor:",toarray"`
	// Until is by the device's own clock, in microseconds.
	Until int64
	Slots []uint32
}

// noteLastSent is best effort, like all of a stop.
func (n *Node) noteLastSent() {
	sent := lastSent{Until: n.clock.Wall().UnixMicro(), Slots: n.client.Endpoint.SentLately()}
	if encoded, err := cbor.Marshal(sent); err == nil && sent.Slots != nil {
		_ = n.cfg.Store.Update(func(w store.Writer) error { return w.Put(store.Meta, []byte(lastSentKey), encoded) })
	}
}

func (n *Node) resumeLastSent() error {
	return n.cfg.Store.View(func(tx store.Reader) error {
		var sent lastSent
		if cbor.Unmarshal(tx.Get(store.Meta, []byte(lastSentKey)), &sent) == nil {
			n.client.Endpoint.CountAsSent(sent.Slots, n.clock.Wall().Sub(time.UnixMicro(sent.Until)))
		}
		return nil
	})
}
