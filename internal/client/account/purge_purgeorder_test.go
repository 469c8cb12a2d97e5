package account

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/posting"
)

// The transcripts count in minutes. In each, this peer and another have made a post at 5, 15, 25, 35 and 45.

func minute(n int) uint64 { return uint64((time.Duration(n) * time.Minute).Microseconds()) }

func postAt(n int) posting.ID { return posting.FirstAt(minute(n)) }

// describe gives an order's stage, and what it makes of each post: x takes it and . spares it.
func describe(o purgeOrder) string {
	stage := []string{"unconfirmed", "running", "ended", "cancelled", "offline"}[o.Stage]
	if o.Stage != running {
		return fmt.Sprintf("%s, a repeat %s", stage, []string{"polls", "confirms", "renews"}[o.repeated()])
	}
	var own, others []byte
	sign := map[bool]byte{false: '.', true: 'x'}
	for at := 5; at < 50; at += 10 {
		own, others = append(own, sign[o.takes(postAt(at), true)]), append(others, sign[o.takes(postAt(at), false)])
	}
	return fmt.Sprintf("own %s others %s", own, others)
}

type event = func(purgeOrder) purgeOrder

// ordered is given the device's time, the last that it has heard, and that of its newest post.
func ordered(request api.Purge, stamp, past, own int) event {
	return func(purgeOrder) purgeOrder {
		return newOrder(posting.Key{}, request, ordering{stamp: minute(stamp), past: minute(past), own: minute(own) + 1})
	}
}

func begun(at int, listed ...posting.ID) event {
	return func(o purgeOrder) purgeOrder { return o.begun(minute(at), listed) }
}

func givenAnew(now int) event {
	return func(o purgeOrder) purgeOrder { return o.givenAt(ordering{stamp: minute(now), past: minute(now)}) }
}

func stored(old purgeOrder) event { return func(purgeOrder) purgeOrder { return old.upgraded(0) } }

// fifth returns an order of minute 20 as the fifth release stored it.
func fifth(stage purgeStage, reached int) purgeOrder {
	cutoff := posting.EarlierCutoffID(posting.Key{}, 0, minute(reached))
	return purgeOrder{Stage: stage, Until: minute(20), Own: minute(20), Spares: minute(reached), Cutoff: cutoff}
}

func TestPurgeTranscripts(t *testing.T) {
	all, leave := api.Purge{All: true}, api.Purge{All: true, Leave: true}
	for name, transcript := range map[string][]struct {
		event event
		want  string
	}{
		"online, with a post that is dated ahead": {
			{ordered(all, 20, 20, 15), "own xx... others xx..."},
			{begun(20, postAt(35), postAt(15)), "own xx.x. others xx.x."},
			{purgeOrder.done, "ended, a repeat polls"},
		},
		"offline with a fast clock": {
			{ordered(all, 40, 10, 25), "own xxxx. others x...."},
			{purgeOrder.heldOffline, "offline, a repeat polls"},
			{purgeOrder.resumed, "offline, a repeat polls"},
			{purgeOrder.copied, "offline, a repeat polls"},
			{givenAnew(30), "own xxx.. others xxx.."},
		},
		"a restart before it has begun": {
			{ordered(all, 20, 20, 15), "own xx... others xx..."},
			{purgeOrder.resumed, "offline, a repeat polls"},
			{purgeOrder.cancelled, "cancelled, a repeat polls"},
		},
		"on a machine that has been stopped": {
			{ordered(all, 10, 10, 5), "own x.... others x...."},
			{begun(30), "own xxx.. others xxx.."},
		},
		"with a date of the member's own": {
			{ordered(api.Purge{All: true, Until: postAt(20).Time()}, 40, 40, 15), "own xx... others xx..."},
			{begun(40, postAt(35)), "own xx... others xx..."},
			{purgeOrder.done, "ended, a repeat renews"},
		},
		"in a copy of the folder": {
			{ordered(all, 20, 20, 5), "own xx... others xx..."},
			{begun(20), "own xx... others xx..."},
			{purgeOrder.copied, "unconfirmed, a repeat confirms"},
			{purgeOrder.confirmed, "own xx... others xx..."},
		},
		"a leaving across a restart": {
			{ordered(leave, 20, 20, 15), "own xxxxx others xxxxx"},
			{begun(20), "own xxxxx others xxxxx"},
			{purgeOrder.resumed, "own xx... others xx..."},
			{purgeOrder.done, "unconfirmed, a repeat confirms"},
			{purgeOrder.confirmed, "own xxxxx others xxxxx"},
			{purgeOrder.done, "ended, a repeat polls"},
		},
		"an order of the fifth release that had reached the network at once": {
			{stored(fifth(running, 20)), "own xx... others xx..."},
		},
		"one that had reached it later": {{stored(fifth(running, 40)), "offline, a repeat polls"}},
		"one that had a question":       {{stored(fifth(offline, 40)), "offline, a repeat polls"}},
		"an old order with a date": {
			{stored(purgeOrder{Stage: running, Until: minute(20), Own: minute(30)}), "offline, a repeat polls"},
			{givenAnew(50), "own xxx.. others xxx.."},
		},
		"an old order without one": {
			{
				stored(purgeOrder{Stage: running, Until: endless, Doubt: &olderMoment{Floor: int64(minute(10))}}),
				"offline, a repeat polls",
			},
		},
	} {
		var order purgeOrder
		for i, line := range transcript {
			if order = line.event(order); describe(order) != line.want {
				t.Errorf("%s, line %d: %s, want %s", name, i+1, describe(order), line.want)
			}
		}
	}
}

func TestPurgeSteps(t *testing.T) {
	names := []string{"check", "begin", "sweep", "number", "record", "saved", "own"}
	recorded := purgeOrder{Begun: true, Limit: endless}.recorded(1, 1)
	settled := recorded
	settled.Settled = true
	// A step with a ! fails.
	for want, order := range map[string]purgeOrder{
		"begin! +2s begin":        {},
		"sweep! +2s sweep number": {Begun: true},
		"record! +2s record +10s sweep! +2s sweep own! +2s own": recorded,
		"record sweep own":     settled,
		"saved! +2s saved own": {Import: "old"},
	} {
		var got []string
		step, pause := order.firstStep(), time.Duration(0)
		for word := range strings.FieldsSeq(want) {
			if pause > 0 {
				got, pause = append(got, "+"+pause.String()), 0
				continue
			}
			name, fails := strings.CutSuffix(word, "!")
			got = append(got, names[step]+word[len(name):])
			step, pause = order.stepAfter(step, !fails)
		}
		if strings.Join(got, " ") != want {
			t.Errorf("%v, want %s", got, want)
		}
	}
}
