package portmap

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"time"
)

// These are from RFC 6886, which allows nine tries. UPnP is asked only afterwards, so four must do, in 3.75 s.
const (
	natPMPPort                   = 5351
	natPMPFirstWait, natPMPTries = 250 * time.Millisecond, 4
	mapUDP, replyFlag            = 1, 128
	natPMPReplyBytes             = 16
)

// natPMPRouter makes a request of RFC 6886.
type natPMPRouter func(ctx context.Context, inner, outer uint16, seconds uint32) (grant, error)

func findNATPMP(_ context.Context, on link) (router, error) {
	return natPMPAt(netip.AddrPortFrom(on.gateway, natPMPPort)), nil
}

func (ask natPMPRouter) add(ctx context.Context, inner, outer uint16) (grant, error) {
	granted, err := ask(ctx, inner, outer, uint32(lease.Seconds()))
	if err == nil && (granted.outer == 0 || granted.lasts == 0) {
		return grant{}, errors.New("the router has granted nothing")
	}
	return granted, err
}

func (ask natPMPRouter) remove(ctx context.Context, inner, _ uint16) error {
	_, err := ask(ctx, inner, 0, 0)
	return err
}

func natPMPAt(gateway netip.AddrPort) natPMPRouter {
	return func(ctx context.Context, inner, outer uint16, seconds uint32) (grant, error) {
		conn, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(gateway)) // which then hears nobody else
		if err != nil {
			return grant{}, err
		}
		defer conn.Close()
		defer context.AfterFunc(ctx, func() { conn.Close() })()
		request := binary.BigEndian.AppendUint16([]byte{0, mapUDP, 0, 0}, inner)
		request = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint16(request, outer), seconds)
		reply, err := askAndRepeat(conn, request)
		if err != nil {
			return grant{}, err
		}
		return parseGrant(reply)
	}
}

func askAndRepeat(conn *net.UDPConn, request []byte) (reply []byte, err error) {
	reply = make([]byte, natPMPReplyBytes+1)
	for try := range natPMPTries {
		if err = conn.SetDeadline(time.Now().Add(natPMPFirstWait << try)); err != nil {
			return nil, err
		}
		if _, err = conn.Write(request); err != nil {
			return nil, err
		}
		var n int
		if n, err = conn.Read(reply); !errors.Is(err, os.ErrDeadlineExceeded) {
			return reply[:n], err
		}
	}
	return nil, err
}

func parseGrant(reply []byte) (grant, error) {
	if len(reply) != natPMPReplyBytes || reply[0] != 0 || reply[1] != replyFlag|mapUDP {
		return grant{}, errors.New("the router's reply is not NAT-PMP")
	}
	if result := binary.BigEndian.Uint16(reply[2:]); result != 0 {
		return grant{}, fmt.Errorf("the router has refused with NAT-PMP's code %d", result)
	}
	seconds := binary.BigEndian.Uint32(reply[12:])
	return grant{binary.BigEndian.Uint16(reply[10:]), time.Duration(seconds) * time.Second}, nil
}
