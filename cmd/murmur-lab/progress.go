package main

import (
	"fmt"
	"io"
	"os"
	"runtime/debug"
	"sync"
	"time"

	"github.com/murmur-search/murmur/internal/lab/run"
)

const (
	// In a log, progress gets a line this often; a terminal is redrawn every second.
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
		ticker := time.NewTicker(time.Second)
		defer ticker.Stop()
		var beats int64
		for seconds, movedAt := 1, 0; ; seconds++ {
			select {
			case <-done:
				return
			case <-ticker.C:
			}
			if line := fmt.Sprintf("%d:%02d %s", seconds/60, seconds%60, progress); terminal {
				fmt.Fprint(w, "\r\x1b[K", line)
			} else if seconds%logEvery == 0 {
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
