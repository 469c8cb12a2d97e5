// Package portmap has a home router forward a UDP port to this machine, by NAT-PMP or UPnP, and keeps that up.
package portmap

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/murmur-search/murmur/internal/async"
)

const (
	// lease bounds how long a port stays open after a crash.
	lease = time.Hour
	// renewEvery is far more often, because a router forgets its mappings when it restarts.
	renewEvery = 2 * time.Minute
	// mostPause is the longest between tries where no router has answered.
	mostPause = 30 * time.Minute
	// farewellTime bounds the removal, which holds up a stop.
	farewellTime = time.Second
)

// router forwards an outer port to an inner one, and returns the outer port that it has chosen.
// A lease of zero removes the mapping.
type router func(ctx context.Context, inner, outer uint16, lease time.Duration) (uint16, error)

// Keep maps a port until ctx ends, and then removes the mapping. It tells mapped of the outer port at each renewal.
func Keep(ctx context.Context, port uint16, log *slog.Logger, mapped func(outer uint16)) {
	m := mapping{inner: port, outer: port, finders: []finder{findNATPMP, findUPnP}}
	m.keep(ctx, log, mapped)
}

type finder func(context.Context) (router, error)

type mapping struct {
	inner, outer uint16
	finders      []finder
	// holder is nil while no router has the mapping.
	holder router
}

func (m *mapping) keep(ctx context.Context, log *slog.Logger, mapped func(outer uint16)) {
	for pause := renewEvery / 8; ctx.Err() == nil; {
		if err := m.renew(ctx); err != nil {
			log.Debug("no router maps the port", "err", err)
			pause = min(2*pause, mostPause)
		} else {
			mapped(m.outer)
			pause = renewEvery
		}
		async.Sleep(ctx, pause)
	}
	if m.holder != nil {
		farewell, cancel := context.WithTimeout(context.WithoutCancel(ctx), farewellTime)
		defer cancel()
		_, _ = m.holder(farewell, m.inner, m.outer, 0) // or else the lease runs out
	}
}

// renew looks for a router anew if the last one fails, since the machine may have moved.
func (m *mapping) renew(ctx context.Context) (failures error) {
	if m.holder != nil && m.ask(ctx, m.holder) == nil {
		return nil
	}
	m.holder = nil
	for _, find := range m.finders {
		r, err := find(ctx)
		if err == nil {
			err = m.ask(ctx, r)
		}
		if err == nil {
			return nil
		}
		failures = errors.Join(failures, err)
	}
	return failures
}

func (m *mapping) ask(ctx context.Context, r router) error {
	outer, err := r(ctx, m.inner, m.outer, lease)
	if err == nil {
		m.outer, m.holder = outer, r
	}
	return err
}
