//go:build !windows

package store

import "syscall"

// noRoom are the system's ways to say that a file cannot grow.
var noRoom = []error{syscall.ENOSPC, syscall.EDQUOT, syscall.EFBIG}
