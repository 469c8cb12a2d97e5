package publish

import (
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

func TestBallotTranscripts(t *testing.T) {
	const signed, checked, full, rationed = wire.Signed, wire.SignedChecked, wire.Full, wire.Rationed
	type line struct {
		ms      time.Duration
		answers []ruling
		want    string
	}
	three := func(v wire.Verdict) []ruling { return rulingsOf(v, v, v) }
	for name, c := range map[string]struct {
		ballot ballot
		lines  []line
	}{
		"the fourth is in time": {lines: []line{
			{80, three(signed), "wait"}, {120, rulingsOf(signed, signed, signed, signed), "admitted"},
		}},
		"the fourth is silent": {lines: []line{
			{80, three(signed), "wait"}, {180, three(signed), "ask for checks"},
			{250, rulingsOf(checked, signed, signed), "ask again"}, {300, three(checked), "admitted"},
		}},
		"a race for the slot": {lines: []line{
			{80, rulingsOf(signed, wire.Taken, signed), "wait"}, {180, rulingsOf(signed, wire.Taken, signed), "taken"},
		}},
		"a full period": {lines: []line{{80, rulingsOf(full, full), "wait"}, {90, three(full), errFull.Error()}}},
		"a ration":      {lines: []line{{80, three(rationed), "wait"}, {180, three(rationed), "taken"}}},
		"a device that has tried every slot": {ballot{exhausted: true}, []line{
			{80, three(wire.Vacant), "wait"}, {180, three(wire.Vacant), errAgain.Error()},
		}},
		"a device that has had its allowance": {ballot{exhausted: true, overCount: true}, []line{
			{80, three(wire.Vacant), errFull.Error()},
		}},
	} {
		b := c.ballot
		b.record, b.claim, b.period, b.grace = post, claim, slot.Period, 100*time.Millisecond
		for _, l := range c.lines {
			at := noon.Add(l.ms * time.Millisecond)
			next, r := b.hear(tally{at: at, period: slot.Period, answers: l.answers, waiting: true})
			got := string(next)
			switch {
			case r.admission != nil:
				got = "admitted"
			case r.taken:
				got = "taken"
			case r.err != nil:
				got = r.err.Error()
			}
			if got != l.want {
				t.Errorf("%s, at %d ms: %s, want %s", name, l.ms, got, l.want)
			}
		}
	}
}

func TestOnlyAQuorumOfTheAuthorsShardFinishesADelete(t *testing.T) {
	for name, c := range map[string]struct {
		claim           *posting.Record
		answers, saying int
		waiting         bool
		next            move
		finished        bool
	}{
		"none says so":            {nil, 3, 0, true, conclude, false},
		"two, with more to come":  {nil, 3, 2, true, wait, false},
		"two of all":              {nil, 5, 2, false, conclude, false},
		"three":                   {nil, 4, 3, true, conclude, true},
		"a gate, which can't say": {claim, 3, 3, false, conclude, false},
	} {
		answers := rulingsOf(slices.Repeat([]wire.Verdict{wire.SignedFree}, c.answers)...)
		for i := range c.saying {
			answers[i].Body.Finished = true
		}
		b := ballot{record: deletion, claim: c.claim, period: slot.Period, grace: time.Second}
		next, r := b.hear(tally{at: noon, period: slot.Period, answers: answers, waiting: c.waiting})
		if next != c.next || r.finished != c.finished {
			t.Errorf("%s: %s, finished %v", name, next, r.finished)
		}
	}
}
