package search

import (
	"context"
	"iter"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/quorum"
)

var errFaltering = api.Errorf(api.ErrUnavailable, "too few replicas answer; the live search goes on, and will catch up")

// Watch yields a query's newest matches, oldest first, and then all that happens to those and to newer ones.
func (r *Reader) Watch(ctx context.Context, query string, me Me) iter.Seq2[api.Event, error] {
	return func(yield func(api.Event, error) bool) {
		if err := r.watch(ctx, query, me, yield); err != nil && ctx.Err() == nil {
			yield(api.Event{}, err)
		}
	}
}

func (r *Reader) watch(ctx context.Context, query string, me Me, yield func(api.Event, error) bool) error {
	search, err := parseSearch(query)
	if err != nil {
		return err
	}
	var p plan
	w := newWatch(r.Verifier.Now(), r.postOf, func(q quest) finding {
		within, cancel := r.inTime(ctx, Deadline)
		defer cancel()
		return p.run(within, q)
	})
	for r.ctx.Err() == nil {
		if !p.sure {
			if p, err = r.plan(ctx, search, me); err != nil {
				return err
			}
		}
		turn := w.turn(r.Verifier.Now())
		for _, event := range turn.events {
			if ctx.Err() != nil || !yield(event, nil) {
				return nil
			}
		}
		if ctx.Err() != nil || turn.falters && !yield(api.Event{}, errFaltering) || !quorum.Sleep(ctx, turn.pause) {
			break
		}
	}
	return nil
}
