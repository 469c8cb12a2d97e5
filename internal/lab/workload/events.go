package workload

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/murmur-search/murmur/internal/lab/history"
)

// Event makes a hashtag hot for a while. Events may overlap, and may share a tag.
type Event struct {
	Tag      string // in lower case, with its #; empty for an invented one
	From, To time.Duration
	DoubleAt time.Duration // from when its rates are twice as high; zero for never

	// SearchShare and PostShare are taken out of the ordinary traffic.
	SearchShare, PostShare float64
	// SearchRate and PostRate, a second in the whole network, come on top of it.
	SearchRate, PostRate float64
}

// StormEvent is the storm's: a new tag takes 40% of searches and 30% of posts.
func StormEvent(from, to time.Duration) Event {
	return Event{From: from, To: to, SearchShare: 0.4, PostShare: 0.3}
}

// AbsoluteEvent is the storm's event at the rates that 400,000 peers would give it.
func AbsoluteEvent(from, to time.Duration) Event {
	return Event{From: from, To: to, SearchRate: 12_000, PostRate: 1_500}
}

// UntidyEvents fills a run with overlapping events: one that cools and flares
// again, one only read, one only written, and one that lasts seconds.
func UntidyEvents(run time.Duration) []Event {
	tenth := run / 10
	return []Event{
		{Tag: "#flaring1", From: tenth, To: 3 * tenth, SearchShare: 0.3, PostShare: 0.3},
		{Tag: "#flaring1", From: 7 * tenth, To: run, SearchShare: 0.3, PostShare: 0.3},
		{From: 2 * tenth, To: 6 * tenth, SearchShare: 0.2},
		{From: 2 * tenth, To: 8 * tenth, PostShare: 0.3},
		{From: 5 * tenth, To: 5*tenth + min(5*time.Second, tenth), SearchShare: 0.4, PostShare: 0.3},
	}
}

func (w *Workload) settleEvents() error {
	w.cfg.Events = slices.Clone(w.cfg.Events)
	for i := range w.cfg.Events {
		e := &w.cfg.Events[i]
		if e.Tag == "" {
			// The digits keep it apart from every invented word.
			e.Tag = "#" + word(inventedWords+w.random(forTags, i).IntN(inventedWords)) + strconv.Itoa(i+1)
		}
		switch {
		case !strings.HasPrefix(e.Tag, "#") || !isOneWord(e.Tag):
			return fmt.Errorf("the event's tag %q is not one hashtag in lower case", e.Tag)
		case e.From < 0 || e.To <= e.From || e.DoubleAt != 0 && (e.DoubleAt < e.From || e.DoubleAt >= e.To):
			return fmt.Errorf("the event %s must start, double if it does, and end, in that order", e.Tag)
		case !(min(e.SearchShare, e.PostShare, e.SearchRate, e.PostRate) >= 0) || max(e.SearchShare, e.PostShare) > 1:
			return fmt.Errorf("the event %s needs shares from 0 to 1, and no negative rate", e.Tag)
		}
	}
	return nil
}

// Events gives the run's events as the history wants them.
func (w *Workload) Events() []history.Event {
	var events []history.Event
	for _, e := range w.cfg.Events {
		events = append(events, history.Event{
			Tag: e.Tag, From: e.From, To: e.To, Doubled: e.DoubleAt,
			Read: e.SearchShare+e.SearchRate > 0, Written: e.PostShare+e.PostRate > 0,
		})
	}
	return append(events, w.surgeEvents()...)
}

// hotTag gives the tag of the event whose share a draw from 0 to 1 falls in.
func (w *Workload) hotTag(at time.Duration, draw float64, share func(Event) float64) string {
	for _, e := range w.cfg.Events {
		if at >= e.From && at < e.To {
			if draw -= share(e); draw < 0 {
				return e.Tag
			}
		}
	}
	return ""
}
