package node

import (
	"errors"
	"os"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/disk/metakey"
	"github.com/murmur-search/murmur/internal/disk/store"
)

// lastSent is what a peer uploaded just before it stopped. The upload ceiling spans a restart.
type lastSent struct {
	_ struct{} `cbor:",toarray"`
	// Until is by the device's own clock, in microseconds.
	Until int64
	Slots []uint32
}

// encodeLastSent returns nil if no budget is in force.
func (n *Node) encodeLastSent() []byte {
	sent := lastSent{Slots: n.client.Endpoint.SentLately(), Until: n.clock.Wall().UnixMicro()}
	if encoded, err := cbor.Marshal(sent); err == nil && sent.Slots != nil {
		return encoded
	}
	return nil
}

// noteLastSent is best effort, like all of a stop.
func (n *Node) noteLastSent() {
	if encoded := n.encodeLastSent(); encoded != nil {
		_ = n.cfg.Store.Update(func(w store.Writer) error { return w.Put(store.Meta, []byte(metakey.LastSent), encoded) })
	}
}

// keepSentFile notes the count as it grows, for the case of a crash. No datagram waits for that.
func (n *Node) keepSentFile() {
	for n.cfg.SentFile != "" && async.Await(n.ctx, n.client.Endpoint.SentMore()) {
		_ = overwrite(n.cfg.SentFile, n.encodeLastSent()) // a failure matters only if a crash follows
	}
}

// overwrite does not sync: the system's cache outlasts a process, and a reboot takes longer than the ceiling's span.
// Nor does it truncate, so that no moment has an empty file.
func overwrite(path string, content []byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	return errors.Join(err, file.Close())
}

// resumeLastSent takes over the later of the counts that a stop and a crash have left.
func (n *Node) resumeLastSent() error {
	inFile, _ := os.ReadFile(n.cfg.SentFile) // there may be none
	return n.cfg.Store.View(func(tx store.Reader) error {
		now := n.clock.Wall()
		last := latestCount(now, inFile, tx.Get(store.Meta, []byte(metakey.LastSent)))
		n.client.Endpoint.CountAsSent(last.Slots, now.Sub(time.UnixMicro(last.Until)))
		return nil
	})
}

// latestCount returns the count that is dated nearest to now, since one may be from a clock that has been set since.
func latestCount(now time.Time, counts ...[]byte) (last lastSent) {
	distance := func(sent lastSent) time.Duration { return now.Sub(time.UnixMicro(sent.Until)).Abs() }
	for _, encoded := range counts {
		var sent lastSent
		if _, err := cbor.UnmarshalFirst(encoded, &sent); err == nil && distance(sent) <= distance(last) {
			last = sent
		}
	}
	return last
}
