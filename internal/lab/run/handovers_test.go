package run

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/lab/check"
	"github.com/murmur-search/murmur/internal/lab/fleet"
	"github.com/murmur-search/murmur/internal/lab/history"
	"github.com/murmur-search/murmur/internal/lab/hostile"
	"github.com/murmur-search/murmur/internal/lab/plan"
	"github.com/murmur-search/murmur/internal/lab/report"
	"github.com/murmur-search/murmur/internal/lab/scenario"
	"github.com/murmur-search/murmur/internal/lab/workload"
)

func adversaryOf(s scenario.Settings) fleet.Adversary {
	if s.HostileReplicas+s.HostileRelays == 0 {
		return nil
	}
	return hostile.New()
}

func TestASampleOfHandoverSchedules(t *testing.T) {
	for seed := uint64(1); seed <= 2; seed++ { // one with rivals and cuts, and one with hostile peers
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			s := plan.HandoverSchedule(seed)
			record := mustPass(t, s)
			if len(record.Faults) == 0 != (len(s.Faults) == 0) {
				t.Errorf("%d faults struck, of the kinds %v", len(record.Faults), s.Faults)
			}
			if slices.ContainsFunc(record.Members, func(m history.Member) bool { return m.Hostile != "" }) != (adversaryOf(s) != nil) {
				t.Error("the hostile peers are not those of the plan")
			}
			past := workload.NewPast(record.Past)
			for what, happened := range map[string]bool{
				"delete of a past post": slices.ContainsFunc(record.Deletes, func(d history.Delete) bool {
					_, loaded := past.Find(d.ID)
					return loaded != nil && d.State == history.Saved
				}),
				"backdated post": slices.ContainsFunc(record.Publishes, func(p history.Publish) bool {
					return p.Receipt.State == history.Saved && record.Run.Epoch.Sub(p.Receipt.Time) > time.Hour
				}),
				"later page": slices.ContainsFunc(record.Searches, func(s history.Search) bool { return s.Cursor != "" && !s.Audit && len(s.Answer.Results) > 0 }),
			} {
				if !happened {
					t.Errorf("there was no %s", what)
				}
			}
		})
	}
}

// Its lanes have rivals, so they mark live posts, and two replicas of many of them forge.
func TestTwoLiarsInManyLanesLeaveLongPagesWhole(t *testing.T) {
	t.Parallel()
	mustPass(t, plan.HandoverSchedule(3023))
}

func TestARunWithoutItsHandoversFails(t *testing.T) {
	t.Parallel()
	record, _, err := runVirtually(t, small(t, "calm", "idle=0s", "data=2", "for=5s", "surges=#mild1 0s 5s 2 2", "handovers=ranges,lanes"), time.Hour)
	if r := report.New(record); err != nil || r.Broken[check.NoHandover] != 2 || len(r.Broken) != 1 {
		t.Errorf("error %v: %s", err, r.Summary())
	}
}

func TestUntidyEventsKeepEveryPromise(t *testing.T) {
	type made struct {
		term  string
		after time.Duration
	}
	for name, c := range map[string]struct {
		settings []string
		// handovers must be made no sooner than that, and take posts.
		handovers []made
	}{
		"two tags at once": {[]string{"for=20s", "surges=#one1 0s 7s 20 60, #two1 2s 9s 20 60, #one1 7s 20s 3 0, #two1 9s 20s 3 0"}, []made{{"#one1", 0}, {"#two1", 0}}},
		"only read":        {[]string{"for=20s", "surges=#read1 0s 3s 0 10, #read1 12s 20s 60 0"}, nil},
		"only written":     {[]string{"for=10s", "surges=#written1 0s 10s 0 60"}, []made{{"#written1", 0}}},
		"for seconds":      {[]string{"for=20s", "surges=#brief1 2s 5s 80 100, #brief1 5s 20s 3 0"}, []made{{"#brief1", 0}}},
		"cooling and flaring": {[]string{"for=110s", "load=0.2", "comb=1", "surges=#flare1 0s 4s 30 70, #flare1 4s 100s 1 1, #flare1 100s 105s 30 70"},
			[]made{{"#flare1", 0}, {"#flare1", 100 * time.Second}}},
		"an always warm word": {[]string{"for=40s", "long-lists=1", "long-list=4050", "surges=longlist1 0s 40s 15 12"}, []made{{"longlist1", 0}}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			usual := []string{"peers=36", "nat=0%", "data=2", "long-lists=0", "comb=3", "audit-posts=20"}
			s := small(t, "untidy", append(usual, c.settings...)...)
			switch s.Handovers = []string{scenario.Lanes}; {
			case s.LongLists > 0:
				s.Handovers = []string{scenario.Ranges}
			case c.handovers == nil:
				s.Handovers = nil
			}
			record := mustPass(t, s)
			for _, want := range c.handovers {
				if !slices.ContainsFunc(record.Handovers, func(h history.Handover) bool { return h.Term == want.term && h.At >= want.after && h.Moved > 0 }) {
					t.Errorf("%s made no hand-over after %v: %+v", want.term, want.after, record.Handovers)
				}
			}
			// A flagged answer keeps its promise whatever it lacks, so most must have no flag.
			if answers := report.New(record).Answers; answers.Partial*10 > answers.Timed {
				t.Errorf("%d of %d answers were partial", answers.Partial, answers.Timed)
			}
		})
	}
}

// Each contact sees nearly as few of these writers as at full size, so it could not learn of the lanes in time by itself.
func TestAFlareIsSavedAsItComes(t *testing.T) {
	t.Parallel()
	s := small(t, "flare", "peers=250", "for=2s", "load=0.2", "surges=flare1 0s 2s 20 700", "audit-posts=10", "audit-searches=5")
	record := mustPass(t, s)
	late := 0
	for _, p := range record.Publishes {
		if p.Receipt.State != history.Saved || p.End-p.Due > time.Second {
			late++
		}
	}
	if len(record.Publishes) < 1300 || late*20 > len(record.Publishes) {
		t.Errorf("%d of %d posts were not saved within a second", late, len(record.Publishes))
	}
}
