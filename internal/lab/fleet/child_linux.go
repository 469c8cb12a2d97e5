package fleet

import "syscall"

// childAttributes keeps Ctrl-C from reaching a peer, which the lab stops itself,
// and has the kernel kill the peer if the lab dies.
func childAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}
