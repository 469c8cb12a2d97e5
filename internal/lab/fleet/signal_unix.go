//go:build unix

package fleet

import (
	"os"
	"syscall"
)

func setStopped(p *os.Process, stopped bool) {
	signal := syscall.SIGCONT
	if stopped {
		signal = syscall.SIGSTOP
	}
	_ = p.Signal(signal) // it may have just ended
}
