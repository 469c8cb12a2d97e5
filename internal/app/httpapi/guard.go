package httpapi

import (
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"strings"

	"github.com/murmur-search/murmur/internal/api"
)

// contentPolicy lets the page load its own files and call its own API, and nothing else: no
// inline script or style, no frames, no forms that navigate. Trusted Types without a policy make
// innerHTML and its kin throw, so a post's text cannot become markup even by mistake.
const contentPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; " +
	"connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; " +
	"require-trusted-types-for 'script'; trusted-types 'none'"

func setSafetyHeaders(header http.Header) {
	header.Set("Content-Security-Policy", contentPolicy)
	header.Set("Cross-Origin-Opener-Policy", "same-origin")
	header.Set("Cross-Origin-Resource-Policy", "same-origin")
	header.Set("Referrer-Policy", "no-referrer")
	header.Set("X-Content-Type-Options", "nosniff")
}

// checkSite refuses requests that another web site made the member's browser send.
func (h *handler) checkSite(r *http.Request) error {
	if !h.isOwnHost(r) {
		return api.Errorf(api.ErrForbidden, "foreign Host header: address this API as localhost or by its IP address, "+
			"and open the page at the address that 'murmur page' prints, which is new at each start")
	}
	for _, origin := range r.Header.Values("Origin") {
		if !strings.EqualFold(origin, "http://"+r.Host) {
			return api.Errorf(api.ErrForbidden, "foreign Origin header: only this peer's own page may call its API")
		}
	}
	return nil
}

// isOwnHost defeats DNS rebinding. It ignores the port, which a tunnel may have changed.
func (h *handler) isOwnHost(r *http.Request) bool {
	host := hostOf(r.Host)
	if strings.EqualFold(host, "localhost") || strings.EqualFold(host, pageHost(h.Token)) ||
		(host != "" && strings.EqualFold(host, h.Host)) {
		return true
	}
	addr, err := netip.ParseAddr(host)
	if err != nil {
		return false
	}
	local, _ := r.Context().Value(http.LocalAddrContextKey).(*net.TCPAddr)
	return addr.IsLoopback() || addr == local.AddrPort().Addr().Unmap()
}

func hostOf(address string) string { return (&url.URL{Host: address}).Hostname() }
