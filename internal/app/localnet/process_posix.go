//go:build unix && !linux

package localnet

import "syscall"

// dieWithParent has nothing to add to the lifeline on these systems.
func dieWithParent(*syscall.SysProcAttr) {}
