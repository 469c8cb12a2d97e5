package run

import (
	"fmt"
	"runtime/pprof"
	"time"
)

// stopWithin is many times what the peers of a full machine need.
const stopWithin = 2 * time.Minute

var errHung = fmt.Errorf("%w: some had not stopped after %v", ErrPeerFailed, stopWithin)

// stopPeers gives up on peers that hang, so that the record is still written and the other machines go on.
func (r *runner) stopPeers(closeFleet func() error) error {
	stopped := make(chan error, 1)
	go func() {
		err := closeFleet()
		r.requests.Wait()
		stopped <- err
	}()
	select {
	case err := <-stopped:
		return err
	case <-time.After(stopWithin):
	}
	if r.Stacks != nil {
		_ = pprof.Lookup("goroutine").WriteTo(r.Stacks, 1) // the error below matters more
	}
	return errHung
}
