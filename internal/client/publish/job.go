package publish

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/client/recheck"
	"github.com/murmur-search/murmur/internal/data/posting"
)

// job carries out one task. One goroutine runs it.
type job struct {
	*Publisher
	course
	fate
	standing
	// caution changes under the lock of fate. flagged says that the last ruling found the author's shard in doubt.
	caution        atomic.Pointer[caution]
	cautionChanged async.Signal
	flagged        atomic.Bool
	// unmade says that a sure look has not found a held write on the network.
	unmade atomic.Bool

	key []byte
	// record is the one that was submitted. The course moves on if that is superseded.
	record *posting.Record
	// first is the task as the job began, which other jobs may read.
	first task

	ctx  context.Context
	stop context.CancelFunc
	// lingering are the rounds that go on offering a saved record to the other replicas.
	lingering sync.WaitGroup

	// done is closed when the job has ended, and saved says that it was not just stopped.
	done  chan struct{}
	saved bool
	// mending says that the record was saved before.
	mending bool
	// overCount says that the device had accepted the period's allowance already. Such a write is let in
	// only to learn whether the network has it, which costs no slot.
	overCount bool

	// unheardOf says that the record is a post that has just been made, so that its author's shard has nothing to say of it.
	unheardOf bool
	// imported says that it is one of many.
	imported bool
	// justRead is the network's version of a profile, for an edit's first attempt.
	justRead *posting.Record
	// submitted is when this job's request came, by the lease clock. It is long ago for one resumed from the outbox.
	submitted time.Duration
	// inTouch is like vigil, but counts calls at the gate too.
	vigil, inTouch vigil
	// unsent is the post of a delete that ends without a tombstone.
	unsent *posting.Record
	// hasNoTwin says that a post's draft has not been published in the epoch of a purge that began after it was made.
	hasNoTwin bool
	// anchored says that a post is saved on its author's shard, where a purge will list it.
	anchored bool
	// heardOfLoss says that one of the author's replicas has named a loss, and sought that the job has looked into it.
	heardOfLoss, sought bool
	// metLeap says that a post has an epoch which a lost purge may cover, and followsLoss that it was made after that.
	metLeap, followsLoss bool
	// heardOfDoubt says that they have lacked a record, and said that they may lack others.
	heardOfDoubt bool
	// traced says that a post's terms have shown no later version of it, and soughtEdit that the ring has been asked for
	// one of which they show only the retraction.
	traced, soughtEdit bool
	// planned is an edit's, until the peer stops.
	planned planned
	// interrupted says that the job was stopped for a delete, which must find its task.
	interrupted atomic.Bool
	// unexcused ends with ctx, or when the author's device has done this duty.
	unexcused context.Context
	excuse    context.CancelCauseFunc
	// turn and stuck are those of a duty's bid, and completions those that it has taken on.
	turn        uint64
	stuck       atomic.Bool
	completions []completion
	// place is when the present attempt got in line. Its first tries all keep that, so a backlog is saved post by post.
	place time.Time
	// setback is that of the last round of an admission, or nil if the last attempt asked nobody.
	setback *setback
	// petitioned is when it first asked for the admission that it lacks.
	petitioned time.Time
	// awaitsPost says that a delete can do no more until its post comes, and repeated that its member has asked again.
	awaitsPost atomic.Bool
	repeated   async.Signal
	// spent is the last period that had no slot for the record.
	spent atomic.Uint64
	// waitsOut is a period in which replicas count the record, and have no slot for it.
	waitsOut uint64
	known    known
	// ticket is that of the present attempt.
	ticket *ticket
	// Publisher.mu guards the progress of a record, and the sites on which it has been saved.
	progress   []*delivery
	progressOf *posting.Record
	sites      []recheck.Site
	// It also guards whether the last attempt was admitted, and what has held that up.
	hasPass bool
	atGate  api.Obstacle
}
