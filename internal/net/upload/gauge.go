package upload

import (
	"slices"
	"time"
)

const (
	// witnesses is how many samples prove a speed, unless there are only few. Slower ones prove nothing,
	// since the path or the partner may be the cause.
	witnesses, few = 2, 4
	// linkShare is the part of a link that the budget takes. The rest is for the bursts that the ceiling allows.
	linkShare = 0.8
	// A lost message raises the doubt by lossWeight and any other lowers it by one, so it grows beyond an eighth lost.
	lossWeight, enoughDoubt = 7, 4 * 7
)

// Sample is a partner's answer to two datagrams that left together. Both figures are in bytes a second.
type Sample struct {
	// Speed is that at which they arrived, and zero if one did not.
	Speed float64
	// Budget is the partner's own.
	Budget float64
}

// Reading is what a round of samples has shown.
type Reading struct {
	// Settled says that the budget now fits the link. Otherwise it takes another round.
	Settled bool
	// Lowered says that the budget is less than was set.
	Lowered bool
	// Proven says that the samples show a speed. Otherwise the link may be wide, and lose much for a while.
	Proven bool
	// OfUsual is the budget as a part of most partners', or of what was set if that is less.
	OfUsual float64
}

// gauge tells when the link is worth measuring. Loss and delay have other causes too, so they set no budget.
type gauge struct {
	// A few small requests can slip between the bursts that overflow a link. Any caller can feign the loss of replies.
	requests, replies doubt
	// roundAt is when the last round began.
	roundAt time.Duration
	// level is the budget that the rounds so far have agreed on. The one in force may be less.
	level float64
}

// doubt weighs the messages that were lost against the others. Once it is enough, it stays.
type doubt int

func (d *doubt) note(lost bool) {
	switch {
	case d.isEnough():
	case lost:
		*d += lossWeight
	default:
		*d = max(*d-1, 0)
	}
}

func (d *doubt) isEnough() bool { return *d >= enoughDoubt }

// Replied counts a reply that has left, or that a caller has asked for again.
func (s *Scheduler[T]) Replied(again bool) { s.gauge.replies.note(again) }

// DoubtsLink reports whether answers since the last round suggest that the link carries less than the budget.
func (s *Scheduler[T]) DoubtsLink() bool {
	queues := s.window.cutAt > s.gauge.roundAt && s.LinkRate() < s.Budget()
	return !s.unlimited && (queues || s.gauge.requests.isEnough() || s.gauge.replies.isEnough())
}

// Budget returns the bytes a second that the shares divide.
func (s *Scheduler[T]) Budget() float64 { return s.credit.bytesPerSecond }

// LinkIsThin reports whether samples have shown that the link carries less than the budget that was set.
func (s *Scheduler[T]) LinkIsThin() bool { return s.Budget() < s.ceiling.bytesPerSecond }

// BeginRound forgets the doubts so far, which a round of samples is about to answer.
func (s *Scheduler[T]) BeginRound(now time.Duration) {
	s.gauge = gauge{roundAt: now, level: s.gauge.level}
}

// MakeRoom follows each pair of a round. A link that is full passes no pair, so while messages are lost the budget
// halves, though not below what any sample has shown. The end of the round undoes that.
func (s *Scheduler[T]) MakeRoom(now time.Duration, samples []Sample) {
	s.advance(now)
	budget := s.Budget()
	if s.gauge.requests > 0 || s.gauge.replies > 0 {
		budget /= 2
	}
	s.credit.resize(min(max(budget, provenBudget(samples, 1), leastRate), s.gauge.level))
}

// ProvesBudget reports whether the samples show that the link carries all that was set, so that no more are needed.
func (s *Scheduler[T]) ProvesBudget(samples []Sample) bool {
	return provenBudget(samples, witnesses) >= s.ceiling.bytesPerSecond
}

// FitLink moves the level towards what a round of samples proves. One round at most halves or doubles it, so that
// neither bad luck nor a few liars get far. Until the next, the budget is also held to its quickest witness.
func (s *Scheduler[T]) FitLink(now time.Duration, samples []Sample) Reading {
	s.advance(now)
	set, before := s.ceiling.bytesPerSecond, s.gauge.level
	if len(samples) == 0 && !s.gauge.requests.isEnough() { // that is a cut or a pause
		s.credit.resize(before)
		return Reading{Lowered: before < set}
	}
	proven := provenBudget(samples, witnesses)
	// A pause or an outage cuts the window to the little that an idle peer sends, and nothing idle would widen it again.
	s.window.bytesPerSecond = max(s.window.bytesPerSecond, min(proven/linkShare, firstRate))
	if len(samples) <= few {
		proven = provenBudget(samples, 1)
	}
	fitting := min(max(proven, leastRate), set)
	level := min(max(fitting, before/2), 2*before)
	budget := level
	if provenBudget(samples, witnesses) > 0 {
		budget = min(level, max(provenBudget(samples, 1), leastRate))
	}
	s.gauge.level = level
	s.credit.resize(budget)
	usual := highest(samples, len(samples)/2+1, func(s Sample) float64 { return s.Budget })
	return Reading{
		Settled: level == fitting, Lowered: level < set, Proven: proven > 0,
		OfUsual: level / min(max(usual, level), set),
	}
}

func provenBudget(samples []Sample, by int) float64 {
	return linkShare * highest(samples, by, func(s Sample) float64 { return s.Speed })
}

// highest returns the greatest figure that n samples reach, or zero if there are fewer.
func highest(samples []Sample, n int, figure func(Sample) float64) float64 {
	figures := make([]float64, max(len(samples), n))
	for i, s := range samples {
		figures[i] = figure(s)
	}
	slices.Sort(figures)
	return figures[len(figures)-n]
}
