package gateway

import (
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/murmur-search/murmur/internal/lab/world"
)

func TestTheKernelSoonGivesUpOnACallerThatHasVanished(t *testing.T) {
	listener := world.Must(Listen("127.0.0.1:0"))
	defer listener.Close()
	defer world.Must(net.Dial("tcp", listener.Addr().String())).Close()
	accepted := world.Must(listener.Accept()).(*net.TCPConn)
	defer accepted.Close()
	socket := world.Must(accepted.File())
	defer socket.Close()
	millis := world.Must(unix.GetsockoptInt(int(socket.Fd()), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT))
	if patience := time.Duration(millis) * time.Millisecond; patience == 0 || patience > time.Minute {
		t.Errorf("its timeout is %v", patience)
	}
}
