package main

import (
	"fmt"
	"io"
	"os"
	"runtime/debug"
	"sync"
	"time"

	"github.com/murmur-search/murmur/internal/lab/run"
	"github.com/murmur-search/murmur/internal/lab/slowclock"
)

const (
	// In a log, progress gets a line this often; a terminal is redrawn all the time.
	logEvery = 15
	// Virtual time that stands still for this many real seconds never moves again.
	stuckAfter = 180
)

// showProgress reports on a run until stop is called.
func showProgress(w io.Writer, progress *run.Progress, virtual bool) (stop func()) {
	terminal := isTerminal(w)
	done := make(chan struct{})
	var showing sync.WaitGroup
	showing.Go(func() {
		// A slowed clock slows the ticker too.
		ticker := time.NewTicker(time.Second / 4)
		defer ticker.Stop()
		var beats int64
		for start, movedAt, loggedAt := slowclock.Real(), 0, 0; ; {
			select {
			case <-done:
				return
			case <-ticker.C:
			}
			seconds := int(slowclock.Real().Sub(start) / time.Second)
			if line := fmt.Sprintf("%d:%02d %s", seconds/60, seconds%60, progress); terminal {
				fmt.Fprint(w, "\r\x1b[K", line)
			} else if seconds >= loggedAt+logEvery {
				loggedAt = seconds
				fmt.Fprintln(w, line)
			}
			if now := progress.Beats(); now != beats {
				beats, movedAt = now, seconds
			} else if virtual && seconds-movedAt > stuckAfter {
				debug.SetTraceback("all")
				panic("virtual time is stuck: a goroutine spins, or waits for a mutex whose holder sleeps")
			}
		}
	})
	return func() {
		close(done)
		showing.Wait()
		if terminal {
			fmt.Fprint(w, "\r\x1b[K")
		}
	}
}

func isTerminal(w io.Writer) bool {
	file, ok := w.(*os.File)
	if !ok {
		return false
	}
	info, err := file.Stat()
	return err == nil && info.Mode()&os.ModeCharDevice != 0
}
