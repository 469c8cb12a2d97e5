package publish

import (
	"sync"

	"github.com/murmur-search/murmur/internal/overlay"
	"github.com/murmur-search/murmur/internal/ring"
	"github.com/murmur-search/murmur/internal/transport"
	"github.com/murmur-search/murmur/internal/wire"
)

// ticket is an admission that may still be on its way, so that deliveries can begin without it.
type ticket struct {
	// named is closed once signers says who is asked to admit the record, if anyone is.
	named   chan struct{}
	naming  sync.Once
	signers overlay.Vouch
	// granted is closed once admission is set.
	granted   chan struct{}
	admission *wire.Admission
}

func newTicket() *ticket { return &ticket{named: make(chan struct{}), granted: make(chan struct{})} }

// expect names the likely signers. Only its first call counts.
func (t *ticket) expect(home ring.Position, replicas []transport.Peer) {
	t.naming.Do(func() {
		ids := make([]transport.ID, len(replicas))
		for i, replica := range replicas {
			ids[i] = replica.ID
		}
		t.signers = overlay.VouchFor(home, ids)
		close(t.named)
	})
}

func (t *ticket) grant(admission *wire.Admission) *ticket {
	t.expect(0, nil)
	t.admission = admission
	close(t.granted)
	return t
}

func (t *ticket) isGranted() bool {
	select {
	case <-t.granted:
		return true
	default:
		return false
	}
}
