package account

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/dht/clock"
)

// The transcripts count in minutes. In each, this peer and another have made a post at 5, 15, 25, 35 and 45.

func minute(n int) uint64 { return uint64((time.Duration(n) * time.Minute).Microseconds()) }

func postAt(n int) posting.ID { return posting.FirstAt(minute(n)) }

// describe gives an order's stage, and what it makes of each post: x takes it, ? asks and . spares it.
func describe(o purgeOrder) string {
	stage := []string{"unconfirmed", "running", "ended", "cancelled", "asking"}[o.Stage]
	if o.Stage != running {
		return fmt.Sprintf("%s, a repeat %s", stage, []string{"polls", "confirms", "renews"}[o.repeated()])
	}
	var own, others []byte
	for at := 5; at < 50; at += 10 {
		own, others = append(own, ".?x"[o.judge(postAt(at), true)]), append(others, ".?x"[o.judge(postAt(at), false)])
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

func reachedAt(now int, newest ...posting.ID) event {
	return func(o purgeOrder) purgeOrder { return o.reached(survey{now: minute(now), newest: newest}) }
}

func reachedAtOnce(now int, newest ...posting.ID) event {
	return func(o purgeOrder) purgeOrder { return o.reachedAtOnce(survey{now: minute(now), newest: newest}) }
}

func told(now int) event {
	return func(o purgeOrder) purgeOrder { return o.told(postAt(now).Time()) }
}

func done(undecided ...posting.ID) event {
	return func(o purgeOrder) purgeOrder { return o.done(undecided) }
}

func stored(old purgeOrder) event { return func(purgeOrder) purgeOrder { return old.upgraded() } }

func TestPurgeTranscripts(t *testing.T) {
	all, leave := api.Purge{All: true}, api.Purge{All: true, Leave: true}
	for name, transcript := range map[string][]struct {
		event event
		want  string
	}{
		"online, with a post that is dated ahead": {
			{ordered(all, 20, 20, 15), "own xx... others xx???"},
			{reachedAtOnce(20, postAt(35), postAt(15)), "own xx.x. others xx.x."},
			{done(), "ended, a repeat polls"},
		},
		"offline with a fast clock": {
			{ordered(all, 30, 10, 25), "own xxx.. others x????"},
			{reachedAt(20), "own xxx.. others x?..."},
			{done(postAt(15)), "asking, a repeat polls"},
			{purgeOrder.resumed, "asking, a repeat polls"},
			{purgeOrder.copied, "asking, a repeat polls"},
			{purgeOrder.cancelled, "cancelled, a repeat polls"},
		},
		"offline on a machine that has been stopped": {
			{ordered(all, 10, 10, 5), "own x.... others x????"},
			{reachedAt(30, postAt(35)), "own x.... others x???."},
			{done(postAt(35), postAt(15)), "asking, a repeat polls"},
			{purgeOrder.confirmed, "own .x.x. others .x.x."},
			{done(), "ended, a repeat polls"},
		},
		"offline with a slow clock": {
			{ordered(all, 1, 10, 25), "own xxx.. others x????"},
		},
		"the network's clocks go back": {
			{ordered(all, 30, 30, 25), "own xxx.. others xxx??"},
			{reachedAtOnce(30), "own xxx.. others xxx.."},
			{told(31), "own xxx.. others xxx.."},
			{told(10), "own xxx.. others ???.."},
		},
		"with a date of the member's own": {
			{ordered(api.Purge{All: true, Until: postAt(20).Time()}, 40, 40, 15), "own xx... others xx..."},
			{reachedAt(41, postAt(35)), "own xx... others xx..."},
			{done(), "ended, a repeat renews"},
		},
		"in a copy of the folder": {
			{ordered(all, 40, 10, 5), "own xxxx. others x????"},
			{purgeOrder.copied, "unconfirmed, a repeat confirms"},
			{purgeOrder.confirmed, "own xxxx. others x????"},
		},
		"a leaving across a restart": {
			{ordered(leave, 20, 20, 15), "own xxxxx others xxxxx"},
			{purgeOrder.resumed, "own xx... others xx???"},
			{done(postAt(25)), "unconfirmed, a repeat confirms"},
			{purgeOrder.confirmed, "own xxxxx others xxxxx"},
			{done(), "ended, a repeat polls"},
		},
		"an old order with a date": {
			{stored(purgeOrder{Stage: running, Until: minute(20), Own: minute(30)}), "own xxx.. others xx..."},
		},
		"an old order without one": {
			{
				stored(purgeOrder{Stage: running, Until: endless, Doubt: &clock.Moment{Floor: int64(minute(10))}}),
				"own xxxxx others x????",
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
	names := []string{"survey", "early", "cutoff", "sweep", "saved", "own"}
	reached := purgeOrder{Spares: endless}.reached(survey{now: 1})
	settled := reached
	settled.Settled = true
	// A step with a ! fails.
	for want, order := range map[string]purgeOrder{
		"survey! early! +2s survey! early +2s survey":           {},
		"cutoff! +2s cutoff +10s sweep! +2s sweep own! +2s own": reached,
		"cutoff sweep own":     settled,
		"sweep own":            {Answered: true},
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

func TestACutoffIsNumberedAboveTheLastWhateverTheTime(t *testing.T) {
	last := minute(50)
	cutoff := purgeOrder{Spares: endless}.reached(survey{now: minute(10), number: last}).Cutoff
	post := posting.CutoffID(posting.Key{}, minute(99), 0) // the author's, and dated ahead
	if !cutoff.CutsOff(post, last+1) || cutoff.CutsOff(post, cutoff.Number()+1) {
		t.Errorf("after %d comes %d", last, cutoff.Number())
	}
}
