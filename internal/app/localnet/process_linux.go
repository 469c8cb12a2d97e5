package localnet

import "syscall"

// dieWithParent covers containers, where an init in the same session adopts a paused peer, so
// that its process group is never orphaned.
func dieWithParent(attr *syscall.SysProcAttr) { attr.Pdeathsig = syscall.SIGKILL }
