package portmap

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/huin/goupnp"
	igd "github.com/huin/goupnp/dcps/internetgateway2"
	"github.com/jackpal/gateway"
	natpmp "github.com/jackpal/go-nat-pmp"
)

// upnpTime bounds the discoveries, which listen for 2 s each, or a request.
const upnpTime = 10 * time.Second

func findNATPMP(context.Context) (router, error) {
	ip, err := gateway.DiscoverGateway()
	if err != nil {
		return nil, err
	}
	client := natpmp.NewClientWithTimeout(ip, farewellTime)
	return func(_ context.Context, inner, outer uint16, lease time.Duration) (uint16, error) {
		if lease == 0 {
			outer = 0 // as RFC 6886 asks
		}
		result, err := client.AddPortMapping("udp", int(inner), int(outer), int(lease.Seconds()))
		if err != nil {
			return 0, err
		}
		return result.MappedExternalPort, nil
	}, nil
}

// connection is a UPnP router's link to the internet, by IP or by PPP.
type connection interface {
	GetServiceClient() *goupnp.ServiceClient
	AddPortMappingCtx(ctx context.Context, remote string, outer uint16, protocol string,
		inner uint16, host string, enabled bool, description string, seconds uint32) error
	DeletePortMappingCtx(ctx context.Context, remote string, outer uint16, protocol string) error
}

func findUPnP(ctx context.Context) (router, error) {
	ctx, cancel := context.WithTimeout(ctx, upnpTime)
	defer cancel()
	if found, _, _ := igd.NewWANIPConnection2ClientsCtx(ctx); len(found) > 0 {
		return upnpRouter(found[0]), nil
	}
	if found, _, _ := igd.NewWANIPConnection1ClientsCtx(ctx); len(found) > 0 {
		return upnpRouter(found[0]), nil
	}
	found, _, err := igd.NewWANPPPConnection1ClientsCtx(ctx)
	if len(found) == 0 {
		return nil, errors.Join(errors.New("no UPnP router has answered"), err)
	}
	return upnpRouter(found[0]), nil
}

func upnpRouter(c connection) router {
	const firstDynamicPort, dynamicPorts = 49152, 16384
	return func(ctx context.Context, inner, outer uint16, lease time.Duration) (uint16, error) {
		ctx, cancel := context.WithTimeout(ctx, upnpTime)
		defer cancel()
		if lease == 0 {
			return 0, c.DeletePortMappingCtx(ctx, "", outer, "UDP")
		}
		add := func(outer uint16) error {
			host := c.GetServiceClient().LocalAddr().String()
			return c.AddPortMappingCtx(ctx, "", outer, "UDP", inner, host, true, "Murmur search", uint32(lease.Seconds()))
		}
		if add(outer) == nil {
			return outer, nil
		}
		// Another device of the home may have that port, and UPnP offers no other.
		outer = firstDynamicPort + rand.N[uint16](dynamicPorts)
		return outer, add(outer)
	}
}
