// Package publish is the writing side of a peer: a durable outbox whose records are admitted by
// their author's replicas and then saved on a quorum of each of their shards.
package publish

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/network"
	"github.com/murmur-search/murmur/internal/posting"
	"github.com/murmur-search/murmur/internal/quorum"
	"github.com/murmur-search/murmur/internal/store"
	"github.com/murmur-search/murmur/internal/text"
)

const (
	// patience is how long a caller waits for a write before it is told that it is pending.
	patience = 2 * time.Second
	// futureSlack forgives a caller whose clock is a little ahead, within what replicas accept.
	futureSlack = posting.ClockSlack / 2
)

// Config is what a publisher is made of.
type Config struct {
	*quorum.Client
	Rules    network.Rules
	Store    store.Store
	Verifier *posting.Verifier
	Log      *slog.Logger
	// Rand must be safe for concurrent use.
	Rand *rand.Rand
	// Signer returns the local identity with a key.
	Signer func(posting.Key) (posting.Signer, bool)
	// Shared reports whether an identity's secret is on other devices too.
	Shared func(posting.Key) bool
	// See is told of this peer's own profiles once they are admitted: what it saved counts as seen.
	See func([]*posting.Record) ([]*posting.Record, error)
}

// Publisher is safe for concurrent use.
type Publisher struct {
	Config
	ctx     context.Context
	cancel  context.CancelFunc
	workers sync.WaitGroup
	// rounds and retries bound the first tries and the later ones that are under way, and news the first tries that go ahead.
	rounds, retries, news *line
	slots                 slots
	pace                  *pacer

	// mu guards what follows.
	mu     sync.Mutex
	jobs   map[string]*job
	closed bool
	// halted counts the deletes that are about to replace a post's task.
	halted map[posting.ID]int
	// lastStamp keeps the posts of this peer apart in time.
	lastStamp time.Time
}

// Start resumes the writes that are in the outbox.
func Start(cfg Config) *Publisher {
	p := &Publisher{Config: cfg, rounds: newLine(maxRounds), jobs: map[string]*job{}, halted: map[posting.ID]int{}}
	p.retries, p.news = newLine(maxRetries), newLine(maxNews)
	p.slots = slots{rate: cfg.Rules.Rate, rand: cfg.Rand, authors: map[posting.Key]*allowance{}}
	p.pace = newPacer(cfg.Endpoint)
	p.ctx, p.cancel = context.WithCancel(context.Background())
	p.Wake()
	return p
}

// Close stops writing. What is not yet saved stays in the outbox.
func (p *Publisher) Close() {
	p.mu.Lock()
	p.closed = true
	p.mu.Unlock()
	p.cancel()
	p.workers.Wait()
}

// Post publishes a post, dated now if at is zero.
func (p *Publisher) Post(ctx context.Context, author posting.Signer, body string, at time.Time) (api.Receipt, error) {
	if err := text.CheckPost(body); err != nil {
		return api.Receipt{}, api.Errorf(api.ErrInvalid, "%w", err)
	}
	switch now := p.Verifier.Now(); {
	case at.IsZero():
		at = p.stamp(now)
	case at.After(now.Add(futureSlack)):
		return api.Receipt{}, api.Errorf(api.ErrInvalid, "the post is dated in the future; the network's time is %s", now.UTC().Format(time.RFC3339))
	case at.Unix() < 0:
		return api.Receipt{}, api.Errorf(api.ErrInvalid, "the post is dated before 1970")
	}
	record, err := author.Post(at, body)
	if err != nil {
		return api.Receipt{}, err
	}
	if receipt, err := p.Receipt(record.ID); err == nil && (receipt.State == api.Saved || receipt.State == api.Deleted || p.Undelivered(record.ID) != nil) {
		return receipt, nil
	}
	j, err := p.submit(task{Record: record.Raw}, record)
	if err != nil {
		return api.Receipt{}, err
	}
	if _, err := j.await(ctx, patience); err != nil {
		return api.Receipt{}, err
	}
	return p.Receipt(record.ID)
}

func (p *Publisher) stamp(now time.Time) time.Time {
	p.mu.Lock()
	defer p.mu.Unlock()
	now = now.Round(0).Truncate(time.Microsecond)
	if behind := p.lastStamp.Sub(now); behind >= 0 && behind < futureSlack {
		now = p.lastStamp.Add(time.Microsecond)
	}
	p.lastStamp = now
	return now
}

// Delete publishes the tombstone of one of the author's posts, wherever that was made.
func (p *Publisher) Delete(ctx context.Context, author posting.Signer, id posting.ID) (api.State, error) {
	if !id.By(author.Key()) {
		return "", api.Errorf(api.ErrForbidden, "the post is another identity's")
	}
	tombstone, err := author.Tombstone(id)
	if err != nil || p.Verifier.Verify(tombstone) != nil {
		return "", errNoSuchPost
	}
	kept, _ := p.kept(id)
	if kept.State == api.Deleted {
		return api.Saved, nil
	}
	t := task{Record: tombstone.Raw}
	if post, ok := p.halt(id); ok {
		t.Former, t.Slot, t.Unfinished = [][]byte{post.Record}, post.Slot, true
		t.Admitted, t.Admission = post.Admitted, post.Admission
	} else if kept, _ = p.kept(id); kept.State == api.Saved {
		t.Former, t.Admitted = [][]byte{kept.Record}, true
	}
	j, err := p.submit(t, tombstone)
	p.resume(id)
	if err != nil {
		return "", err
	}
	return j.await(ctx, patience)
}

// Profile publishes a profile, also to the shards of the former ones' names. The caller's wait counts from started.
func (p *Publisher) Profile(ctx context.Context, profile *posting.Record, former []*posting.Record, started time.Time) (api.State, error) {
	t := task{Record: profile.Raw}
	for _, old := range former {
		if old != nil && !old.SameNames(profile) {
			t.Former = append(t.Former, old.Raw)
		}
	}
	j, err := p.submit(t, profile)
	if err != nil {
		return "", err
	}
	return j.await(ctx, patience-time.Since(started))
}
