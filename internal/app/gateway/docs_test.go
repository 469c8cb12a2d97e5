package gateway

import (
	"os"
	"strings"
	"testing"
)

// By default nginx sends the gateway's own address, which always passes the check of hosts.
func TestTheManualsNginxPassesOnTheCallersHost(t *testing.T) {
	page, err := os.ReadFile("../../../docs/build/gateway.md")
	if err != nil {
		t.Fatal(err)
	}
	proxies := strings.Count(string(page), "proxy_pass ")
	if passing := strings.Count(string(page), "proxy_set_header Host $host;"); passing != proxies {
		t.Errorf("%d of %d examples pass it on", passing, proxies)
	}
}
