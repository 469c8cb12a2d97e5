package gateway

import (
	"cmp"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// unackedTimeout ends a connection whose other end has vanished. Linux would try for a quarter of an hour.
const unackedTimeout = 30 * time.Second

// limitUnacked sets that on a listening socket, whose connections inherit it.
func limitUnacked(_, _ string, socket syscall.RawConn) error {
	var refusal error
	err := socket.Control(func(fd uintptr) {
		refusal = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(unackedTimeout.Milliseconds()))
	})
	return cmp.Or(err, refusal)
}
