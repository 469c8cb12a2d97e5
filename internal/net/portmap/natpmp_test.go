package portmap

import (
	"bytes"
	"context"
	"net"
	"testing"
	"time"
)

const (
	// Port 7707 for an hour, and port 8000 for a minute.
	natPMPRequest = "\x00\x01\x00\x00\x1e\x1b\x1e\x1b\x00\x00\x0e\x10"
	natPMPGrant   = "\x00\x81\x00\x00\x00\x00\x00\x09\x1e\x1b\x1f\x40\x00\x00\x00\x3c"
)

// routerThatAnswers sends its reply once, some time after the first request, or when the test ends.
func routerThatAnswers(t *testing.T, reply string, after time.Duration) natPMPRouter {
	conn, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	go func() {
		request := make([]byte, 100)
		n, from, err := conn.ReadFromUDP(request)
		if err != nil || !bytes.Equal(request[:n], []byte(natPMPRequest)) {
			return
		}
		select {
		case <-time.After(after):
			_, _ = conn.WriteToUDP([]byte(reply), from)
		case <-t.Context().Done():
		}
	}()
	return natPMPAt(conn.LocalAddr().(*net.UDPAddr).AddrPort())
}

func TestARouterThatTakesOverASecondGivesAMapping(t *testing.T) {
	t.Parallel()
	got, err := routerThatAnswers(t, natPMPGrant, 1200*time.Millisecond).add(t.Context(), 7707, 7707)
	if err != nil || got != (grant{8000, time.Minute}) {
		t.Errorf("got %+v, %v", got, err)
	}
}

func TestAStopCutsARequestToARouterShort(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	if _, err := routerThatAnswers(t, natPMPGrant, 3*time.Second).add(ctx, 7707, 7707); err == nil {
		t.Error("the request has gone on")
	}
}

func TestOnlyAGrantIsTakenForOne(t *testing.T) {
	for _, reply := range []string{
		"", natPMPGrant[:8], natPMPGrant + "\x00", "\x02" + natPMPGrant[1:], "\x00\x81\x00\x02" + natPMPGrant[4:],
		natPMPGrant[:12] + "\x00\x00\x00\x00",
	} {
		if got, err := routerThatAnswers(t, reply, 0).add(t.Context(), 7707, 7707); err == nil {
			t.Errorf("%q grants %+v", reply, got)
		}
	}
}
