//go:build !linux

package gateway

import "syscall"

// limitUnacked leaves it to the system when to give up on a connection.
func limitUnacked(string, string, syscall.RawConn) error { return nil }
