// Package publish is the writing side of a peer: a durable outbox whose records are admitted by
// their author's replicas and then saved on a quorum of each of their shards.
package publish

import (
	"cmp"
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/base/network"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/client/meter"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/data/text"
	"github.com/murmur-search/murmur/internal/dht/clock"
	"github.com/murmur-search/murmur/internal/disk/store"
	"github.com/murmur-search/murmur/internal/proto/quorum"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// FutureSlack forgives a caller whose clock is a little ahead, within what replicas accept.
const FutureSlack = posting.ClockSlack / 2

// Config is what a publisher is made of.
type Config struct {
	*quorum.Client
	Rules    network.Rules
	Store    store.Store
	Verifier *posting.Verifier
	Clock    *clock.Clock
	Log      *slog.Logger
	// Rand must be safe for concurrent use.
	Rand *rand.Rand
	// Signer returns what can claim an author's slots on this peer.
	Signer func(posting.Key) (posting.Signer, bool)
	// Barred says why a post may not go out. It must not call the publisher.
	Barred func(post *posting.Record) error
	// See is told of this peer's own profiles once they are admitted: what it saved counts as seen.
	See func([]*posting.Record) ([]*posting.Record, error)
	// Seen returns the newest profile that this peer has seen, and FindProfile the network's, flagged or not.
	Seen        func(posting.Key) *posting.Record
	FindProfile func(context.Context, posting.Key) (current *posting.Record, answered bool)
	// Find returns what a term has under an id. FindToAdmit can be sure of one that is being restored.
	Find, FindToAdmit func(context.Context, shard.Shard, posting.ID) (found *posting.Record, sure bool)
	// Locate is Find, and also tells of a loss.
	Locate func(context.Context, shard.Shard, posting.ID) (*posting.Record, wire.Completeness)
	// PostsAt returns an author's posts of one second.
	PostsAt func(context.Context, posting.Key, time.Time) (posts []*posting.Record, whole bool)
	// Authors returns the keys that write on this peer, and Recalls the network's of one.
	Authors func() []posting.Key
	Recalls func(context.Context, posting.Key) (recalls []*posting.Record, whole bool)
	// Withdrawn reports whether a set record's set has been withdrawn since the record was made.
	Withdrawn func(context.Context, *posting.Record) (bool, error)
	// Written is told of a member's record as its work ends, before any caller is. It must not call the publisher.
	Written func(*posting.Record)
}

// Publisher is safe for concurrent use.
type Publisher struct {
	Config
	ctx     context.Context
	workers async.Group
	queue   queue
	slots   slots
	// lookingAhead counts the lookups that no round has asked for yet.
	lookingAhead atomic.Int64
	// turns maps the names that are held to channels that close when they are let go.
	turns sync.Map
	// found are the members' own posts that have lately been shown or cancelled, and nil for those deleted since.
	found   *lru.Cache[posting.ID, []byte]
	routes  *lru.Cache[ring.Position, keptRoutes]
	checker *checker
	// payers are the gateway's callers who have last written for each key.
	payers *lru.Cache[posting.Key, meter.Payer]
	// run tells this start of the peer from its others.
	run int64

	// mu guards what follows.
	mu     sync.Mutex
	jobs   map[string]*job
	closed bool
	// turnsOnDisk has the turns of the duties that have given up their places, by key, and begun counts those.
	turnsOnDisk map[string]uint64
	begun       uint64
	// halted counts the deletes that are about to replace a post's task.
	halted map[posting.ID]int
	// lastStamp keeps the posts of this peer apart in time.
	lastStamp time.Time
	// endWatch stops the looks for recalls, if any have begun.
	endWatch context.CancelFunc
}

// Start resumes the writes that are in the outbox.
func Start(cfg Config) *Publisher {
	p := &Publisher{Config: cfg, jobs: map[string]*job{}, halted: map[posting.ID]int{}, run: time.Now().UnixNano()}
	p.slots = slots{rate: cfg.Rules.Rate, rand: cfg.Rand, authors: map[posting.Key]*allowance{}}
	p.queue.schedule.paceWait = p.paceWait
	p.found, _ = lru.New[posting.ID, []byte](maxJobs) // fails only for a size below 1
	p.routes, _ = lru.New[ring.Position, keptRoutes](routesKept)
	p.payers, _ = lru.New[posting.Key, meter.Payer](payersKept)
	p.turnsOnDisk = map[string]uint64{}
	p.ctx = p.workers.Open()
	p.checker = newChecker(p)
	p.workers.Go(func() { p.checker.run(p.ctx) })
	p.wake(true)
	if cfg.Store.Count(store.Receipts) > 0 {
		p.watchRecalls()
	}
	return p
}

// Close stops writing. What is not yet saved stays in the outbox.
func (p *Publisher) Close() {
	p.mu.Lock()
	p.closed = true
	p.mu.Unlock()
	p.workers.Close()
}

// Origin is what the caller knows of a write beyond its record.
type Origin struct {
	// New says that the record has just been made, so that the network cannot have it yet.
	New bool
	// RequestID, if set, makes a repeat of the request give the same post.
	RequestID string
	// Dated says that the caller chose the post's time, which a repeat must then have too.
	Dated bool
	// Imported says that the post is one of many, which must leave the member some of the rate.
	Imported bool
	// Lost says that the network lacks a post that was saved.
	Lost bool
	// Adopted says that the record was found on the network.
	Adopted bool
	// Exported says that the post has the ID that it has in an export.
	Exported bool
	// unbounded lets the write into a full outbox.
	unbounded bool
	// byCancel says that a delete was not asked for, but is how its post is cancelled.
	byCancel bool
	// current is the network's version of a profile, if that has just been read.
	current *posting.Record
}

// Compose makes the record of a draft, dated now unless that names a time.
func (p *Publisher) Compose(author posting.Signer, draft api.Draft) (*posting.Record, error) {
	if err := text.CheckLabelled(draft.Text, draft.Labels); err != nil {
		return nil, api.Errorf(api.ErrInvalid, "%w", err)
	}
	switch now := p.Verifier.Now(); {
	case draft.Time.IsZero():
		draft.Time = p.stampPost()
	case draft.Time.After(now.Add(FutureSlack)):
		return nil, api.Errorf(api.ErrInvalid, "the post is dated in the future; the network's time is %s", now.UTC().Format(time.RFC3339))
	case draft.Time.Unix() < 0:
		return nil, api.Errorf(api.ErrInvalid, "the post is dated before 1970")
	}
	author = author.InEpoch(p.EpochAt(author.Key(), draft.Time))
	post, err := author.WithPayload(draft.Payload).WithLabels(draft.Labels).Post(draft.Time, draft.Text)
	if err == nil && draft.EditOf != nil && author.For == nil {
		post, err = p.asEdit(author, post, *draft.EditOf)
	}
	if err != nil {
		return nil, api.Errorf(api.ErrInvalid, "%w", err)
	}
	return post, nil
}

// Post publishes a signed post.
func (p *Publisher) Post(ctx context.Context, post *posting.Record, origin Origin) (api.Receipt, error) {
	switch {
	case len(origin.RequestID) > api.MaxRequestID:
		return api.Receipt{}, api.Errorf(api.ErrInvalid, "a request id holds at most %d bytes", api.MaxRequestID)
	case origin.RequestID != "":
		return p.postOnce(ctx, post, origin)
	}
	return p.post(ctx, post, origin, nil)
}

func (p *Publisher) post(ctx context.Context, post *posting.Record, origin Origin, alongside func(store.Writer) error) (api.Receipt, error) {
	receipt, err := p.Receipt(post.ID)
	replaced := receipt.ID != post.ID.String()
	saved := p.SavedPost(post.ID)
	revises := post.IsEdit() && saved != nil && post.Supersedes(saved) // the receipt is that of an earlier version
	ended := receipt.State == api.Saved && !origin.Lost && !revises || receipt.State == api.Deleted
	if err == nil && (replaced || ended || p.Undelivered(post.ID) != nil) {
		p.lookAgain(p.Current(post.ID))
		if alongside != nil {
			err = p.Store.Update(alongside)
		}
		return receipt, err
	}
	var noted atomic.Bool
	var note func(store.Writer) error
	if alongside != nil {
		note = func(w store.Writer) error {
			noted.Store(true)
			return alongside(w)
		}
	}
	guessed := origin.New && post.IsOriginal() && !post.IsSetRecord() && !p.Clock.Confirmed()
	t := task{Record: post.Raw, Guessed: guessed, Taken: p.thisMoment()}
	t.Adopted, t.Exported, t.Stamped = origin.Adopted, origin.Exported, origin.New
	j, err := p.submit(t, post, origin, note)
	if err != nil {
		return api.Receipt{}, err
	}
	state, err := j.awaitCurrent(ctx)
	if state != "" && alongside != nil && !noted.Load() { // the job was another request's, or had nothing to keep
		err = cmp.Or(p.Store.Update(alongside), err)
	}
	if err != nil {
		return api.Receipt{}, err
	}
	if receipt, err = p.Receipt(post.ID); revises && state == api.Pending {
		receipt.State = state
	}
	return receipt, err
}

// stampPost is Stamp, and not before the last time that this peer has heard.
func (p *Publisher) stampPost() time.Time {
	return p.stamp(slices.MaxFunc([]time.Time{p.Verifier.Now(), p.Clock.Past()}, time.Time.Compare))
}

func (p *Publisher) stamp(now time.Time) time.Time {
	p.mu.Lock()
	defer p.mu.Unlock()
	now = now.Round(0).Truncate(time.Microsecond)
	if behind := p.lastStamp.Sub(now); behind >= 0 && behind < FutureSlack {
		now = p.lastStamp.Add(time.Microsecond)
	}
	p.lastStamp = now
	return now
}

// Adopt sees a post or delete through that was found in its author's shard. That comes first, so its terms may lack it.
func (p *Publisher) Adopt(ctx context.Context, record *posting.Record) (api.State, error) {
	if record.Kind == posting.Tombstone {
		return p.delete(ctx, record.Finished(), Origin{Adopted: true})
	}
	j, err := p.submit(task{Record: record.Raw, Adopted: true}, record, Origin{}, nil)
	if err != nil {
		return "", err
	}
	return j.awaitCurrent(ctx)
}
