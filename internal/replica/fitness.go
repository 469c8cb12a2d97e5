package replica

import (
	"errors"

	"github.com/murmur-search/murmur/internal/store"
)

// checkStore comes last before any acknowledgement. One for a record that is held already takes no update, which would have failed.
func (r *Replica) checkStore() error {
	err := r.Store.Check()
	if err != nil {
		r.wake.Raise()
	}
	return err
}

// resignIfUnfit gives up the place of a peer whose store has failed or gone, and reports whether it has. Its neighbours
// would otherwise count it among the five, and ban it for not serving.
func (l *leasing) resignIfUnfit() bool {
	err := l.Store.Check()
	if err == nil || errors.Is(err, store.ErrClosed) {
		return false
	}
	if l.Overlay.IsMember() {
		l.Log.Error("this peer stops storing, because its store has failed", "error", err)
	}
	l.Overlay.Resign()
	return true
}

// lacksRoom reports whether the last entries did not fit, and still would not. A quiet range may get no more for hours.
func (r *Replica) lacksRoom() bool { return r.diskFull.Load() && r.Store.Full() }
