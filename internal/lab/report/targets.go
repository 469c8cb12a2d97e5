package report

import (
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/lab/check"
	"github.com/murmur-search/murmur/internal/lab/history"
)

// Target is a figure that must not exceed its limit or, if AtLeast is set, fall short of it.
type Target struct {
	Name    string `json:"name"`
	Value   Number `json:"value"`
	Limit   Number `json:"limit"`
	Unit    Unit   `json:"unit,omitempty"`
	Samples int    `json:"samples"`
	Met     bool   `json:"met"`
	AtLeast bool   `json:"at_least,omitempty"`
}

// target judges a figure, unless nothing was measured to get it.
func (r *Report) target(name string, value, limit Number, unit Unit, samples int) {
	if samples > 0 {
		r.Targets = append(r.Targets, Target{name, value, limit, unit, samples, value <= limit, false})
	}
}

// targetAtLeast is target for a figure that must reach its limit.
func (r *Report) targetAtLeast(name string, value, limit Number, unit Unit, samples int) {
	if samples > 0 {
		r.Targets = append(r.Targets, Target{name, value, limit, unit, samples, value >= limit, true})
	}
}

func (r *Report) judgeTargets() {
	if blackout, ok := r.phase(history.Blackout); ok {
		r.judgeBlackout(blackout)
	} else if slices.ContainsFunc(r.record.Members, hasBadLink) {
		r.judgeLinks()
	} else {
		r.judgeRequests()
	}
	r.judgeSilentGaps()
	r.judgeFullSize()
	r.judgeTasks()
	r.judgeLoad()
	r.judgeLedger()
	r.judgeRepair()
	r.judgeUpkeep()
	r.judgeProcesses()
}

func (r *Report) judgeRequests() {
	r.judgeWaits()
	r.judgeAnswers()
	r.judgeWrites()
	opening := r.spread("", ofClass(check.Class(history.Opening)))
	r.target("a phone's first search after it opens: p99", opening.P99, 1000, millis, opening.Count)
}

// deepSpan is the most postings for which a deep search's p99 has a target.
const deepSpan = 300_000

func (r *Report) judgeWaits() {
	for _, s := range r.Waits {
		switch {
		case s.Name == allSearches:
			continue
		case s.Name == string(check.Deep):
			short := r.spread("", func(out check.Outcome) bool { return out.Class == check.Deep && out.Span <= deepSpan })
			r.target("deep: p99, spans up to 300,000 postings", short.P99, 800, millis, short.Count)
		case r.Run.DelaysDoubled:
			r.target(s.Name+": p99, delays doubled", s.P99, 800, millis, s.Count)
		default:
			r.target(s.Name+": p50", s.P50, 200, millis, s.Count)
			r.target(s.Name+": p99", s.P99, 400, millis, s.Count)
		}
	}
	// Were lacking answers infinite here too, the 0.1% that may lack could not.
	var slowest time.Duration
	for _, out := range r.result.Answers {
		if out.Class != "" {
			slowest = max(slowest, out.Wait)
		}
	}
	r.target("slowest answer of any class", inMillis(slowest), inMillis(check.Deadline), millis, r.Answers.Timed)
}

func (r *Report) judgeAnswers() {
	a := r.Answers
	r.target("answers that lack a due post", ratio(a.Flagged+a.Silent+a.Failed, a.Timed), 0.001, share, a.Timed)
	r.target("answers flagged partial", ratio(a.Partial, a.Timed), 0.005, share, a.Timed)
}

func (r *Report) judgeSilentGaps() {
	a, all := r.Answers, r.Checked.Answers
	if all == 0 {
		return
	}
	silent := Target{Name: "answers that lack one and do not say so", Value: ratio(a.SilentInAll, all), Unit: share, Samples: all}
	silent.Met = r.Broken[check.SilentGap] == 0
	r.Targets = append(r.Targets, silent)
}

func (r *Report) judgeWrites() {
	for _, s := range r.Writes {
		switch s.Name {
		case untilSaved:
			r.target(s.Name+": p50", s.P50, 400, millis, s.Count)
			r.target(s.Name+": p95", s.P95, 2000, millis, s.Count)
			r.target(s.Name+": p99.9", s.P999, 30_000, millis, s.Count)
		case untilFound:
			r.target(s.Name+": p99", s.P99, 2000, millis, s.Count)
		case hotAge:
			r.target(s.Name+": p99", s.P99, 3000, millis, s.Count)
		}
	}
}

func (r *Report) judgeLoad() {
	if u := r.Upload; u != nil {
		r.target("busiest peer's upload over 10 s", u.Busiest, uploadLimit, kbits, len(u.peaks))
		for _, e := range r.record.Events {
			if e.Doubled != 0 {
				rate, samples := u.busiestIn(e.Doubled, e.To+uploadWindow)
				r.target("the same, once the event has doubled", rate, uploadLimit, kbits, samples)
			}
		}
	}
	if s := r.Stores; s != nil {
		r.target("fullest store against the mean", ratio(s.Fullest, s.Mean), 10, times, len(s.sizes))
	}
}

func (r *Report) phase(name history.PhaseName) (history.Phase, bool) {
	i := slices.IndexFunc(r.record.Phases, func(p history.Phase) bool { return p.Name == name })
	if i < 0 {
		return history.Phase{}, false
	}
	return r.record.Phases[i], true
}

func (r *Report) judgeRepair() {
	const restoreWithin = time.Minute
	var slowest Number
	var lost, sent int64
	judged := 0
	for _, loss := range r.record.Losses {
		lost += loss.Bytes
		if loss.Restored {
			slowest, judged = max(slowest, Number(loss.Took.Seconds())), judged+1
		} else if loss.Took >= restoreWithin {
			slowest, judged = infinite, judged+1
		}
	}
	r.target("slowest return to 5 copies after a loss", slowest, Number(restoreWithin.Seconds()), seconds, judged)

	churn, phased := r.phase(history.Churn)
	if lost > 0 && len(r.record.Uploads) > 0 {
		// Repair of the last losses goes on after the traffic.
		eachUpload(r.record, churn.From, check.Never, func(u history.Upload, _ time.Duration) { sent += int64(u.Repair) })
		limit := Number(1.5)
		if r.Run.Naps {
			limit = 4
		}
		r.target("bytes of repair against bytes lost", ratio(sent, lost), limit, times, len(r.record.Losses))
	}

	if steady, ok := r.phase(history.Steady); ok && phased {
		during := func(p history.Phase) Spread {
			return r.spread("", func(out check.Outcome) bool { return isOrdinary(out) && out.Due >= p.From && out.Due < p.To })
		}
		before, after := during(steady), during(churn)
		rise := ratio(after.P99, before.P99)
		if !before.P99.finite() {
			rise = infinite
		}
		r.target("search p99 with churn against without", rise, 1.1, times, min(before.Count, after.Count))
	}
}

// judgeUpkeep takes the mean peer, since upkeep comes in lumps that are further
// apart than an idle phase is long.
func (r *Report) judgeUpkeep() {
	idle, ok := r.phase(history.Idle)
	if !ok {
		return
	}
	type usage struct {
		bytes   int64
		span    time.Duration
		samples int
	}
	var storing, client usage
	clientOnly := peersWhere(r.record, func(m history.Member) bool { return m.ClientOnly })
	eachUpload(r.record, idle.From, idle.To, func(u history.Upload, span time.Duration) {
		of := &storing
		if clientOnly[u.Peer] {
			of = &client
		}
		*of = usage{of.bytes + u.Total(), of.span + span, of.samples + 1}
	})
	r.target("idle upload of a storing peer", inKbits(storing.bytes, storing.span), 8, kbits, storing.samples)
	r.target("idle upload of a client-only peer", ratio(Number(client.bytes)/1e6, Number(client.span.Hours()/24)), 10, mbPerDay, client.samples)
}

func (r *Report) judgeProcesses() {
	if r.Run.Load > 1 {
		return
	}
	hostile := peersWhere(r.record, isHostile)
	var memory, cpu Number
	honest := 0
	for _, p := range r.record.Processes {
		if !hostile[int32(p.Peer)] {
			memory = max(memory, Number(p.DirtyBytes)/1e6)
			cpu = max(cpu, ratio(inMillis(p.CPU), Number(p.Span.Seconds())))
			honest++
		}
	}
	r.target("most private dirty memory of a peer process", memory, 12, megabytes, honest)
	r.target("most CPU of a peer process", cpu, 4, msPerSec, honest)
}
