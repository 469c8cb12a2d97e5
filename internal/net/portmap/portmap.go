// Package portmap has a home router forward a UDP port to this machine, by NAT-PMP or UPnP, and keeps that up.
package portmap

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/murmur-search/murmur/internal/base/async"
)

const (
	// lease bounds how long a port stays open after a crash.
	lease = time.Hour
	// renewEvery is far more often, because a router forgets its mappings when it restarts.
	renewEvery = 2 * time.Minute
	// The pause after a failure doubles from firstPause to renewEvery. Nothing tells us that a router is back.
	firstPause = time.Second
	// removalTime bounds the removal, which holds up a stop.
	removalTime = time.Second
)

// Request is for one mapping.
type Request struct {
	// Inner is the machine's port, and Outer the router's port that it would like.
	Inner, Outer uint16
	// Moved is raised when an address has changed, so that the router may have restarted or be another.
	Moved async.Signal
	// Mapped is told of the outer port after each renewal, or of zero if that has failed.
	Mapped func(outer uint16)
	Log    *slog.Logger
}

// router is one that has been found on a link.
type router interface {
	add(ctx context.Context, inner, outer uint16) (grant, error)
	remove(ctx context.Context, inner, outer uint16) error
}

// grant is what a router has chosen, whatever it was asked for.
type grant struct {
	outer uint16
	lasts time.Duration
}

type finder func(context.Context, link) (router, error)

// Keep maps a port until ctx ends, and then removes the mapping.
func Keep(ctx context.Context, request Request) {
	m := mapping{Request: request, findLink: defaultLink, finders: []finder{findNATPMP, findUPnP}}
	m.keep(ctx)
}

type mapping struct {
	Request
	findLink func() (link, error)
	finders  []finder
	// holder is the router that may have the mapping, if any, and heldOn the link on which it was found.
	holder router
	heldOn link
}

func (m *mapping) keep(ctx context.Context) {
	defer m.release(context.WithoutCancel(ctx))
	for retry := firstPause; ctx.Err() == nil; {
		pause := retry
		if granted, err := m.renew(ctx); err == nil {
			m.Outer, pause, retry = granted.outer, min(granted.lasts/2, renewEvery), firstPause
			m.Mapped(m.Outer)
		} else {
			m.Log.Debug("no router maps the port", "err", err)
			retry = min(2*retry, renewEvery)
			m.Mapped(0)
		}
		select {
		case <-m.Moved:
			retry = firstPause
		case <-time.After(pause):
		case <-ctx.Done():
		}
	}
}

// renew looks for a router anew if the link has changed, or the last one fails.
func (m *mapping) renew(ctx context.Context) (grant, error) {
	on, failures := m.findLink()
	if failures != nil {
		return grant{}, failures
	}
	if on.gateway != m.heldOn.gateway {
		m.holder = nil // it is out of reach, and its address may be a stranger's here
	} else if on != m.heldOn {
		m.release(ctx)
	}
	if m.holder != nil {
		if granted, err := m.holder.add(ctx, m.Inner, m.Outer); err == nil || ctx.Err() != nil {
			return granted, err
		}
	}
	for _, find := range m.finders {
		r, err := find(ctx, on)
		if err == nil {
			var granted grant
			// A request that was cut short may have been carried out.
			if granted, err = r.add(ctx, m.Inner, m.Outer); err == nil || ctx.Err() != nil {
				m.holder, m.heldOn = r, on
				return granted, err
			}
		}
		failures = errors.Join(failures, err)
	}
	return grant{}, failures
}

func (m *mapping) release(ctx context.Context) {
	if m.holder == nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, removalTime)
	defer cancel()
	_ = m.holder.remove(ctx, m.Inner, m.Outer) // or else the lease runs out
	m.holder = nil
}
