package quietio

import (
	"errors"
	"net"
	"path/filepath"
	"syscall"
	"testing"
	"time"
)

// UDP on loopback never fills its buffer, and a local socket that nobody reads does.
func TestADatagramDoesNotWaitForAFullSocket(t *testing.T) {
	addr := &net.UnixAddr{Net: "unixgram", Name: filepath.Join(t.TempDir(), "s")}
	unread, err := net.ListenUnixgram(addr.Net, addr)
	if err != nil {
		t.Fatal(err)
	}
	defer unread.Close()
	conn, err := net.DialUnix(addr.Net, nil, addr)
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	raw, err := conn.SyscallConn()
	err = errors.Join(err, conn.SetWriteDeadline(time.Now().Add(20*time.Second)))
	for out := datagramSender(raw); err == nil; {
		_, err = out.run(conn, make([]byte, 1000))
	}
	if !errors.Is(err, syscall.EAGAIN) {
		t.Errorf("the sends ended with %v", err)
	}
}
