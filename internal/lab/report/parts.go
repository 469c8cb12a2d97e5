package report

import (
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/lab/check"
	"github.com/murmur-search/murmur/internal/lab/history"
	"github.com/murmur-search/murmur/internal/lab/scenario"
)

// part chooses requests by their peer and by when they were due.
type part func(peer int, due time.Duration) bool

func during(from, to time.Duration) part {
	return func(_ int, due time.Duration) bool { return from <= due && due < to }
}

func only[T any](list []T, keep func(T) bool) (kept []T) {
	for _, item := range list {
		if keep(item) {
			kept = append(kept, item)
		}
	}
	return kept
}

func ofClass(classes ...check.Class) func(check.Outcome) bool {
	return func(out check.Outcome) bool { return slices.Contains(classes, out.Class) }
}

func isWhole(out check.Outcome) bool { return !out.Partial && !out.Lacking && !out.Failed }

func (r *Report) answersIn(in part) []check.Outcome {
	return only(r.result.Answers, func(out check.Outcome) bool { return out.Class != "" && in(out.Peer, out.Due) })
}

// judgePart holds some of the requests to the storm's targets.
func (r *Report) judgePart(name string, in part) {
	saves := only(r.result.Saves, func(s check.Save) bool { return in(s.Peer, s.Due) })
	p := &Report{Run: r.Run, result: &check.Result{Answers: r.answersIn(in), Saves: saves}}
	p.Answers = countAnswers(p.result.Answers)
	p.measureWaits()
	p.judgeRequests()
	for _, t := range p.Targets {
		t.Name = name + ", " + t.Name
		r.Targets = append(r.Targets, t)
	}
}

func (r *Report) judgeWhole(name string, answers []check.Outcome, least Number) {
	r.targetAtLeast(name, ratio(len(only(answers, isWhole)), len(answers)), least, share, len(answers))
}

func (r *Report) judgeSaved(name string, keep func(check.Write) bool, least Number) {
	writes := only(r.result.Attended, keep)
	saved := only(writes, func(w check.Write) bool { return w.Wait <= check.AttendedFor })
	r.targetAtLeast(name, ratio(len(saved), len(writes)), least, share, len(writes))
}

func (r *Report) judgeBlackout(blackout history.Phase) {
	const postsResume = 15 * time.Minute
	// Stalls and naps go on, so these ranges have the storm's allowance of flags.
	surveyed := only(r.answersIn(during(blackout.From+check.MendWithin, blackout.To)),
		ofClass(check.Class(history.KeptMajority)))
	r.judgeWhole("whole answers of ranges that kept their majority, from 60 s after the loss", surveyed, 0.995)
	late := during(blackout.From+postsResume, blackout.To-check.AttendedFor)
	r.judgeSaved("posts saved within 30 s, from 15 min after the loss",
		func(w check.Write) bool { return !w.IsDelete && late(w.Peer, w.Due) }, 0.95)
	r.judgePart("from 60 s after the return", during(blackout.To+check.MendWithin, r.Run.Duration))
}

func hasBadLink(m history.Member) bool { return m.Thin || m.SlowTrip > 0 }

func (r *Report) judgeLinks() {
	bad := peersWhere(r.record, hasBadLink)
	r.judgePart("on ordinary links", func(peer int, _ time.Duration) bool { return !bad[int32(peer)] })

	slow := struckBy(r.record, history.SlowLink)
	mild := peersWhere(r.record, func(m history.Member) bool { return m.SlowTrip == scenario.ShortestJump })
	r.judgeWhole("whole answers, from a jump to a round trip of 700 ms on",
		r.answersIn(func(peer int, due time.Duration) bool { return mild[int32(peer)] && slow(peer, due) }), 0.99)
	r.judgeSaved("posts and deletes saved within 30 s, on slow links",
		func(w check.Write) bool { return slow(w.Peer, w.Due) }, 0.99)
	thin := peersWhere(r.record, func(m history.Member) bool { return m.Thin })
	r.judgeSaved("posts and deletes saved within 30 s, on thin links",
		func(w check.Write) bool { return thin[int32(w.Peer)] }, 0.99)
}

// struckBy is the spans in which peers had one kind of fault.
func struckBy(record *history.Record, kind string) part {
	faults := map[int][]history.Fault{}
	for _, f := range only(record.Faults, func(f history.Fault) bool { return f.Kind == kind }) {
		for _, peer := range f.Peers {
			faults[peer] = append(faults[peer], f)
		}
	}
	return func(peer int, due time.Duration) bool {
		return slices.ContainsFunc(faults[peer], func(f history.Fault) bool { return f.At <= due && due < f.Until })
	}
}

// judgeTasks judges the clients that did only one thing.
func (r *Report) judgeTasks() {
	const silence = 5 * time.Minute
	limits := map[history.GaugeName]Number{history.QuietWatch: 1, history.AuthorsWatch: 5, history.BurstDelay: 150}
	for _, g := range r.Gauges {
		if limit, ok := limits[g.Name]; ok {
			r.target(string(g.Name), g.Mean, limit, plain, 1)
		} else if g.Name == history.IdleSilence && r.Run.Duration > silence {
			r.targetAtLeast(string(g.Name), g.Mean, Number(silence.Seconds()), plain, 1)
		}
	}
}
