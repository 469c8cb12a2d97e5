package recheck

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// looks returns when a record on five sites is looked for, and where.
func looks(finding func(site int, age time.Duration) Finding) (transcript []string) {
	plan := NewPlan(make([]Site, 5))
	for more := true; more; {
		sites, findings := plan.Pick(plan.Due), map[int]Finding{}
		for _, site := range sites {
			findings[site] = finding(site, plan.Due)
		}
		transcript = append(transcript, fmt.Sprint(plan.Due, sites))
		more = plan.Note(findings, plan.Due)
	}
	return transcript
}

func TestWhenAndWhereARecordIsLookedFor(t *testing.T) {
	const all, hour, day = "4s [0 1 2 3 4]", "1h0m0s [0 1 2 3 4]", "24h0m0s [0 1 2 3 4]"
	for name, c := range map[string]struct {
		site        int
		from, until time.Duration
		finding     Finding
		want        []string
	}{
		"nothing is amiss": {want: []string{all, "1m0s [0 1]", hour, day}},
		"a site never had it": {3, 0, 7 * time.Second, Lacking,
			[]string{all, "6s [3 0]", "10s [3 1]", "1m0s [2 3]", hour, day}},
		"a site has lost it": {0, time.Minute, time.Minute + time.Second, Lacking,
			[]string{all, "1m0s [0 1]", "1m2s [0 2 3 4 1]", hour, day}},
		"a site is silent": {2, time.Hour, time.Hour + time.Second, Unanswered,
			[]string{all, "1m0s [0 1]", hour, "1h0m2s [2 3]", day}},
	} {
		got := looks(func(site int, age time.Duration) Finding {
			if site == c.site && age >= c.from && age < c.until {
				return c.finding
			}
			return Held
		})
		if !slices.Equal(got, c.want) {
			t.Errorf("%s: %q", name, got)
		}
	}
}

func TestASiteThatNeverConfirmsCostsFewLooks(t *testing.T) {
	if got := looks(func(int, time.Duration) Finding { return Lacking }); len(got) != 17 {
		t.Errorf("%d looks: %q", len(got), got)
	}
}

func TestADeviceThatWasAwayForDaysLooksAtEverySite(t *testing.T) {
	const away = 10 * 24 * time.Hour
	for _, runs := range []bool{false, true} {
		plan := NewPlan(make([]Site, 3))
		plan.Note(map[int]Finding{0: Held, 1: Held, 2: Held}, plan.Due)
		for runs && plan.Due < away {
			if !plan.Note(unanswered(plan.Pick(plan.Due)), plan.Due) {
				t.Fatalf("it gives up offline, before %v", plan.Due)
			}
		}
		if got := plan.Pick(away); len(got) != 3 {
			t.Errorf("running %v, it looks at %v", runs, got)
		}
	}
}

func unanswered(sites []int) map[int]Finding {
	findings := map[int]Finding{}
	for _, site := range sites {
		findings[site] = Unanswered
	}
	return findings
}

func TestWhatAnotherDeviceMayHaveDeletedIsMendedOnlyIfSomeSiteHasIt(t *testing.T) {
	for _, c := range []struct {
		other     Finding
		deletable bool
		want      []int
	}{{Held, true, []int{1}}, {Unanswered, true, nil}, {Lacking, true, nil}, {Lacking, false, []int{1, 4}}} {
		if got := ToMend(map[int]Finding{1: Lacking, 4: c.other}, c.deletable); !slices.Equal(got, c.want) {
			t.Errorf("%+v: %v", c, got)
		}
	}
}

func TestWhatReplicasAnswersComeTo(t *testing.T) {
	for name, c := range map[string]struct {
		vouchers int
		answers  []Finding
		asked    int
		want     Finding
	}{
		"a fourth copy":            {3, []Finding{Held, Held}, 1, Held},
		"a sleeper":                {3, []Finding{Unanswered, Held}, 2, Held},
		"nobody":                   {3, []Finding{Unanswered, Unanswered}, 2, Unanswered},
		"four droppers":            {3, []Finding{Lacking, Held}, 2, Lacking},
		"other replicas have it":   {0, []Finding{Held, Held, Held}, 2, Held},
		"other replicas lack it":   {0, []Finding{Lacking, Lacking, Held}, 2, Lacking},
		"and an accomplice covers": {0, []Finding{Held, Lacking, Lacking, Lacking, Held}, 4, Lacking},
	} {
		poll, asked := Poll{Vouchers: c.vouchers}, 0
		for done := false; !done && asked < len(c.answers); asked++ {
			done = poll.Hear(c.answers[asked])
		}
		if asked != c.asked || poll.Finding() != c.want {
			t.Errorf("%s: finding %d after %d answers", name, poll.Finding(), asked)
		}
	}
}

func TestAProlongedPlanLooksAtEverySiteEverMoreSeldom(t *testing.T) {
	plan, held := NewPlan(make([]Site, 3)), map[int]Finding{0: Held, 1: Held, 2: Held}
	var days []time.Duration
	for plan.Note(held, plan.Due) {
	}
	for age := plan.Due; !plan.Note(held, age) && plan.Prolong(age); age = plan.Due {
		if days = append(days, plan.Due/lastLook); len(plan.Pick(plan.Due)) != len(held) {
			t.Errorf("the look after %v is not at every site", plan.Due)
		}
	}
	if !slices.Equal(days[:4], []time.Duration{4, 16, 64, 256}) {
		t.Errorf("it looks after %d days", days)
	}
}
