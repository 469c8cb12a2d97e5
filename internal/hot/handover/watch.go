package handover

import (
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
)

const (
	// WatchEvery is the pause between two counts of a term's lanes.
	WatchEvery = 4 * time.Second
	// New lanes are counted more often, since the first estimate of a flare is too low.
	watchNewEvery = time.Second
	// newFor is how long that lasts.
	newFor = 8 * time.Second
	// A term that is still hot gets its next lanes in the last watches of an epoch.
	renewingWatches = 3
	openedAhead     = renewingWatches*WatchEvery + posting.ClockSlack
)

// Watch is one look at a term's lanes. Writers skip the home, so only that tells how hot the term is.
type Watch struct {
	// Lanes are those that take new posts.
	Lanes shard.Handover
	// Look is how far back arrivals are counted, or 0 if the lanes are too new. Again is the pause until the next watch.
	Look, Again time.Duration
	// renews says that the next epoch is near, and has no width yet.
	renews bool
}

// Watch plans a look at a term that has lanes now. It reaches back no further than the present width does.
func (w *Heat) Watch(held []shard.Handover, now time.Time) Watch {
	order, age := posting.OrderAt(now), now.Sub(w.widened).Abs()
	watch := Watch{Lanes: shard.Lanes(order, shard.WidthAt(held, order)), Again: WatchEvery}
	if age < newFor {
		watch.Again = watchNewEvery
	}
	if look := min(WatchEvery, age, now.Sub(posting.FirstAt(watch.Lanes.Range.Start).Time())); look >= leastSpan {
		watch.Look = look
	}
	next := watch.Lanes.Range.Last() + 1
	watch.renews = next <= posting.OrderAt(now.Add(renewingWatches*watch.Again)) && shard.WidthAt(held, next) == 0
	return watch
}

// Saw ends a watch, which may have counted the term's rate. It returns the lanes to propose: more if the term needs
// them, and the next epoch's unless it is known to have cooled.
func (w *Heat) Saw(watch Watch, rate float64, counted bool, now time.Time) (propose []shard.Handover) {
	width, epoch, hot := watch.Lanes.Width, watch.Lanes.Range, true
	if counted {
		// Only a count that calls for more lanes is confirmed. Any other is one lane's, so it raises the rate only by
		// as much as it has looked.
		if rate > w.rate && rate <= w.LanesRate(width) {
			rate = w.rate + (rate-w.rate)*watch.Look.Seconds()/WatchEvery.Seconds()
		}
		// Two liars could be behind the count of a single lane.
		w.rate = min(rate, flareWidth*w.LanesRate(width))
		w.measured, width, hot = now, w.widthFor(w.rate), w.rate >= coolShare*w.HomeRate
	}
	if width > watch.Lanes.Width {
		propose = append(propose, shard.Lanes(epoch.Start, width))
	}
	if watch.renews && hot {
		propose = append(propose, shard.Lanes(epoch.Last()+1, width))
	}
	return propose
}

// Arrivals are the times at which a lane's latest posts came to one of its replicas. To count them by their dates would
// make a lane look the cooler the further its writers have fallen behind.
type Arrivals struct {
	times []time.Duration
	// opened is when the first came.
	opened *time.Duration
}

// Note counts a post that has come by any way, unless it is older than the lane. A home drains the posts of many
// seconds within a few, which would pass for a flare.
func (a *Arrivals) Note(age, now time.Duration) {
	if !a.predates(age, now) {
		a.add(now)
	}
}

// NoteHeldUp counts one that Note has left out, since its own writer has brought it.
func (a *Arrivals) NoteHeldUp(age, now time.Duration) {
	if a.predates(age, now) {
		a.add(now)
	}
}

func (a *Arrivals) predates(age, now time.Duration) bool {
	if a.opened == nil {
		a.opened = new(now)
	}
	return now-age < *a.opened
}

func (a *Arrivals) add(now time.Duration) {
	a.times = append(a.times[len(a.times)-a.Within(WatchEvery, now):], now)
}

// Within returns how many have come in the last span, which is WatchEvery at most.
func (a *Arrivals) Within(span, now time.Duration) int {
	older, _ := slices.BinarySearch(a.times, now-span)
	return len(a.times) - older
}
