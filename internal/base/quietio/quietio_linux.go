package quietio

import (
	"encoding/binary"
	"io"
	"net"
	"net/netip"
	"os"
	"strconv"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// transfer is one direction of a socket. It holds a call's arguments and results, so that a
// packet costs no allocation.
type transfer struct {
	mu      sync.Mutex // held for a whole call, as the socket's own lock would be
	op      string
	wait    func(func(fd uintptr) bool) error
	attempt func(fd uintptr) bool

	buf        []byte
	peer       unix.RawSockaddrInet6 // large enough for both families
	peerLength uint32
	n          uintptr
	errno      syscall.Errno
}

func receiver(raw syscall.RawConn) *transfer {
	t := &transfer{op: "read", wait: raw.Read}
	t.attempt = func(fd uintptr) bool {
		t.peerLength = unix.SizeofSockaddrInet6
		t.n, _, t.errno = unix.RawSyscall6(unix.SYS_RECVFROM, fd, uintptr(unsafe.Pointer(unsafe.SliceData(t.buf))), uintptr(len(t.buf)),
			unix.MSG_DONTWAIT, uintptr(unsafe.Pointer(&t.peer)), uintptr(unsafe.Pointer(&t.peerLength)))
		return t.errno != unix.EAGAIN
	}
	return t
}

func sender(raw syscall.RawConn) *transfer {
	t := &transfer{op: "write", wait: raw.Write}
	t.attempt = func(fd uintptr) bool {
		var peer unsafe.Pointer
		if t.peerLength > 0 {
			peer = unsafe.Pointer(&t.peer)
		}
		t.n, _, t.errno = unix.RawSyscall6(unix.SYS_SENDTO, fd, uintptr(unsafe.Pointer(unsafe.SliceData(t.buf))), uintptr(len(t.buf)),
			unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL, uintptr(peer), uintptr(t.peerLength))
		return t.errno != unix.EAGAIN
	}
	return t
}

// datagramSender fails while the socket's buffer is full. A slow link, or a neighbour that has lost power, can keep it so for many seconds.
func datagramSender(raw syscall.RawConn) *transfer {
	t := sender(raw)
	once := func(fd uintptr) bool {
		t.attempt(fd)
		return true
	}
	t.wait = func(func(uintptr) bool) error { return raw.Write(once) }
	return t
}

// run makes the call once the socket is ready. The caller holds t.mu.
func (t *transfer) run(conn net.Conn, buf []byte) (int, error) {
	t.buf = buf
	err := t.wait(t.attempt)
	t.buf = nil
	if err == nil && t.errno == 0 {
		return int(t.n), nil
	}
	if wrapped, ok := err.(*net.OpError); ok { //nolint:errorlint // replaces only the outer layer, whose Op net/http looks at
		err = wrapped.Err
	} else if err == nil {
		err = os.NewSyscallError(t.op, t.errno)
	}
	return 0, &net.OpError{Op: t.op, Net: conn.LocalAddr().Network(), Source: conn.LocalAddr(), Addr: conn.RemoteAddr(), Err: err}
}

type udpConn struct {
	*net.UDPConn
	in, out *transfer
	ipv6    bool
}

// UDP returns conn, which must not be connected, with quiet reads and writes.
func UDP(conn *net.UDPConn) PacketConn {
	raw, err := conn.SyscallConn()
	if err != nil {
		return conn
	}
	var local unix.Sockaddr
	if raw.Control(func(fd uintptr) { local, err = unix.Getsockname(int(fd)) }) != nil || err != nil {
		return conn
	}
	// As on other systems, a router may fragment what is too large for it. Its complaints often never arrive.
	_ = raw.Control(func(fd uintptr) {
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_IP, unix.IP_MTU_DISCOVER, unix.IP_PMTUDISC_DONT)
	})
	_, ipv6 := local.(*unix.SockaddrInet6)
	quiet := &udpConn{UDPConn: conn, in: receiver(raw), out: datagramSender(raw), ipv6: ipv6}
	if bound, ok := conn.LocalAddr().(*net.UDPAddr); ok && bound.IP.IsUnspecified() {
		return onEveryAddress(quiet, raw)
	}
	return quiet
}

func (t *transfer) peer4() *unix.RawSockaddrInet4 {
	return (*unix.RawSockaddrInet4)(unsafe.Pointer(&t.peer))
}

// swapPort converts a port to or from network byte order.
func swapPort(port uint16) uint16 {
	return binary.NativeEndian.Uint16([]byte{byte(port >> 8), byte(port)})
}

func (c *udpConn) ReadFromUDPAddrPort(buf []byte) (int, netip.AddrPort, error) {
	t := c.in
	t.mu.Lock()
	defer t.mu.Unlock()
	return c.read(buf)
}

// read needs the lock of c.in.
func (c *udpConn) read(buf []byte) (int, netip.AddrPort, error) {
	t := c.in
	n, err := t.run(c, buf)
	if err != nil {
		return 0, netip.AddrPort{}, err
	}
	addr := netip.AddrFrom4(t.peer4().Addr)
	if c.ipv6 {
		if addr = netip.AddrFrom16(t.peer.Addr); t.peer.Scope_id != 0 {
			addr = addr.WithZone(strconv.FormatUint(uint64(t.peer.Scope_id), 10))
		}
	}
	return n, netip.AddrPortFrom(addr, swapPort(t.peer.Port)), nil
}

func (c *udpConn) WriteToUDPAddrPort(buf []byte, to netip.AddrPort) (int, error) {
	c.out.mu.Lock()
	defer c.out.mu.Unlock()
	return c.write(buf, to)
}

// write needs the lock of c.out.
func (c *udpConn) write(buf []byte, to netip.AddrPort) (int, error) {
	addr := to.Addr()
	if !addr.IsValid() || addr.Zone() != "" || !c.ipv6 && !addr.Is4() {
		return c.UDPConn.WriteToUDPAddrPort(buf, to) // it looks up zones, and words the errors
	}
	t := c.out
	if c.ipv6 {
		t.peer = unix.RawSockaddrInet6{Family: unix.AF_INET6, Port: swapPort(to.Port()), Addr: addr.As16()}
		t.peerLength = unix.SizeofSockaddrInet6
	} else {
		*t.peer4() = unix.RawSockaddrInet4{Family: unix.AF_INET, Port: swapPort(to.Port()), Addr: addr.As4()}
		t.peerLength = unix.SizeofSockaddrInet4
	}
	return t.run(c, buf)
}

type tcpConn struct {
	*net.TCPConn
	in, out *transfer
}

func stream(conn *net.TCPConn) net.Conn {
	raw, err := conn.SyscallConn()
	if err != nil {
		return conn
	}
	return &tcpConn{TCPConn: conn, in: receiver(raw), out: sender(raw)}
}

func (c *tcpConn) Read(buf []byte) (int, error) {
	if len(buf) == 0 {
		return 0, nil
	}
	c.in.mu.Lock()
	defer c.in.mu.Unlock()
	n, err := c.in.run(c, buf)
	if n == 0 && err == nil {
		err = io.EOF
	}
	return n, err
}

func (c *tcpConn) Write(buf []byte) (written int, err error) {
	c.out.mu.Lock()
	defer c.out.mu.Unlock()
	for n := 0; written < len(buf) && err == nil; written += n {
		n, err = c.out.run(c, buf[written:])
	}
	return written, err
}

// ReadCached is f.ReadAt for bytes that are nearly always in the page cache. When they are not, it
// holds up its thread as a fault in a mapped file would.
func ReadCached(f *os.File, b []byte, offset int64) (int, error) {
	if raw, err := f.SyscallConn(); err == nil && strconv.IntSize == 64 { // elsewhere an offset takes two arguments
		var n uintptr
		err = raw.Control(func(fd uintptr) {
			n, _, _ = unix.RawSyscall6(unix.SYS_PREAD64, fd, uintptr(unsafe.Pointer(unsafe.SliceData(b))), uintptr(len(b)), uintptr(offset), 0, 0)
		})
		if err == nil && n == uintptr(len(b)) {
			return len(b), nil
		}
	}
	return f.ReadAt(b, offset)
}

// KeepAccessTime must come before ReadCached. A read after a write would otherwise note its time in
// the file system's journal, and wait for that on a busy disk.
func KeepAccessTime(f *os.File) {
	if flags, err := unix.FcntlInt(f.Fd(), unix.F_GETFL, 0); err == nil {
		_, _ = unix.FcntlInt(f.Fd(), unix.F_SETFL, flags|unix.O_NOATIME) // only the file's owner may
	}
}
