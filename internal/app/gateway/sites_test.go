package gateway

import (
	"net/http"
	"testing"
)

func TestAnotherMachineIsAnsweredOnlyUnderANamedHost(t *testing.T) {
	sites, err := ParseSites(nil, []string{"0.0.0.0:7709", ":7709", "192.0.2.1", "2001:db8::1"})
	if err != nil {
		t.Fatal(err)
	}
	for host, answered := range map[string]bool{
		"192.0.2.1:7709": true, "[2001:db8::1]:7709": true,
		"localhost:7709": false, "127.0.0.1:7709": false, "0.0.0.0:7709": false, "192.0.2.2:7709": false, "": false,
	} {
		if err := sites.check(&http.Request{Host: host, RemoteAddr: "192.0.2.9:4000"}); (err == nil) != answered {
			t.Errorf("%q: %v", host, err)
		}
	}
}
