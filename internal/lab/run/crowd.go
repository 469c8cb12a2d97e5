package run

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/lab/check"
	"github.com/murmur-search/murmur/internal/lab/fleet"
	"github.com/murmur-search/murmur/internal/lab/history"
	"github.com/murmur-search/murmur/internal/lab/plan"
	"github.com/murmur-search/murmur/internal/lab/workload"
)

const (
	// The time between two requests of each kind, in a network of any size.
	postGap, deleteGap, renameGap = 800 * time.Millisecond, 4 * time.Second, 5 * time.Second
	searchGap, lookupGap          = 200 * time.Millisecond, 2 * time.Second
	floodGap                      = time.Second

	// Words are few enough to be written on several sides, and many enough that a page holds all of a word's posts.
	crowdWords, wordsInPost = 120, 3
	renamers                = 8
	// recentPosts is how many of the latest saved posts half of the searches aim at.
	recentPosts = 40
	// A sweep takes sweepTime, and is repeated after sweepGap while flags outlast their limit.
	sweepTime, sweepGap = 3 * time.Second, 20 * time.Second
)

// crowd is the clients of a sequence of cuts. Each request goes to any side with the same chance, however small it is.
type crowd struct {
	*cutter
	// saved is the posts that were saved at once, in that order.
	saved ledger[post]
	// flooding counts the flooder's posts that are not yet saved or refused, on each side.
	flooding [plan.Sides]atomic.Int64
}

func crowdWord(i int) string { return fmt.Sprintf("word%dx", i) }

// The flooder and the renamers come after the workload's authors.
func (c *crowd) flooder() int               { return c.load.Authors() }
func (c *crowd) renamer(rng *rand.Rand) int { return c.flooder() + 1 + rng.IntN(renamers) }

// start has the crowd write until the last stage, and read for as long after that as flags may last.
func (c *crowd) start() {
	writing, reading := c.Settings.For, c.Settings.For+check.MendWithin
	c.every("posts", postGap, writing, c.post)
	c.every("deletes", deleteGap, writing, c.delete)
	c.every("renames", renameGap, writing, c.rename)
	c.every("flood", floodGap, writing, func(client, *rand.Rand) { c.flood() })
	c.every("searches", searchGap, reading, c.search)
	c.every("lookups", lookupGap, reading, c.lookUp)
}

// every starts a request after each gap, whatever became of the others.
func (c *crowd) every(purpose string, gap, until time.Duration, request func(client, *rand.Rand)) {
	c.requests.Go(func() {
		for i := 0; c.sleep(gap) && c.now() < until; i++ {
			rng := c.plan.Rand(purpose, i)
			if member, ok := c.anyone(rng); ok {
				c.requests.Go(func() { request(member, rng) })
			}
		}
	})
}

func (c *crowd) anyone(rng *rand.Rand) (client, bool) {
	sides := *c.sides.Load()
	for _, side := range rng.Perm(len(sides)) {
		if member, ok := c.firstAwake(sides[side], rng.IntN(len(sides[side]))); ok {
			return member, true
		}
	}
	return client{}, false
}

func (c *crowd) firstAwake(side []*fleet.Peer, from int) (client, bool) {
	for i := range side {
		if p := side[(from+i)%len(side)]; p.Usable() {
			return client{runner: c.runner, peer: p}, true
		}
	}
	return client{}, false
}

func (c *crowd) post(member client, rng *rand.Rand) {
	var words []string
	for _, i := range rng.Perm(crowdWords)[:wordsInPost] {
		words = append(words, crowdWord(i))
	}
	request := workload.Request{Due: c.now(), Author: rng.IntN(c.load.Authors()), Text: strings.Join(words, " ")}
	if p, ok := member.write(request, time.Time{}); ok && !p.pending {
		c.saved.add(p)
	}
}

func (c *crowd) delete(member client, rng *rand.Rand) {
	if saved := c.saved.all(); len(saved) > 0 {
		member.removeFully(saved[rng.IntN(len(saved))])
	}
}

func (c *crowd) rename(member client, rng *rand.Rand) {
	member.update(c.now(), c.renamer(rng), workload.Profile{Username: crowdWord(rng.IntN(renamers))})
}

// flood has one author post on every side, faster than the rate. A side that keeps
// a period's worth pending gets no more, or the run would have to wait for them all.
func (c *crowd) flood() {
	for i, side := range *c.sides.Load() {
		member, ok := c.firstAwake(side, 0)
		if !ok || c.flooding[i].Load() >= int64(c.header().Rate) {
			continue
		}
		c.flooding[i].Add(1)
		c.requests.Go(func() {
			defer c.flooding[i].Add(-1)
			request := workload.Request{Due: c.now(), Author: c.flooder(), Text: fmt.Sprintf("flood%dx%d", c.now()/time.Second, i)}
			if p, ok := member.write(request, time.Time{}); ok && p.pending {
				member.retry(p.generation, func() bool { return member.poll(p.id).Receipt.State != history.Pending })
			}
		})
	}
}

func (c *crowd) search(member client, rng *rand.Rand) {
	word := crowdWord(rng.IntN(crowdWords))
	if saved := c.saved.all(); len(saved) > 0 && rng.IntN(2) == 0 {
		word = strings.Fields(saved[len(saved)-1-rng.IntN(min(len(saved), recentPosts))].text)[rng.IntN(wordsInPost)]
	}
	member.search(c.now(), api.Request{Query: word}, "")
}

func (c *crowd) lookUp(member client, rng *rand.Rand) {
	if rng.IntN(2) == 0 {
		member.lookUp(c.now(), api.Request{Query: crowdWord(rng.IntN(renamers))}, "")
	} else {
		member.lookUp(c.now(), api.Request{}, c.keyOf(c.renamer(rng)))
	}
}

// watchRecovery looks for flags and unsaved writes once their time is up, and goes on looking while it finds any.
func (c *crowd) watchRecovery() {
	back := c.now()
	c.sleep(check.MendWithin)
	for c.ctx.Err() == nil {
		c.pollPending()
		unsaved, flagged := c.readOutboxes(), c.sweep(crowdWords+len(c.seated), c.anyone)
		if !unsaved && !flagged || c.now()+sweepGap > back+c.Settings.Settle {
			return
		}
		c.sleep(sweepGap)
	}
}

// pollPending records the receipt of every post that is still pending.
func (c *crowd) pollPending() {
	for _, p := range c.posts.all() {
		if p.pending && p.origin.Awake() {
			if poll := (client{runner: c.runner, peer: p.origin}).poll(p.id); poll.Receipt.State == history.Pending {
				c.rec.Add(poll)
			}
		}
	}
}

// readOutboxes records which peers still have unsaved writes, and reports whether any has.
func (c *crowd) readOutboxes() bool {
	peers := c.fleet.Select(func(p *fleet.Peer) bool {
		status, err := p.Status(c.ctx)
		return err == nil && status.Outbox > 0 && status.Outbox > c.overtakenEdits(p)
	})
	if len(peers) > 0 {
		c.recordFault(check.UnsavedWrites, c.now(), c.now(), "", peers...)
	}
	return len(peers) > 0
}

// overtakenEdits counts a peer's changes of profiles that wait for their users, since another device's came first.
func (c *crowd) overtakenEdits(p *fleet.Peer) int {
	session := p.Session()
	if session == nil {
		return 0
	}
	pending, _ := session.Client.Pending(c.ctx) // an error excuses none
	held := map[string]int{}
	for _, write := range pending {
		if write.Held == api.ByProfile {
			held[write.Key]++
		}
	}
	excused := 0
	for key, n := range held {
		excused += min(n, check.MayBeOvertaken(c.updates.all(), p.Index, key))
	}
	return excused
}

// sweepSides searches for every word on each side, since a side may be wrong about only a few ranges.
func (c *crowd) sweepSides() {
	for _, side := range *c.sides.Load() {
		c.requests.Go(func() {
			c.sweep(crowdWords, func(rng *rand.Rand) (client, bool) { return c.firstAwake(side, rng.IntN(len(side))) })
		})
	}
}

// sweep searches for so many words, and reports whether any answer was flagged. Those past the
// crowd's are never written, and serve to meet more ranges.
func (c *crowd) sweep(words int, reader func(*rand.Rand) (client, bool)) bool {
	var searches sync.WaitGroup
	rng, flagged := c.plan.Rand("sweep", int(c.now()/time.Second)), make([]bool, words)
	for i := range flagged {
		if member, ok := reader(rng); ok && c.sleep(sweepTime/time.Duration(words)) {
			searches.Go(func() { flagged[i] = member.search(c.now(), api.Request{Query: crowdWord(i)}, "").Answer.Partial })
		}
	}
	searches.Wait()
	return slices.Contains(flagged, true)
}
