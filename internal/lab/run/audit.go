package run

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/lab/check"
	"github.com/murmur-search/murmur/internal/lab/fleet"
	"github.com/murmur-search/murmur/internal/lab/history"
	"github.com/murmur-search/murmur/internal/lab/plan"
	"github.com/murmur-search/murmur/internal/lab/workload"
)

const (
	// dueAfter is a little more than the time in which a saved post must be findable.
	dueAfter = 11 * time.Second
	// calmAfterFaults is how long every peer must look well before the audit: longer
	// than it takes to notice and replace a lost replica.
	calmAfterFaults = 30 * time.Second

	auditWrites = 20
	// AuditWindow is how long the audit of one machine among several may take.
	AuditWindow = time.Minute
)

// audit waits for the healed network to recover. Then writes must work, and
// every post is looked for.
func (r *runner) audit() {
	s := &r.Settings
	if !s.Audit {
		r.wait("awaiting the last answers", s.For+check.Deadline)
		return
	}
	if len(r.Hosts) == 0 && r.needsOperators() {
		r.retireTheLost()
	}
	if len(r.Hosts) > 0 {
		// No machine can see whether the others have recovered.
		r.wait("recovering", s.For+s.Settle)
		defer r.awaitOtherAudits()
	} else if len(r.plan.Faults) > 0 || s.Stalls+s.Sleepers+s.Churn+s.Exodus+s.Blackout+s.Phones > 0 {
		r.settle(calmAfterFaults)
	} else {
		r.settle(time.Second)
	}
	r.auditFrom.Store(int64(r.now()))
	r.auditRound(0)
	if !s.Drill || r.ctx.Err() != nil {
		return
	}
	drill := &strike{runner: r, rng: r.plan.Rand("drill", 0)}
	victims := drill.replicas(2)
	r.recordFault(string(plan.KillTwo), r.now(), 0, "drill", victims...)
	restart := killAll(victims)
	r.auditSearches(1)
	restartAll := killAll(r.fleet.Peers)
	r.recordFault(string(plan.PowerAll), r.now(), r.now(), "drill", r.fleet.Peers...)
	restart()
	restartAll()
	r.settle(calmAfterFaults)
	r.auditRound(2)
}

// settle waits until all peers have looked well for a while. If the settings'
// patience ends first, the record says who was still in trouble.
func (r *runner) settle(calmFor time.Duration) {
	r.Progress.enter("recovering", int64(r.Settings.Settle/time.Second))
	start := r.now()
	for troubled := start; r.now() < troubled+calmFor && r.sleep(time.Second); {
		r.Progress.advance(1)
		peers := r.fleet.Select(func(p *fleet.Peer) bool { return r.trouble(p) != "" })
		if len(peers) > 0 {
			troubled = r.now()
		}
		if r.now() >= start+r.Settings.Settle {
			for _, p := range peers {
				r.recordFault("not recovered", r.now(), r.now(), r.trouble(p), p)
			}
			return
		}
	}
}

// trouble says what keeps a peer from being well, and is empty if nothing does.
func (r *runner) trouble(p *fleet.Peer) string {
	if p.Gone() || p.Behaviour != "" {
		return ""
	}
	ctx, cancel := context.WithTimeout(r.ctx, time.Second)
	defer cancel()
	switch status, err := p.Status(ctx); {
	case err != nil:
		return err.Error()
	case !status.Ready:
		return "not ready"
	case status.Role == api.CatchingUp:
		return "catching up"
	case status.Outbox > 0:
		return fmt.Sprintf("%d writes in its outbox", status.Outbox)
	}
	return ""
}

func (r *runner) auditRound(round int) {
	r.Progress.enter("audit of writes", 0)
	rng := r.plan.Rand("audit writes", round*r.fleet.Machines()+r.Machine)
	// Sets that are still in doubt ration the rate: nothing in the period in which they re-formed,
	// and then as little as one post an author. Within that, writes have no longer than elsewhere.
	rationed, drawn := r.plan.Beyond && len(r.Hosts) == 0 && r.anyReports("replicas_lost"), map[int]bool{}
	if rationed {
		r.sleep(min(r.header().Period, r.Settings.Settle))
	}
	var writes sync.WaitGroup
	for i := range auditWrites {
		// Machines share no word, or their audits together would be a breaking event.
		text := fmt.Sprintf("audit%x write%dm%[3]d still%[3]d works%[3]d", rng.Uint32(), i, r.Machine)
		request := workload.Request{Due: r.now(), Author: r.ownAuthor(rng), Text: text}
		for rationed && drawn[request.Author] && len(drawn) < r.load.Authors() {
			request.Author = (request.Author + 1) % r.load.Authors()
		}
		drawn[request.Author] = true
		if c, ok := r.auditor(rng.Uint64()); ok {
			writes.Go(func() { c.write(request, time.Time{}) })
		}
	}
	writes.Wait()
	r.sleep(dueAfter)
	r.auditFollows(rng)
	r.auditSearches(round)
	r.auditReceipts()
	r.auditDeletes(rng)
	r.auditEdits()
}

// auditReceipts asks after the posts that were pending. A receipt may take a search, and asking one
// after another would give the last posts many more minutes to be saved.
func (r *runner) auditReceipts() {
	var polls errgroup.Group
	polls.SetLimit(r.auditWidth())
	for _, p := range r.posts.all() {
		c := client{runner: r, peer: p.origin, auditing: true}
		if session := p.origin.Session(); p.pending && session != nil && session.Generation == p.generation {
			polls.Go(func() error {
				// A stop would mark it as away, and so take every slow post out of the waits.
				if poll := c.poll(p.id); r.ctx.Err() == nil {
					r.rec.Add(poll)
				}
				return nil
			})
		}
	}
	_ = polls.Wait() // failures are in the record
}

// auditWidth is few enough requests at once that the audit is no test of overload, neither of the peers nor of a machine that they fill.
func (r *runner) auditWidth() int {
	return max(2, min(len(r.fleet.Peers)/8, 32+len(r.fleet.Peers)/64))
}

// auditDeletes repeats the deletes that nobody has heard to be saved. Only a post that was saved at
// once is sure to be on its author's shard, and only within the promise.
func (r *runner) auditDeletes(rng *rand.Rand) {
	var deletes sync.WaitGroup
	defer deletes.Wait()
	for _, d := range r.deletions.all() {
		if d.saved.Load() || d.pending || r.plan.Beyond {
			continue
		}
		if c, ok := r.auditor(rng.Uint64()); ok {
			deletes.Go(func() {
				for end := r.now() + dueAfter; r.now() < end && r.ctx.Err() == nil; {
					if c.remove(r.now(), d.author, d.id).State != history.Pending {
						return
					}
				}
			})
		}
	}
}

func (r *runner) auditor(pick uint64) (client, bool) {
	c, ok := r.member(pick)
	c.auditing = true
	return c, ok
}

func (r *runner) isAuditOver() bool {
	return r.ctx.Err() != nil || len(r.Hosts) > 0 && r.now() > r.Settings.For+r.Settings.Settle+AuditWindow-dueAfter
}

func (r *runner) auditSearches(round int) {
	rng := r.plan.Rand("audit searches", round*r.fleet.Machines()+r.Machine)
	finds, ordinary := r.findQueries(rng), r.load.AuditQueries(r.Settings.AuditSearches, r.Machine)
	if r.Settings.AuditPages == 0 {
		ordinary = append(ordinary, r.load.BusyTerms()...)
	}
	r.Progress.enter("audit of searches", int64(len(finds)+len(ordinary)))
	var searches errgroup.Group
	searches.SetLimit(r.auditWidth())
	for i, query := range slices.Concat(finds, ordinary) {
		c, ok := r.auditor(rng.Uint64())
		if !ok || r.isAuditOver() {
			break
		}
		pages := 1
		if i >= len(finds) {
			pages = r.Settings.AuditPages
		}
		searches.Go(func() error {
			c.readPages(c.now(), query, pages)
			r.Progress.advance(1)
			return nil
		})
	}
	_ = searches.Wait() // failures are in the record
}

// findQueries looks for each post of the run, deleted ones too, and for a sample of the past.
func (r *runner) findQueries(rng *rand.Rand) []string {
	posts := r.posts.all()
	rng.Shuffle(len(posts), func(i, j int) { posts[i], posts[j] = posts[j], posts[i] })
	if most := r.Settings.AuditPosts; most > 0 {
		posts = posts[:min(most, len(posts))]
	}
	if loaded := r.load.Past.Posts; loaded > 0 {
		for range r.Settings.AuditSearches {
			past := r.load.Past.Post(rng.IntN(loaded))
			posts = append(posts, post{text: past.Text, time: past.Time})
		}
	}
	var queries []string
	for _, p := range posts {
		if query, ok := workload.FindQuery(p.text, p.time); ok {
			queries = append(queries, query)
		}
	}
	edits := r.edits.all()
	if most := r.Settings.AuditPosts; most > 0 {
		edits = edits[:min(most, len(edits))]
	}
	for _, e := range edits {
		queries = append(queries, e.queries...)
	}
	return queries
}

// readPages reads that many pages, or all of them if pages is 0.
func (c client) readPages(due time.Duration, query string, pages int) {
	request := api.Request{Query: query}
	if pages == 0 {
		request.Limit = api.MaxLimit
	}
	for page := 1; ; page, due = page+1, c.now() {
		next := c.search(due, request, "").Answer.Next
		if next == "" || next == request.Cursor || page == pages {
			return
		}
		request.Cursor = next
	}
}
