package transport

import (
	"bytes"
	"testing"
	"time"

	"golang.org/x/crypto/nacl/box"
)

func TestATicketCannotBeProlongedOrItsHelloRedirected(t *testing.T) {
	now := time.Unix(1e9, 0)
	secret, other := Secret(bytes.Repeat([]byte{1}, 32)), Secret(bytes.Repeat([]byte{2}, 32))
	a := newApplicant(secret.Ticket(now.Add(time.Hour)))
	answered := func(hello []byte, at time.Time) bool {
		p, _ := parsePacket(hello)
		return !secret.shuns(p, func() time.Time { return at })
	}
	if !answered(a.hello(7), now) || answered(a.hello(7), now.Add(time.Hour)) {
		t.Error("the ticket does not last until its expiry and no longer")
	}
	for i := range macBytes + expiryBytes + boxKeyBytes {
		altered := a.hello(7)
		if altered[prefixBytes+i]++; answered(altered, now) {
			t.Errorf("byte %d can be altered", i)
		}
	}
	if a.open(must(box.SealAnonymous(nil, other, a.public, nil))) != nil {
		t.Error("a stranger can give the applicant another secret")
	}
}
