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
