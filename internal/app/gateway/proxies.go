package gateway

import (
	"log/slog"
	"net/http"
	"net/netip"
	"slices"
	"strings"
	"time"

	"golang.org/x/time/rate"

	"github.com/murmur-search/murmur/internal/api"
)

const forwardedFor = "X-Forwarded-For"

// Proxies are the addresses, besides loopback, that may say whose request they pass on.
type Proxies []netip.Prefix

// ParseProxies reads addresses, and ranges such as 172.17.0.0/16.
func ParseProxies(values []string) (proxies Proxies, err error) {
	for _, value := range values {
		prefix, _ := netip.ParsePrefix(value) // checked below
		if addr, err := netip.ParseAddr(value); err == nil {
			prefix = netip.PrefixFrom(addr.Unmap(), addr.Unmap().BitLen())
		}
		if !prefix.IsValid() {
			return nil, api.Errorf(api.ErrInvalid,
				"a gateway's proxy is an IP address, or a range such as 172.17.0.0/16, and not %q", value)
		}
		proxies = append(proxies, prefix)
	}
	return proxies, nil
}

func (p Proxies) has(addr netip.Addr) bool {
	addr = addr.Unmap().WithZone("")
	return addr.IsLoopback() || slices.ContainsFunc(p, func(prefix netip.Prefix) bool { return prefix.Contains(addr) })
}

// callerOf believes each proxy only in the address that it has added itself, which may be another proxy's.
func (p Proxies) callerOf(r *http.Request) caller {
	addr, forwarded := hostOf(r.RemoteAddr), strings.Join(r.Header.Values(forwardedFor), ",")
	for _, hop := range slices.Backward(strings.Split(forwarded, ",")) {
		hop = strings.TrimSpace(hop)
		behind, err := netip.ParseAddr(hop)
		if err != nil {
			behind = hostOf(hop) // some proxies add the port
		}
		if !behind.IsValid() || !p.has(addr) {
			break
		}
		addr = behind
	}
	return callerAt(addr)
}

// warnOfOthers tells the operator of a proxy that is not named, whose callers all count as one.
func (p Proxies) warnOfOthers(log *slog.Logger, next http.Handler) http.Handler {
	hourly := &rate.Sometimes{Interval: time.Hour}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if addr := hostOf(r.RemoteAddr); r.Header.Get(forwardedFor) != "" && !p.has(addr) {
			hourly.Do(func() {
				log.Warn("a proxy's callers share one caller's limits; if it is yours, name it in --gateway-proxy", "proxy", addr)
			})
		}
		next.ServeHTTP(w, r)
	})
}
