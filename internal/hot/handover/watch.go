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
	// MayRelieve says that the term gets more lanes if these are short of upload.
	MayRelieve bool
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
	// New lanes are counted first, or a burst that is over would get more.
	watch.MayRelieve = !w.JustWidened(now) && w.widthFor(shortLoad*w.rate) > watch.Lanes.Width
	next := watch.Lanes.Range.Last() + 1
	watch.renews = next <= posting.OrderAt(now.Add(renewingWatches*watch.Again)) && shard.WidthAt(held, next) == 0
	return watch
}

// Sight is what a Watch found: that the lanes are short of upload, or else the term's rate if it was counted.
// Lanes that are short look the cooler the worse they fare, since their writers back off.
type Sight struct {
	Short, Counted bool
	Rate           float64
}

// Saw ends a watch. It returns the lanes to propose: more if the term needs them, and the next epoch's unless it is
// known to have cooled.
func (w *Heat) Saw(watch Watch, sight Sight, now time.Time) (propose []shard.Handover) {
	width, epoch, hot := watch.Lanes.Width, watch.Lanes.Range, true
	if sight.Counted {
		// Only a count that calls for more lanes is confirmed. Any other is one lane's, and shortage would double its
		// error, so it raises the rate only by as much as it has looked.
		if sight.Rate > w.rate && sight.Rate <= w.LanesRate(width) {
			sight.Rate = w.rate + (sight.Rate-w.rate)*watch.Look.Seconds()/WatchEvery.Seconds()
		}
		// Two liars could be behind the count of a single lane.
		w.rate = min(sight.Rate, flareWidth*w.LanesRate(width))
		hot = w.rate >= coolShare*w.HomeRate
	}
	if w.short = sight.Short || w.short && hot; sight.Counted || sight.Short {
		load := w.rate
		if w.short {
			load *= shortLoad
		}
		w.measured, width = now, w.widthFor(load)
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
