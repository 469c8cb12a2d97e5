package replica

import (
	"errors"
	"slices"

	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/disk/store"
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

// resignIfBehind gives up the place of a peer whose disk keeps it from serving, if another can take
// it. The peer goes on trying to copy its window, and joins again once that works.
func (r *Replica) resignIfBehind() {
	replaceable := len(r.Overlay.View().Members) > ring.Replicas
	if replaceable && r.table.Load().behind(r.Clock.Elapsed()) && r.Overlay.IsMember() {
		r.Log.Warn("the disk takes no more writes, so this peer stops storing until it does")
		r.Overlay.Resign()
	}
}

// watchDisk resigns for a stalled disk. Leasing cannot, since it waits for that disk.
func (r *Replica) watchDisk() {
	for wasStalled := false; async.Sleep(r.ctx, beat); { // it takes a second look to tell a stall from a pause
		stalled := r.Store.Stalled()
		if stalled && wasStalled {
			r.resignIfBehind()
		}
		wasStalled = stalled
	}
}

// lacksRoom reports whether the last entries did not fit, and still would not. A quiet range may get no more for hours.
func (r *Replica) lacksRoom() bool { return r.diskFull.Load() && r.Store.Full() }

// mustServeFull reports whether the disk is full, and no delete could be saved without this peer. To keep its lease
// it stores whatever its fellows hold. That stays little, since it admits nothing new.
func (r *Replica) mustServeFull() bool {
	return r.diskFull.Load() && len(r.Overlay.View().Members) <= ring.Quorum && r.lacksRoom()
}

// isUpkeep reports whether entries may use some of the room that is kept for deletes.
func (r *Replica) isUpkeep(entries []shard.Entry) bool {
	adds := func(e shard.Entry) bool {
		return e.Record == nil || e.Record.Kind != posting.Tombstone && !e.Record.IsRemoval()
	}
	return !slices.ContainsFunc(entries, adds) || r.mustServeFull()
}
