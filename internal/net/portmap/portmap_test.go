package portmap

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/murmur-search/murmur/internal/base/async"
)

// home is how a machine's NAT-PMP router stands at some time.
type home struct {
	gateway, local string
	// grants is zero while the router does not answer.
	grants  uint16
	seconds uint32
}

func usualHome() home { return home{"10.0.0.1", "10.0.0.2", 8000, 3600} }

// story is a mapping's life in a home that changes.
type story struct {
	change       func(h *home, at time.Duration)
	moved, stops time.Duration
	// asked has the requests that a router has answered, and told the ports that the peer has heard of.
	asked []string
	told  []uint16
}

func (s story) check(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		now := func() home {
			h := usualHome()
			s.change(&h, time.Since(began))
			return h
		}
		var asked []string
		var told []uint16
		m := mapping{Request: Request{Inner: 7707, Outer: 7707, Moved: async.NewSignal(), Log: slog.New(slog.DiscardHandler)}}
		m.Mapped = func(outer uint16) { told = append(told, outer) }
		m.findLink = func() (link, error) {
			return link{netip.MustParseAddr(now().gateway), netip.MustParseAddr(now().local)}, nil
		}
		m.finders = []finder{func(_ context.Context, on link) (router, error) {
			return natPMPRouter(func(_ context.Context, _, outer uint16, seconds uint32) (grant, error) {
				h := now()
				if h.grants == 0 {
					return grant{}, errors.New("no answer")
				}
				asked = append(asked, fmt.Sprint(time.Since(began), ": ", outer, " to ", on.local, " for ", seconds))
				return grant{h.grants, time.Duration(h.seconds) * time.Second}, nil
			}), nil
		}}
		if s.moved > 0 {
			time.AfterFunc(s.moved, m.Moved.Raise)
		}
		ctx, cancel := context.WithTimeout(t.Context(), s.stops)
		defer cancel()
		if m.keep(ctx); !slices.Equal(asked, s.asked) || !slices.Equal(slices.Compact(slices.Clone(told)), s.told) {
			t.Errorf("the routers were asked %q, and the peer told %v", asked, told)
		}
	})
}

const firstRequest = "0s: 7707 to 10.0.0.2 for 3600"

func TestAMappingIsRenewedMovesToANewRouterAndIsRemoved(t *testing.T) {
	story{
		change: func(h *home, at time.Duration) {
			if at > 3*time.Minute {
				*h = home{"10.9.0.1", "10.9.0.2", 9000, 3600}
			}
		},
		stops: 5 * time.Minute,
		asked: []string{
			firstRequest, "2m0s: 8000 to 10.0.0.2 for 3600", "4m0s: 8000 to 10.9.0.2 for 3600", "5m0s: 0 to 10.9.0.2 for 0",
		},
		told: []uint16{8000, 9000},
	}.check(t)
}

func TestAMappingIsRenewedAtHalfOfAShortLease(t *testing.T) {
	story{
		change: func(h *home, _ time.Duration) { h.seconds = 60 },
		stops:  40 * time.Second,
		asked:  []string{firstRequest, "30s: 8000 to 10.0.0.2 for 3600", "40s: 0 to 10.0.0.2 for 0"},
		told:   []uint16{8000},
	}.check(t)
}

func TestAMappingFollowsTheMachineToANewAddressOnItsLAN(t *testing.T) {
	story{
		change: func(h *home, at time.Duration) {
			if at > 0 {
				h.local = "10.0.0.3"
			}
		},
		stops: 3 * time.Minute,
		asked: []string{
			firstRequest, "2m0s: 0 to 10.0.0.2 for 0", "2m0s: 8000 to 10.0.0.3 for 3600", "3m0s: 0 to 10.0.0.3 for 0",
		},
		told: []uint16{8000},
	}.check(t)
}

// The router forwards packets a moment before it takes requests.
func TestAMappingIsRenewedAsSoonAsAnAddressChanges(t *testing.T) {
	story{
		change: func(h *home, at time.Duration) {
			if at > 0 && at < 12*time.Second {
				h.grants = 0
			}
		},
		moved: 10 * time.Second, stops: 20 * time.Second,
		asked: []string{firstRequest, "13s: 8000 to 10.0.0.2 for 3600", "20s: 0 to 10.0.0.2 for 0"},
		told:  []uint16{8000, 0, 8000},
	}.check(t)
}

func TestAStopAfterAFailedRenewalRemovesTheMapping(t *testing.T) {
	story{
		change: func(h *home, at time.Duration) {
			if at == renewEvery {
				h.grants = 0
			}
		},
		stops: renewEvery + firstPause/2,
		asked: []string{firstRequest, "2m0.5s: 0 to 10.0.0.2 for 0"},
		told:  []uint16{8000, 0},
	}.check(t)
}

func TestAMappingIsBackWithinTwoMinutesOfALongOutage(t *testing.T) {
	const back = 40 * time.Minute
	story{
		change: func(h *home, at time.Duration) {
			if at > 0 && at < back {
				h.grants = 0
			}
		},
		stops: back + renewEvery,
		asked: []string{firstRequest, "40m7s: 8000 to 10.0.0.2 for 3600", "42m0s: 0 to 10.0.0.2 for 0"},
		told:  []uint16{8000, 0, 8000},
	}.check(t)
}
