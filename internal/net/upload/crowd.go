package upload

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// An answer takes the pages of four holders. If each served another part of a crowd, they would serve nobody. So all
// rank its readers alike, and an answer must leave credit for what the readers before it ask.

const (
	// maxCrowds is the number of topics whose readers are counted. A new one takes the place of the smallest.
	maxCrowds = 16
	// crowdMemory is the mean age of what is counted. Unlike recent it fades evenly, or holders would disagree.
	crowdMemory = time.Second
	// crowdSpan is the time for which credit is kept. A crowd that takes the whole budget must leave less than a peer
	// has when it begins to mark its answers, or it would refuse readers and still send spare pages.
	crowdSpan = 250 * ms
	// askBytes is what an ask counts for in recent, and oftenAsked how much of that keeps a sender out of the crowd.
	askBytes, oftenAsked = 64, 3 * 64
)

// crowd is the readers of one topic.
type crowd struct {
	topic uint64
	// asked counts those that were refused too.
	asked, answered, bytes float64
}

type crowds struct {
	all []crowd
	at  time.Duration
}

func (cs *crowds) fade(now time.Duration) {
	kept := math.Exp(-float64(max(now-cs.at, 0)) / float64(crowdMemory))
	for i := range cs.all {
		c := &cs.all[i]
		c.asked, c.answered, c.bytes = kept*c.asked, kept*c.answered, kept*c.bytes
	}
	cs.at = max(now, cs.at)
}

func (cs *crowds) find(topic uint64) *crowd {
	if i := slices.IndexFunc(cs.all, func(c crowd) bool { return c.topic == topic }); i >= 0 {
		return &cs.all[i]
	}
	return nil
}

func (cs *crowds) noteAsk(now time.Duration, topic uint64) {
	if cs.fade(now); cs.find(topic) == nil {
		slices.SortFunc(cs.all, func(a, b crowd) int { return cmp.Compare(b.asked, a.asked) })
		cs.all = append(cs.all[:min(len(cs.all), maxCrowds-1)], crowd{topic: topic})
	}
	cs.find(topic).asked++
}

func (cs *crowds) noteAnswer(w Work) {
	if c := cs.find(w.Topic); c != nil {
		c.answered, c.bytes = c.answered+1, c.bytes+float64(w.Bytes)
	}
}

// demand is the bytes a second that would answer all of a topic's readers.
func (cs *crowds) demand(topic uint64) float64 {
	c := cs.find(topic)
	if c == nil || c.answered == 0 {
		return 0
	}
	return c.asked / crowdMemory.Seconds() * c.bytes / c.answered
}

// asker names, in recent, the asks that a sender or its host has made about a topic.
func (w Work) asker() uint64 {
	if w.countsByHost() {
		return ^w.hostsTopic()
	}
	return ^(w.Sender ^ w.Topic)
}

// isInCrowd leaves out a sender that comes again and again, and a host that does.
func (s *Scheduler[T]) isInCrowd(w Work) bool {
	return w.Rank > 0 && s.recent.of(w.Share, w.asker()) <= oftenAsked
}

// Asked counts ranked work in its crowd, whether or not it will be answered.
func (s *Scheduler[T]) Asked(now time.Duration, w Work) {
	if w.Rank == 0 || s.unlimited {
		return
	}
	s.advance(now)
	if s.recent.add(w.Share, w.asker(), askBytes); s.isInCrowd(w) {
		s.crowds.noteAsk(now, w.Topic)
	}
}

// keptForCrowd is the credit that ranked work must leave to the readers before it.
func (s *Scheduler[T]) keptForCrowd(w Work) float64 {
	kept := w.Rank * s.crowds.demand(w.Topic) * crowdSpan.Seconds()
	if kept < s.credit.depth(w.Share)/4 {
		// So few are not why the share is short, and their other holders need this one's references.
		return 0
	}
	return kept
}
