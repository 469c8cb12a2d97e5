package portmap

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"time"

	"github.com/huin/goupnp/soap"
)

const (
	// upnpTime bounds a discovery, or a request.
	upnpTime = 10 * time.Second
	// onlyPermanentLeases is an error code of version 1 of the protocol.
	onlyPermanentLeases            = 725
	firstDynamicPort, dynamicPorts = 49152, 16384
)

// upnpRouter is one of a router's connections to the internet.
type upnpRouter struct {
	client *soap.SOAPClient
	kind   string
	// host is this machine.
	host netip.Addr
}

// status is empty if the router does not say.
func (r upnpRouter) status(ctx context.Context) string {
	var reply struct{ NewConnectionStatus string }
	_ = r.client.PerformActionCtx(ctx, r.kind, "GetStatusInfo", nil, &reply)
	return reply.NewConnectionStatus
}

func (r upnpRouter) add(ctx context.Context, inner, outer uint16) (grant, error) {
	ctx, cancel := context.WithTimeout(ctx, upnpTime)
	defer cancel()
	err := r.addFor(ctx, inner, outer, lease)
	// Some routers refuse to renew a live mapping. Only one that leads here is removed, since any device may remove any.
	if isRefusal(err) && r.leadsHere(ctx, inner, outer) && r.remove(ctx, inner, outer) == nil {
		err = r.addFor(ctx, inner, outer, lease)
	}
	if isRefusal(err) {
		// Another device of the home may have that port, and UPnP offers no other.
		outer = firstDynamicPort + rand.N[uint16](dynamicPorts)
		err = r.addFor(ctx, inner, outer, lease)
	}
	return grant{outer, lease}, err
}

func isRefusal(err error) bool {
	_, refused := errors.AsType[*soap.SOAPFaultError](err)
	return refused
}

// outerPort names a mapping.
type outerPort struct{ NewRemoteHost, NewExternalPort, NewProtocol string }

func udpPort(outer uint16) *outerPort { return &outerPort{"", fmt.Sprint(outer), "UDP"} }

func (r upnpRouter) leadsHere(ctx context.Context, inner, outer uint16) bool {
	var reply struct{ NewInternalPort, NewInternalClient string }
	err := r.client.PerformActionCtx(ctx, r.kind, "GetSpecificPortMappingEntry", udpPort(outer), &reply)
	return err == nil && reply.NewInternalPort == fmt.Sprint(inner) && reply.NewInternalClient == r.host.String()
}

// addFor takes a lease of zero to have no end.
func (r upnpRouter) addFor(ctx context.Context, inner, outer uint16, lasts time.Duration) error {
	request := struct {
		NewRemoteHost, NewExternalPort, NewProtocol, NewInternalPort, NewInternalClient string
		NewEnabled, NewPortMappingDescription, NewLeaseDuration                         string
	}{
		"", fmt.Sprint(outer), "UDP", fmt.Sprint(inner), r.host.String(),
		"1", "Murmur search", fmt.Sprint(int(lasts.Seconds())),
	}
	err := r.client.PerformActionCtx(ctx, r.kind, "AddPortMapping", &request, nil)
	fault, refused := errors.AsType[*soap.SOAPFaultError](err)
	if refused && fault.Detail.UPnPError.Errorcode == onlyPermanentLeases && lasts != 0 {
		return r.addFor(ctx, inner, outer, 0)
	}
	return err
}

func (r upnpRouter) remove(ctx context.Context, _, outer uint16) error {
	return r.client.PerformActionCtx(ctx, r.kind, "DeletePortMapping", udpPort(outer), nil)
}
