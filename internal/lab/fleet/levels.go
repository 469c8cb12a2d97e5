package fleet

import (
	"errors"
	"math"
	"sync/atomic"
	"time"

	"github.com/murmur-search/murmur/internal/lab/history"
	"github.com/murmur-search/murmur/internal/net/opcode"
	"github.com/murmur-search/murmur/internal/net/transport"
)

// levels counts the calls for searches that reach the members around a hot tag's home.
type levels struct {
	of    map[int]int // by the plan's peer
	calls [len(history.LevelEnds)][math.MaxUint8 + 1]struct{ made, answered, busy, waited atomic.Int64 }
}

// WatchLevels takes the level of each peer that has one. No peer may be running yet.
func (f *Fleet) WatchLevels(of map[int]int) { f.levels.of = of }

// LevelOf reports false for a peer that has none.
func (f *Fleet) LevelOf(peer int) (int, bool) {
	level, ok := f.levels.of[peer]
	return level, ok
}

// watch adds to what is done at a call's end.
func (l *levels) watch(to int, code uint8, ended func(int, error)) func(int, error) {
	level, ok := l.of[to]
	if !ok {
		return ended
	}
	calls, start := &l.calls[level][code], time.Now()
	return func(sends int, err error) {
		if calls.made.Add(1); err == nil {
			calls.answered.Add(1)
			calls.waited.Add(int64(time.Since(start)))
		} else if errors.Is(err, transport.ErrBusy) {
			calls.busy.Add(1)
		}
		ended(sends, err)
	}
}

// TakeCalls returns the calls to a level that have ended since it was last asked for.
func (f *Fleet) TakeCalls(level int) (all []history.Calls) {
	for code := range f.levels.calls[level] {
		if c := &f.levels.calls[level][code]; c.made.Load() > 0 {
			all = append(all, history.Calls{
				Method: opcode.Name(uint8(code)), Waited: time.Duration(c.waited.Swap(0)),
				Answered: c.answered.Swap(0), Busy: c.busy.Swap(0), Made: c.made.Swap(0),
			})
		}
	}
	return all
}
