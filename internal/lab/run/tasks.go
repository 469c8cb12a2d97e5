package run

import (
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/lab/history"
	"github.com/murmur-search/murmur/internal/lab/plan"
	"github.com/murmur-search/murmur/internal/lab/workload"
)

const (
	watchedAuthors = 30
	// A burst is so many posts at once, and the next comes after burstGap.
	burstPosts, burstGap = 10, 30 * time.Second
	backlogGap           = 10 * time.Millisecond
)

// doTask has a client do its one thing until the traffic ends, and records what its link showed.
func (c client) doTask() {
	switch c.peer.Task {
	case plan.Idle:
		c.measureSilence()
	case plan.WatchNothing:
		c.measureWatch(history.QuietWatch, "nonews0")
	case plan.WatchAuthors:
		c.measureWatch(history.AuthorsWatch, c.load.AuthorsQuery(c.plan.Rand("watched", 0), watchedAuthors))
	case plan.PostInBursts:
		c.measureBursts()
	case plan.NoTask, plan.Extra:
	}
}

func (c client) measureSilence() {
	c.until(0)
	var longest time.Duration
	for sent, since := c.peer.Host.Sent(), c.now(); c.now() < c.Settings.For && c.sleep(time.Second); {
		if now := c.peer.Host.Sent(); now != sent {
			sent, since = now, c.now()
		}
		longest = max(longest, c.now()-since)
	}
	c.rec.Add(history.Gauge{Name: history.IdleSilence, Value: longest.Seconds()})
}

// measureWatch counts bytes both ways, as a data plan does. The search opens in the warm-up.
func (c client) measureWatch(name history.GaugeName, query string) {
	c.watch(query)
	c.until(0)
	used := func() int64 { return c.peer.Host.Sent() + c.peer.Host.Received() }
	if from, before := c.now(), used(); c.until(c.Settings.For) {
		c.rec.Add(history.Gauge{Name: name, Value: float64(used()-before) / 1e6 / (c.now() - from).Hours()})
	}
}

// measureBursts reads the uplink's queue from the start of each burst until the last of its calls has returned.
func (c client) measureBursts() {
	rng := c.plan.Rand("bursts", 0)
	var delays []time.Duration
	for at := max(0, c.resumed); at < c.Settings.For && c.until(at); at += burstGap {
		returned, author := make(chan struct{}, burstPosts), c.ownAuthor(rng)
		for range burstPosts {
			request := workload.Request{Due: at, Author: author, Text: c.load.Text(rng)}
			c.requests.Go(func() {
				c.write(request, time.Time{})
				returned <- struct{}{}
			})
		}
		for len(returned) < burstPosts && c.sleep(backlogGap) {
			delays = append(delays, c.peer.Host.Backlog())
		}
	}
	if slices.Sort(delays); len(delays) > 0 {
		c.rec.Add(history.Gauge{Name: history.BurstDelay, Value: 1000 * delays[len(delays)*95/100].Seconds()})
	}
}
