package publish

import (
	"sync"

	"github.com/murmur-search/murmur/internal/wire"
)

// ticket is a pass that may still be on its way, so that deliveries can look up their shards without it.
type ticket struct {
	// granted is closed once pass is set.
	granted chan struct{}
	pass    wire.Pass
	// holders are the IDs of the peers that have been sent the record with this pass, and have stored it.
	holders sync.Map
}

func newTicket() *ticket { return &ticket{granted: make(chan struct{})} }

func (t *ticket) grant(pass wire.Pass) *ticket {
	t.pass = pass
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
