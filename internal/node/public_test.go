package node

import (
	"net/netip"
	"strings"
	"testing"
)

func TestWhichMachinesFoundAPublicNetwork(t *testing.T) {
	for machine, want := range map[string]string{
		"127.0.0.1 ::1":                     "invalid IP",
		"192.168.1.2 2a00:1::2 fe80::2":     "invalid IP",
		"2a00:1::2 fe80::2 169.254.0.2":     "2a00:1::2",
		"172.17.0.1 | 2a00:1::2":            "2a00:1::2",
		"2a00:1::2 | 10.0.0.2 | 198.20.0.2": "198.20.0.2",
	} {
		var interfaces [][]netip.Addr
		for each := range strings.SplitSeq(machine, "|") {
			var addrs []netip.Addr
			for addr := range strings.FieldsSeq(each) {
				addrs = append(addrs, netip.MustParseAddr(addr))
			}
			interfaces = append(interfaces, addrs)
		}
		if got := publicIP(interfaces).String(); got != want {
			t.Errorf("%s: %s, want %s", machine, got, want)
		}
	}
}
