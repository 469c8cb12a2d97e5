//go:build !linux

package quietio

import (
	"net"
	"os"
)

// UDP returns conn, which cuts short a datagram that does not fit.
func UDP(conn *net.UDPConn) PacketConn { return &truncating{PacketConn: conn} }

func stream(conn *net.TCPConn) net.Conn { return conn }

// ReadCached is f.ReadAt.
func ReadCached(f *os.File, b []byte, offset int64) (int, error) { return f.ReadAt(b, offset) }

// KeepAccessTime does nothing, since ReadCached holds up no other goroutine here.
func KeepAccessTime(*os.File) {}
