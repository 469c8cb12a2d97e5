package overlay

import (
	"net/netip"
	"time"

	"github.com/murmur-search/murmur/internal/dht/standing"
	"github.com/murmur-search/murmur/internal/disk/metakey"
	"github.com/murmur-search/murmur/internal/disk/store"
)

// twinMemory is how long another process with this peer's key is reported after it was last noticed.
const twinMemory = time.Minute

// twin is another process that signs records with this peer's key: a copy of its folder, or the original.
type twin struct {
	addr      netip.AddrPort
	noticedAt time.Duration
}

// MarkCopied records that a store is a copy, whose original may be running beyond a cut.
func MarkCopied(w store.Writer) error {
	return w.Put(store.Meta, []byte(metakey.OverlayCopied), []byte{1})
}

// noticeTwin precedes takeOwn. An old disk may meet a later record from its own past, but none that outbids one of this run.
// So only the latter is reported, though either may be a twin's.
func (o *Overlay) noticeTwin(r Record) {
	if r.Peer.Addr == o.self.Addr || r.Incarnation < o.own.record.Incarnation || r == o.own.record {
		return
	}
	o.footing.state.MayBeDoubled(o.now(), twinMemory)
	if o.own.signedAt > 0 {
		o.twin = twin{r.Peer.Addr, o.clock.Elapsed()}
	}
}

// suspectTwin precedes a change of address. This peer may be a copy whose original runs on at the old one, or an original
// whose copy has taken that over. The other learns of it only from the new record, which takes a level to sign and some rounds to reach it.
func (o *Overlay) suspectTwin() {
	if o.wasMember() {
		o.footing.state.MayBeDoubled(o.now(), standing.Term)
		o.footing.state.Lapse()
		o.standingChanged()
	}
}

// Twin returns the address at which another process has lately used this peer's key, if one has.
func (o *Overlay) Twin() (addr netip.AddrPort, ok bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.twin.addr, o.twin.addr.IsValid() && o.clock.Elapsed()-o.twin.noticedAt < twinMemory
}
