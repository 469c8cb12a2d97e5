package quietio

import (
	"net/netip"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// multihomed is a socket on every address of the host. It tells at which one a datagram arrived,
// and can send from a given one.
type multihomed struct {
	*udpConn
	arrival, departure *message
}

// message is the arguments of recvmsg or sendmsg, with one control message that names a local address.
type message struct {
	header  unix.Msghdr
	data    unix.Iovec
	control struct {
		unix.Cmsghdr
		info unix.Inet6Pktinfo // large enough for both families
	}
	controlBytes int // 0 for none
}

func (m *message) info4() *unix.Inet4Pktinfo {
	return (*unix.Inet4Pktinfo)(unsafe.Pointer(&m.control.info))
}

// carry makes t use a message, with the system call given.
func carry(t *transfer, trap uintptr, flags int) *message {
	m := new(message)
	m.header.Name, m.header.Iov, m.header.Control = (*byte)(unsafe.Pointer(&t.peer)), &m.data, (*byte)(unsafe.Pointer(&m.control))
	m.header.SetIovlen(1)
	t.attempt = func(fd uintptr) bool {
		m.data.Base, m.header.Namelen = unsafe.SliceData(t.buf), unix.SizeofSockaddrInet6
		m.data.SetLen(len(t.buf))
		m.header.SetControllen(m.controlBytes)
		t.n, _, t.errno = unix.RawSyscall(trap, fd, uintptr(unsafe.Pointer(&m.header)), uintptr(flags))
		m.data.Base = nil
		return t.errno != unix.EAGAIN
	}
	return m
}

func onEveryAddress(c *udpConn, raw syscall.RawConn) PacketConn {
	level, option := unix.IPPROTO_IP, unix.IP_PKTINFO
	if c.ipv6 {
		level, option = unix.IPPROTO_IPV6, unix.IPV6_RECVPKTINFO
	}
	var err error
	if raw.Control(func(fd uintptr) { err = unix.SetsockoptInt(int(fd), level, option, 1) }) != nil || err != nil {
		return c
	}
	arrival := carry(c.in, unix.SYS_RECVMSG, unix.MSG_DONTWAIT)
	arrival.controlBytes = int(unsafe.Sizeof(arrival.control))
	return &multihomed{c, arrival, carry(c.out, unix.SYS_SENDMSG, unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL)}
}

// ReadAt is ReadFromUDPAddrPort that also returns the address to which the datagram was sent.
func (c *multihomed) ReadAt(buf []byte) (n int, local netip.Addr, from netip.AddrPort, err error) {
	c.in.mu.Lock()
	defer c.in.mu.Unlock()
	n, from, err = c.read(buf)
	switch m := c.arrival; {
	case err != nil || m.header.Controllen == 0:
	case c.ipv6:
		local = netip.AddrFrom16(m.control.info.Addr)
	default:
		local = netip.AddrFrom4(m.info4().Addr)
	}
	return n, local, from, err
}

// WriteAt sends from an address that ReadAt returned. If local is unset, the system chooses.
func (c *multihomed) WriteAt(buf []byte, local netip.Addr, to netip.AddrPort) (int, error) {
	c.out.mu.Lock()
	defer c.out.mu.Unlock()
	m, size := c.departure, unix.SizeofInet6Pktinfo
	switch {
	case !local.IsValid():
		return c.write(buf, to)
	case c.ipv6:
		m.control.Level, m.control.Type, m.control.info = unix.IPPROTO_IPV6, unix.IPV6_PKTINFO, unix.Inet6Pktinfo{Addr: local.As16()}
	default:
		m.control.Level, m.control.Type, *m.info4() = unix.IPPROTO_IP, unix.IP_PKTINFO, unix.Inet4Pktinfo{Spec_dst: local.As4()}
		size = unix.SizeofInet4Pktinfo
	}
	m.control.SetLen(unix.CmsgLen(size))
	m.controlBytes = unix.CmsgSpace(size)
	defer func() { m.controlBytes = 0 }()
	return c.write(buf, to)
}
