package portmap

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/murmur-search/murmur/internal/knownbug"
)

func TestAMappingIsRenewedMovesToANewRouterAndIsRemoved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		var asked []string
		// Each router grants one port, and answers only for a time.
		findRouter := func(grants uint16, until time.Duration) finder {
			r := func(_ context.Context, _, outer uint16, lease time.Duration) (uint16, error) {
				if time.Since(began) > until {
					return 0, errors.New("no answer")
				}
				asked = append(asked, fmt.Sprint(time.Since(began), " ", outer, " for ", lease))
				return grants, nil
			}
			return func(context.Context) (router, error) { return r, nil }
		}
		m := mapping{inner: 7707, outer: 7707, finders: []finder{findRouter(1, 3*time.Minute), findRouter(2, time.Hour)}}
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
		defer cancel()
		var told []uint16
		m.keep(ctx, slog.New(slog.DiscardHandler), func(outer uint16) { told = append(told, outer) })
		want := []string{"0s 7707 for 1h0m0s", "2m0s 1 for 1h0m0s", "4m0s 1 for 1h0m0s", "5m0s 2 for 0s"}
		if !slices.Equal(asked, want) || !slices.Equal(told, []uint16{1, 1, 2}) {
			t.Errorf("the routers were asked %q, and the peer told %v", asked, told)
		}
	})
}

func TestKnownBugAStopAfterAFailedRenewalLeavesThePortMapped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		var mappedUntil time.Time
		missesOneRenewal := func(_ context.Context, _, outer uint16, lease time.Duration) (uint16, error) {
			if time.Since(began) == renewEvery {
				return 0, errors.New("no answer")
			}
			mappedUntil = time.Now().Add(lease)
			return outer, nil
		}
		find := func(context.Context) (router, error) { return missesOneRenewal, nil }
		m := mapping{inner: 7707, outer: 7707, finders: []finder{find}}
		ctx, cancel := context.WithTimeout(t.Context(), renewEvery+time.Second)
		defer cancel()
		m.keep(ctx, slog.New(slog.DiscardHandler), func(uint16) {})
		left := time.Until(mappedUntil)
		if left > time.Hour {
			t.Errorf("the lease has %v left", left)
		}
		knownbug.Always(t, func() error {
			if left > 0 {
				return fmt.Errorf("the port stays mapped for %v", left)
			}
			return nil
		})
	})
}
