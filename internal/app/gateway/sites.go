package gateway

import (
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strings"

	"github.com/murmur-search/murmur/internal/api"
)

// Sites are the web pages that a gateway answers, and the names under which it does.
// The zero value answers no page, and only programs on the gateway's own machine.
type Sites struct {
	// Proxies stand in front of the gateway.
	Proxies Proxies
	// Token, if set, begins every path.
	Token string
	// Any lets every page in, under any name.
	Any            bool
	origins, hosts []string
}

var defaultPorts = map[string]string{"http": ":80", "https": ":443"}

// ParseSites takes origins such as https://app.example, and hosts with or without a port.
func ParseSites(origins, hosts []string) (sites Sites, err error) {
	for _, origin := range origins {
		page, err := url.Parse(strings.ToLower(origin))
		if err != nil || page.Scheme == "" || page.Host == "" || strings.Contains(page.Host, "*") || len(page.Path) > 1 {
			return sites, api.Errorf(api.ErrInvalid, "a gateway's origin is like https://app.example, not %q", origin)
		}
		sites.origins = append(sites.origins, page.Scheme+"://"+strings.TrimSuffix(page.Host, defaultPorts[page.Scheme]))
	}
	for _, host := range hosts {
		if strings.ContainsAny(host, "/*") {
			return sites, api.Errorf(api.ErrInvalid, "a gateway's host is like gateway.example, not %q", host)
		}
		name := hostName(host)
		if addr, _ := netip.ParseAddr(name); name != "" && !addr.IsUnspecified() {
			sites.hosts = append(sites.hosts, name)
		}
	}
	return sites, nil
}

// hostName drops the port, which a proxy or a tunnel may have changed.
func hostName(host string) string {
	if addr, err := netip.ParseAddr(host); err == nil {
		return addr.String()
	}
	return strings.ToLower((&url.URL{Host: host}).Hostname())
}

func (s Sites) check(r *http.Request) error {
	switch {
	case s.Any:
	case !s.answersHost(r):
		return api.Errorf(api.ErrForbidden, "foreign Host header: the gateway's operator can name it with --gateway-host")
	case !s.answersPage(r):
		return api.Errorf(api.ErrForbidden, "foreign origin: the gateway's operator can name it with --gateway-origin")
	}
	return nil
}

// answersHost defeats DNS rebinding, by which a page's requests would look like the gateway's own.
func (s Sites) answersHost(r *http.Request) bool {
	name := hostName(r.Host)
	addr, _ := netip.ParseAddr(name) // a name is no loopback address
	return slices.Contains(s.hosts, name) ||
		hostOf(r.RemoteAddr).IsLoopback() && (name == "localhost" || addr.IsLoopback())
}

// answersPage also refuses what another site embeds. That comes with no origin, but the page can time the reply.
func (s Sites) answersPage(r *http.Request) bool {
	if origin := r.Header.Get("Origin"); origin != "" {
		return slices.Contains(s.origins, strings.ToLower(origin))
	}
	site := r.Header.Get("Sec-Fetch-Site")
	return site != "cross-site" && site != "same-site"
}
