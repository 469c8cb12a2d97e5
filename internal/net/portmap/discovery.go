package portmap

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"time"

	"github.com/huin/goupnp"
	"github.com/huin/goupnp/soap"
)

const (
	ssdpPort = 1900
	// searchTime is twice as long as a router is told that it may take.
	searchTime = 2 * time.Second
	search     = "M-SEARCH * HTTP/1.1\r\nHOST: %s\r\nMAN: \"ssdp:discover\"\r\nMX: 1\r\nST: %s\r\n\r\n"
	// maxReplyBytes is far more than a router's description takes. Decoding can need thirty times as much memory.
	maxReplyBytes = 256 << 10
)

// connectionTypes are the UPnP services that stand for a router's links to the internet.
var connectionTypes = []string{
	"urn:schemas-upnp-org:service:WANIPConnection:2",
	"urn:schemas-upnp-org:service:WANIPConnection:1",
	"urn:schemas-upnp-org:service:WANPPPConnection:1",
}

func findUPnP(ctx context.Context, on link) (router, error) {
	return searchAt(ctx, on, netip.AddrPortFrom(netip.MustParseAddr("239.255.255.250"), ssdpPort))
}

// searchAt stands in for goupnp's search, which keeps any number of answers and does not say whose they are.
func searchAt(ctx context.Context, on link, group netip.AddrPort) (router, error) {
	ctx, cancel := context.WithTimeout(ctx, upnpTime)
	defer cancel()
	conn, err := net.ListenUDP("udp4", &net.UDPAddr{IP: on.local.AsSlice()})
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	failure := conn.SetDeadline(time.Now().Add(searchTime))
	for _, kind := range connectionTypes {
		if _, err := conn.WriteToUDPAddrPort(fmt.Appendf(nil, search, group, kind), group); err != nil {
			return nil, err
		}
	}
	for buf := make([]byte, 2048); ; {
		n, from, err := conn.ReadFromUDPAddrPort(buf)
		if err != nil {
			return nil, cmp.Or(failure, errors.New("no UPnP router has answered"))
		}
		if from.Addr().Unmap() != on.gateway {
			continue
		}
		var r router
		if r, failure = routerIn(ctx, on, buf[:n]); failure == nil {
			return r, nil
		}
	}
}

// routerIn follows an answer to a search. It takes the connection that is in use, or else one that does not say.
func routerIn(ctx context.Context, on link, datagram []byte) (router, error) {
	answer, err := http.ReadResponse(bufio.NewReader(bytes.NewReader(datagram)), nil)
	if err != nil {
		return nil, err
	}
	defer answer.Body.Close()
	client := http.Client{Transport: newGatewayTransport(on.gateway)}
	root, err := describe(ctx, &client, answer.Header.Get("Location"))
	if err != nil {
		return nil, err
	}
	var unsure router
	for _, kind := range connectionTypes {
		for _, service := range root.Device.FindService(kind) {
			r := upnpRouter{&soap.SOAPClient{EndpointURL: service.ControlURL.URL, HTTPClient: client}, kind, on.local}
			if status := r.status(ctx); status == "Connected" {
				return r, nil
			} else if status == "" && unsure == nil {
				unsure = r
			}
		}
	}
	if unsure == nil {
		return nil, errors.New("the UPnP router has no connection")
	}
	return unsure, nil
}

func describe(ctx context.Context, client *http.Client, location string) (*goupnp.RootDevice, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, location, nil)
	if err != nil {
		return nil, err
	}
	reply, err := client.Do(request)
	if err != nil {
		return nil, err
	}
	defer reply.Body.Close()
	var root goupnp.RootDevice
	if err := xml.NewDecoder(reply.Body).Decode(&root); err != nil {
		return nil, err
	}
	base, err := url.Parse(cmp.Or(root.URLBaseStr, location))
	if err != nil {
		return nil, err
	}
	root.SetURLBase(base)
	return &root, nil
}

// gatewayTransport goes straight to the gateway, whatever host a URL names, and cuts long replies off.
type gatewayTransport struct{ direct http.Transport }

func newGatewayTransport(gateway netip.Addr) *gatewayTransport {
	dial := func(ctx context.Context, network, named string) (net.Conn, error) {
		_, port, err := net.SplitHostPort(named)
		if err != nil {
			return nil, err
		}
		return new(net.Dialer).DialContext(ctx, network, net.JoinHostPort(gateway.String(), port))
	}
	return &gatewayTransport{
		direct: http.Transport{DialContext: dial, DisableKeepAlives: true, MaxResponseHeaderBytes: maxReplyBytes},
	}
}

func (t *gatewayTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	reply, err := t.direct.RoundTrip(request)
	if err == nil {
		reply.Body = http.MaxBytesReader(nil, reply.Body, maxReplyBytes)
	}
	return reply, err
}
