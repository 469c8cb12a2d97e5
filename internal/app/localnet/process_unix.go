//go:build unix

package localnet

import (
	"os"
	"os/exec"
	"syscall"
)

// detach gives a peer its own process group, so that Ctrl-C reaches only its owner. If the owner
// dies, POSIX sends SIGHUP and SIGCONT to the orphaned group of a paused peer, which could not
// otherwise see its lifeline end.
func detach(cmd *exec.Cmd) {
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	dieWithParent(cmd.SysProcAttr)
}

func freeze(process *os.Process, frozen bool) error {
	if frozen {
		return process.Signal(syscall.SIGSTOP)
	}
	return process.Signal(syscall.SIGCONT)
}
