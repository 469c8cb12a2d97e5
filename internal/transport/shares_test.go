package transport

import (
	"hash/maphash"
	"testing"
	"time"
)

func TestFewSocketsAnswerForAnothersFlood(t *testing.T) {
	const now, sockets = time.Second, 50_000
	from := func(host int) *exchange { return &exchange{peer: &session{}, addr: testAddr(host)} }
	g := governor{bitsPerSecond: DefaultUploadBitsPerSecond, seed: maphash.MakeSeed()}
	g.spend(now, 1<<20)
	g.chargeSender(now, from(0), 1<<20)
	if !g.overShare(now, from(0)) {
		t.Error("a new key escapes its socket's share")
	}
	blamed := 0
	for i := range sockets {
		if g.overShare(now, from(1+i)) {
			blamed++
		}
	}
	if blamed > sockets/1000 {
		t.Errorf("%d of %d sockets are held to the flooder's share", blamed, sockets)
	}
}
