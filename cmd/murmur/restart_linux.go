//go:build !android

package main

import (
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// timerSlack is how late the kernel may wake a thread. Go's own timers are no finer than this.
const timerSlack = time.Millisecond

// init starts `murmur node` over with two settings that a running Go program cannot change. The
// runtime's monitor thread naps for 20 µs at a time after each sync unless it inherits a timer
// slack, and the runtime makes room for a thread a core before it can be told to use one.
//
// Only init is sure to run on the main thread, which holds the parent-death signal. If a step
// fails, the peer just costs more.
func init() {
	if len(os.Args) < 2 || os.Args[1] != "node" || os.Getenv("GOMAXPROCS") != "" {
		return
	}
	program, err := os.Executable()
	if err != nil || os.Setenv("GOMAXPROCS", "1") != nil {
		return
	}
	if slack, err := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0); err == nil && slack < int(timerSlack) {
		_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(timerSlack), 0, 0, 0)
	}
	_ = syscall.Exec(program, os.Args, os.Environ())
}
