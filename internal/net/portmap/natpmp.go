package portmap

import (
	"context"
	"errors"
	"time"

	natpmp "github.com/jackpal/go-nat-pmp"
)

// natPMPRouter makes a request of RFC 6886.
type natPMPRouter func(protocol string, inner, outer, seconds int) (*natpmp.AddPortMappingResult, error)

func findNATPMP(_ context.Context, on link) (router, error) {
	// A request cannot be cut short, so it holds up a stop too.
	return natPMPRouter(natpmp.NewClientWithTimeout(on.gateway.AsSlice(), removalTime).AddPortMapping), nil
}

func (ask natPMPRouter) add(_ context.Context, inner, outer uint16) (grant, error) {
	result, err := ask("udp", int(inner), int(outer), int(lease.Seconds()))
	if err != nil {
		return grant{}, err
	}
	if result.MappedExternalPort == 0 || result.PortMappingLifetimeInSeconds == 0 {
		return grant{}, errors.New("the router has granted nothing")
	}
	return grant{result.MappedExternalPort, time.Duration(result.PortMappingLifetimeInSeconds) * time.Second}, nil
}

func (ask natPMPRouter) remove(_ context.Context, inner, _ uint16) error {
	_, err := ask("udp", int(inner), 0, 0)
	return err
}
