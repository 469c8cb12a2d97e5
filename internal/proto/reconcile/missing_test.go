package reconcile

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/fxamacker/cbor/v2"

	"github.com/murmur-search/murmur/internal/lab/long"
)

var shapes = []func(*rand.Rand, int) []Item{postings, postings, chains}

// diverge copies items, losing or altering some and losing a whole stretch of keys.
func diverge(rng *rand.Rand, items []Item) (kept []Item) {
	oneIn, lost := 1<<rng.IntN(12), randomSpan(rng, items)
	if rng.IntN(3) > 0 {
		lost = span{}
	}
	for _, it := range items {
		if lost.has(&it.Key) || rng.IntN(oneIn+1) == 0 {
			continue
		}
		if rng.IntN(4*oneIn) == 0 {
			it.Sum[0]++
		}
		kept = append(kept, it)
	}
	return kept
}

func TestMissingReportsExactlyWhatWeLack(t *testing.T) {
	long.Test(t)
	for seed := range uint64(200) {
		rng := seeded(seed)
		items := shapes[seed%3](rng, 1+rng.IntN(1<<rng.IntN(15)))
		local, remote, s := newSet(diverge(rng, items)), newSet(diverge(rng, items)), randomSpan(rng, items)
		e := pullFrom(t, local, remote, s)
		want := slices.DeleteFunc(slices.Clone(remote.between(s.from, s.to)), local.has)
		if got := slices.DeleteFunc(e.fetch(remote), local.has); !slices.Equal(got, want) {
			t.Fatalf("seed %d: found %d items, want %d", seed, len(got), len(want))
		}
		for _, g := range e.gaps {
			ours, theirs := len(local.between(g.From, g.To)), len(remote.between(g.From, g.To))
			if slices.ContainsFunc(g.Items, local.has) || g.Items == nil && (8*ours > theirs || theirs == 0) {
				t.Fatalf("seed %d: a false gap", seed)
			}
		}
	}
}

func TestEqualSetsConfirmInOneSmallMessageWithoutReading(t *testing.T) {
	rng := seeded(1)
	items := postings(rng, 20_000)
	local, remote := newSet(items), newSet(items)
	for range 100 {
		s := randomSpan(rng, items)
		pullFrom(t, local, remote, s)
		before := local.reads.Load() + remote.reads.Load()
		e := pullFrom(t, local, remote, s)
		if reads := local.reads.Load() + remote.reads.Load() - before; e.rounds != 1 || e.bytes > 132 || reads > 0 {
			t.Fatalf("%+v and %d items read", e, reads)
		}
	}
}

func TestOneDifferenceCostsLittle(t *testing.T) {
	items := postings(seeded(1), 100_000)
	local, remote := newSet(items), newSet(items)
	pullFrom(t, local, remote, everything)
	for _, it := range postings(seeded(2), 50) {
		before := local.reads.Load() + remote.reads.Load()
		remote.toggle(it)
		e := pullFrom(t, local, remote, everything)
		reads := local.reads.Load() + remote.reads.Load() - before
		if !slices.Equal(e.fetch(remote), []Item{it}) || e.rounds > 5 || e.bytes > 5000 || reads > 2500 {
			t.Fatalf("%+v and %d items read", e, reads)
		}
		local.toggle(it)
	}
}

func TestWhatWeHoldNothingOfComesAsWholeGaps(t *testing.T) {
	remote := newSet(postings(seeded(1), 20_000))
	if e := pullFrom(t, newSet(nil), remote, everything); e.rounds != 1 || len(e.gaps) != 1 || e.bytes > 132 {
		t.Fatalf("with nothing: %+v", e)
	}
	if e := pullFrom(t, newSet(remote.items[:7000]), remote, everything); len(e.gaps) > 5 || e.bytes > 5000 {
		t.Fatalf("with the first third: %d gaps in %d bytes", len(e.gaps), e.bytes)
	}
	scattered := shuffled(seeded(2), slices.Clone(remote.items))[:500]
	if e := pullFrom(t, newSet(scattered), remote, everything); len(e.gaps) > 5 || e.bytes > 5000 {
		t.Fatalf("with a few here and there: %d gaps in %d bytes", len(e.gaps), e.bytes)
	}
}

// churn checks the guarantee while start keeps toggling the noise in both sets, until its stop is called.
func churn(t *testing.T, seed uint64, start func(s *testSet, rng *rand.Rand, noise []Item) (stop func())) {
	rng := seeded(seed)
	items := newSet(shapes[seed%3](rng, 3000)).items
	var steady, noise, lacked []Item
	for i, it := range items {
		switch {
		case rng.IntN(50) == 0:
			lacked = append(lacked, it)
		case i/700%2 == 0 || rng.IntN(8) == 0:
			noise = append(noise, it)
		default:
			steady = append(steady, it)
		}
	}
	local, remote := newSet(steady), newSet(slices.Concat(steady, lacked))
	stopLocal, stopRemote := start(local, seeded(seed+1), noise), start(remote, seeded(seed+2), noise)
	exchanges := []exchange{pullFrom(t, local, remote, everything), pullFrom(t, local, remote, everything)}
	stopLocal()
	stopRemote()
	for _, e := range exchanges {
		if found := newSet(e.fetch(remote)); len(slices.DeleteFunc(slices.Clone(lacked), found.has)) > 0 {
			t.Fatalf("seed %d: an item went unreported", seed)
		}
	}
	wantCanonical(t, local, everything)
	wantCanonical(t, remote, everything)
}

func TestSetsThatChangeBetweenAnyTwoScans(t *testing.T) {
	long.Test(t)
	for seed := range uint64(6) {
		churn(t, seed, func(s *testSet, rng *rand.Rand, noise []Item) func() {
			s.beforeScan = func() error {
				stretch := noise[rng.IntN(len(noise)):]
				if rng.IntN(4) == 0 {
					s.toggle(stretch[:min(len(stretch), 1<<rng.IntN(10))]...)
				}
				return nil
			}
			return func() { s.beforeScan = nil }
		})
	}
}

func TestSetsThatChangeConcurrently(t *testing.T) {
	long.Test(t)
	for seed := range uint64(3) {
		churn(t, seed, func(s *testSet, rng *rand.Rand, noise []Item) func() {
			var wg sync.WaitGroup
			wg.Go(func() {
				for range 1500 {
					s.toggle(noise[rng.IntN(len(noise))])
				}
			})
			return wg.Wait
		})
	}
}

func TestRemoteThatStallsIsCutOff(t *testing.T) {
	local, rounds := newSet(postings(seeded(1), 100)), 0
	oneBitAtATime := func(_ context.Context, req Request) (Reply, error) {
		rounds++
		p, _ := decodePrefix(req.Probes[0].Prefix)
		var v Verdict
		if p.bits < keyBits {
			v.Parts = []Part{{Prefix: p.half(0).encode()}, {Prefix: p.half(1).encode()}}
		}
		return Reply{Verdicts: []Verdict{v}}, nil
	}
	err := local.Missing(t.Context(), everything.from, everything.to, oneBitAtATime, func(Gap) error { return nil })
	if !errors.Is(err, ErrProtocol) || rounds != spareRounds+100 {
		t.Fatalf("%v after %d rounds", err, rounds)
	}
}

func TestMalformedRepliesAreRefused(t *testing.T) {
	local := newSet(postings(seeded(1), 100))
	low, high := Part{Prefix: prefix{}.half(0).encode()}, Part{Prefix: prefix{}.half(1).encode()}
	item := local.items[0].appendTo(nil)
	for name, verdicts := range map[string][]Verdict{
		"no verdict":      nil,
		"extra verdict":   {{}, {}},
		"same prefix":     {{Parts: []Part{{Prefix: prefix{}.encode()}}}},
		"no prefix":       {{Parts: []Part{{}}}},
		"overlap":         {{Parts: []Part{low, low}}},
		"out of range":    {{Parts: []Part{high}}},
		"parts and items": {{Parts: []Part{low}, Items: item}},
		"cut item":        {{Items: item[1:]}},
		"item twice":      {{Items: slices.Concat(item, item)}},
		"foreign item":    {{Items: (&Item{Key: everything.to}).appendTo(nil)}},
	} {
		ask := func(context.Context, Request) (Reply, error) { return Reply{Verdicts: verdicts}, nil }
		err := local.Missing(t.Context(), Key{}, Key{0x70}, ask, func(Gap) error { return errors.New("a gap") })
		if !errors.Is(err, ErrProtocol) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

// maxAnswerReads is the bound that the manual states.
const maxAnswerReads = maxScanned + (maxParts+5)*leafItems

func FuzzAnswer(f *testing.F) {
	set := newSet(slices.Concat(postings(seeded(1), 20_000), chains(seeded(1), 1)))
	_, err := set.Summary(everything.from, everything.to)
	must(f, err)
	for _, bits := range []uint16{0, 22, 26, keyBits} {
		var req Request
		for i := range maxProbes {
			req.Probes = append(req.Probes, Probe{Prefix: prefix{set.items[i*600].Key, bits}.encode(), Summary: Summary{Count: 1}})
		}
		encoded, err := cbor.Marshal(req)
		must(f, err)
		f.Add(encoded)
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var req Request
		if cbor.Unmarshal(encoded, &req) != nil {
			return
		}
		before := set.reads.Load()
		reply, err := set.Answer(req)
		transmit(t, &exchange{}, reply)
		if reads := set.reads.Load() - before; reads > maxAnswerReads || errors.Is(err, ErrProtocol) != (len(reply.Verdicts) == 0) {
			t.Fatalf("%d verdicts, %v, %d items read", len(reply.Verdicts), err, reads)
		}
	})
}

// claimedIn returns the most items that one verdict of a reply claims to hold in a gap.
func claimedIn(reply Reply, g Gap, whole span) (most int) {
	gap := span{g.From, g.To}
	for _, verdict := range reply.Verdicts {
		claimed := 0
		for _, part := range verdict.Parts {
			p, ok := decodePrefix(part.Prefix)
			if s := whole.within(p); ok && gap.has(&s.from) && gap.has(&s.to) {
				claimed += int(part.Count)
			}
		}
		most = max(most, claimed)
	}
	return most
}

// FuzzMissing plays a sequence of replies. Whatever they say, gaps lie in the range and apart, and
// name no item that we hold. A gap without items has at most an eighth of what the remote claims there.
func FuzzMissing(f *testing.F) {
	items := postings(seeded(1), 12_000)
	local := newSet(items[3:600])
	s := span{local.items[10].Key, local.items[590].Key}
	for _, held := range []int{600, 2400, 4800, 12_000} {
		remote := newSet(items[:held])
		var script []byte
		must(f, local.Missing(f.Context(), s.from, s.to, func(_ context.Context, req Request) (Reply, error) {
			reply, err := remote.Answer(req)
			encoded, encodeErr := cbor.Marshal(reply)
			script = append(script, encoded...)
			return reply, errors.Join(err, encodeErr)
		}, func(Gap) error { return nil }))
		f.Add(script)
	}
	f.Fuzz(func(t *testing.T, script []byte) {
		var last Reply
		ask := func(context.Context, Request) (_ Reply, err error) {
			last = Reply{}
			script, err = cbor.UnmarshalFirst(script, &last)
			return last, err
		}
		var earlier []span
		_ = local.Missing(t.Context(), s.from, s.to, ask, func(g Gap) error {
			gap := span{g.From, g.To}
			switch ours := len(local.between(g.From, g.To)); {
			case gap.empty() || !s.has(&g.From) || !s.has(&g.To):
				t.Fatalf("a gap outside the range: %x", g)
			case slices.ContainsFunc(earlier, func(e span) bool { return e.has(&g.From) || gap.has(&e.from) }):
				t.Fatalf("a gap that overlaps an earlier one: %x", g)
			case slices.ContainsFunc(g.Items, func(it Item) bool { return local.has(it) || !gap.has(&it.Key) }):
				t.Fatalf("an item that we hold, or outside its gap: %x", g)
			case g.Items == nil && 8*ours > claimedIn(last, g, s):
				t.Fatalf("we hold %d items of a whole gap, and the remote claims %d", ours, claimedIn(last, g, s))
			}
			earlier = append(earlier, gap)
			return nil
		})
	})
}
