package publish

import "sync"

// anchor holds a post back from its terms until it is saved on its author's shard. A purge on another device, or on
// a copy of this one's folder, then finds whatever shows, even if this device is lost.
type anchor struct {
	dropped chan struct{}
	drop    func()
}

func newAnchor() anchor {
	dropped := make(chan struct{})
	return anchor{dropped, sync.OnceFunc(func() { close(dropped) })}
}
