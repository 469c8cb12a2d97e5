package gateway

import (
	"net/http"
	"net/netip"
	"testing"
)

func TestCallersBehindANamedProxyHaveTheirOwnLimits(t *testing.T) {
	proxies, err := ParseProxies([]string{"10.9.0.2", "172.17.0.0/16"})
	if _, refusal := ParseProxies([]string{"nginx"}); err != nil || refusal == nil {
		t.Fatal(err, refusal)
	}
	for from, named := range map[string]bool{"10.9.0.2:1": true, "[::ffff:172.17.3.4]:1": true, "10.9.0.3:1": false} {
		const live = "/v1/search/live?q=storm"
		callers := newCallers(proxies)
		admitted(callers, http.MethodGet, live, from, "192.0.2.1")
		if got := admitted(callers, http.MethodGet, live, from, "192.0.2.2"); (got > 0) != named {
			t.Errorf("a second caller behind %s gets %d live searches", from, got)
		}
		connections, last := newConnections(proxies), &connFrom{}
		for range maxConnectionsEach + 1 {
			last = &connFrom{addr: from}
			connections.note(last, http.StateNew)
		}
		if last.closed == named {
			t.Errorf("%s has its last connection closed: %v", from, last.closed)
		}
	}
}

func TestACallerBehindTwoProxiesIsTheFirstAddressThatIsNoProxys(t *testing.T) {
	proxies := Proxies{netip.MustParsePrefix("10.9.0.0/24")}
	for forwarded, want := range map[string]string{
		"192.0.2.1, 10.9.0.2": "192.0.2.1", "192.0.2.1, 127.0.0.1": "192.0.2.1", "unknown, 10.9.0.2": "10.9.0.2",
		"192.0.2.9, 192.0.2.1, 10.9.0.2": "192.0.2.1", "192.0.2.9, 10.9.0.2, 192.0.2.1": "192.0.2.1",
	} {
		request := &http.Request{RemoteAddr: "127.0.0.1:1", Header: http.Header{forwardedFor: {forwarded}}}
		if got := proxies.callerOf(request); got != callerAt(netip.MustParseAddr(want)) {
			t.Errorf("%q is taken for %v", forwarded, netip.Prefix(got))
		}
	}
}

func TestAProxyMayNameItsCallerWithAPort(t *testing.T) {
	for forwarded, want := range map[string]string{
		"192.0.2.1:4711": "192.0.2.1", "10.0.0.1, [2001:db8::1]:4711": "2001:db8::1", "unknown": "127.0.0.1",
	} {
		request := &http.Request{RemoteAddr: "127.0.0.1:1", Header: http.Header{forwardedFor: {forwarded}}}
		if got := Proxies(nil).callerOf(request); got != callerAt(netip.MustParseAddr(want)) {
			t.Errorf("%q is taken for %v", forwarded, got)
		}
	}
}
