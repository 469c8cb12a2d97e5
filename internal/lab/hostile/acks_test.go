package hostile

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/dht/lease"
	"github.com/murmur-search/murmur/internal/lab/simnet"
	"github.com/murmur-search/murmur/internal/proto/quorum"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// swamped is a replica whose readers want twice its upload, with some posts that it holds and peers to offer them.
type swamped struct {
	*device
	set     lease.Set
	posts   []*posting.Record
	writers []*device
}

// withSwampedReplica starts a network, and runs a test once the first replica of the word is short of upload.
func (w *world) withSwampedReplica(test func(s swamped)) {
	const readers, posts = 20, 200
	var clients []*device
	for range 2 * readers {
		clients = append(clients, w.add(false))
	}
	read, replicas := w.wordsBesideOurs(10), w.replicas(wordShard())
	for _, word := range read {
		w.plantPage(replicas, word)
	}
	s := swamped{device: replicas[0], writers: clients[readers:]}
	signer := posting.Signer{Network: w.rules.ID(), Secret: w.writer.Key}
	for i := range posts {
		s.posts = append(s.posts, must(signer.Post(time.Now().Add(-time.Duration(i+1)*time.Hour), word)))
		w.plant(replicas, shard.Entry{Shard: wordShard(), Record: s.posts[i]})
	}
	w.start()
	for _, d := range replicas {
		s.set = append(s.set, d.peer())
	}
	var reading sync.WaitGroup
	defer reading.Wait()
	ctx, cancel := context.WithCancel(w.ctx)
	defer cancel()
	reading.Go(func() { askForPages(ctx, s.device, clients[:readers], read) })
	time.Sleep(3 * time.Second)
	test(s)
}

// acknowledgements offers some of the posts a pause apart, and returns how many are acknowledged within a round.
func (s swamped) acknowledgements(ctx context.Context, posts int, pause time.Duration) int {
	var offers sync.WaitGroup
	var acks atomic.Int64
	for i, post := range s.posts[:posts] {
		offers.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, quorum.RoundTime)
			defer cancel()
			offer := wire.Request[wire.Offer]{Named: s.set.Name()}
			offer.Body = wire.Offer{Shard: wordShard(), Record: wire.RefOf(post.ID, post.Sum)}
			reply, _ := wire.OfferMethod.Call(ctx, s.writers[i%len(s.writers)].Client().Endpoint, s.peer(), offer)
			if reply.Serving && reply.Body.Outcome == wire.Stored {
				acks.Add(1)
			}
		})
		async.Sleep(ctx, pause)
	}
	offers.Wait()
	return int(acks.Load())
}

// That is what a stall of a few seconds leaves of a lane's posts.
func TestASwampedReplicaAcknowledgesABacklogAtOnce(t *testing.T) {
	simulate(t, 12, func(w *world) {
		w.withSwampedReplica(func(s swamped) {
			if acks := s.acknowledgements(w.ctx, len(s.posts), time.Millisecond); acks < len(s.posts) {
				w.Errorf("it has acknowledged %d of %d", acks, len(s.posts))
			}
		})
	})
}

// Retries come for as long as a backlog lasts, and pages leave Storing too little for those.
func TestASwampedReplicaAcknowledgesTenTimesALanesRate(t *testing.T) {
	const rate, rounds = 600, 30
	simulate(t, 12, func(w *world) {
		w.withSwampedReplica(func(s swamped) {
			s.posts = slices.Repeat(s.posts, rounds)
			if acks := s.acknowledgements(w.ctx, len(s.posts), time.Second/rate); acks < len(s.posts) {
				w.Errorf("it has acknowledged %d of %d", acks, len(s.posts))
			}
		})
	})
}

// Its lease has lapsed, and it is too short of upload to say so.
func TestAReplicaThatWakesAcknowledgesOnceItHasItsLease(t *testing.T) {
	const stall, posts = 8 * time.Second, 20
	simulate(t, 12, func(w *world) {
		w.withSwampedReplica(func(s swamped) {
			s.host.SetState(simnet.Frozen)
			time.Sleep(stall)
			s.host.SetState(simnet.Awake)
			if acks := s.acknowledgements(w.ctx, posts, 5*time.Millisecond); acks < posts {
				w.Errorf("it has acknowledged %d of %d", acks, posts)
			}
		})
	})
}
