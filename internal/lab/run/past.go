package run

import (
	"github.com/murmur-search/murmur/internal/lab/preload"
)

// signPast lays out and signs the past posts and profiles that this machine's peers hold.
func (r *runner) signPast(net *preload.Network) (*preload.Index, error) {
	r.Progress.enter("laying out the past year", 0)
	isOwn := func(peer int) bool { return r.fleet.MachineOf(peer) == r.Machine }
	index, err := preload.NewIndex(r.load.Past, r.Settings.SmallShards, net.HeldBy(isOwn))
	if err != nil {
		return nil, err
	}
	r.Progress.enter("signing the past year", int64(index.Records()))
	return index, index.Sign(r.step)
}

// step counts one piece of the set-up, and fails if the run has been interrupted.
func (r *runner) step() error {
	if r.Progress.advance(1); r.outside.Err() != nil {
		return ErrInterrupted
	}
	return nil
}
