package reconcile

import (
	"context"
	"errors"
	"testing"
)

func TestCutsLeaveEnoughInEachLot(t *testing.T) {
	const least = 200
	for seed := range uint64(60) {
		rng := seeded(seed)
		remote := newSet(shapes[seed%3](rng, 1+rng.IntN(1<<rng.IntN(15))))
		s := randomSpan(rng, remote.items)
		cuts, err := Cuts(t.Context(), s.from, s.to, least, func(_ context.Context, req Request) (Reply, error) { return remote.Answer(req) })
		must(t, err)
		if held := len(remote.between(s.from, s.to)); seed%3 < 2 && len(cuts) < min(held/(8*least), 8) {
			t.Fatalf("seed %d: %d cuts in %d items", seed, len(cuts), held)
		}
		from := s.from
		for _, to := range append(cuts, s.to) {
			if held := len(remote.between(from, to)); len(cuts) > 0 && (held < least || !s.has(&to)) {
				t.Fatalf("seed %d: a lot of %d items", seed, held)
			}
			from = to
		}
	}
}

func TestMalformedCutsAreRefused(t *testing.T) {
	low, high := Part{Prefix: prefix{}.half(0).encode(), Count: 9}, Part{Prefix: prefix{}.half(1).encode(), Count: 9}
	for name, verdicts := range map[string][]Verdict{
		"no verdict":   nil,
		"falling":      {{Parts: []Part{high, low}}},
		"out of range": {{Parts: []Part{low, high}}},
	} {
		ask := func(context.Context, Request) (Reply, error) { return Reply{Verdicts: verdicts}, nil }
		if cuts, err := Cuts(t.Context(), Key{}, Key{0x70}, 1, ask); cuts != nil || !errors.Is(err, ErrProtocol) {
			t.Errorf("%s: %x, %v", name, cuts, err)
		}
	}
}
