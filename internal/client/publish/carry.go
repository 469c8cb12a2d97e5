package publish

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/dht/overlay"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/proto/quorum"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// A writer that is short of upload sends its post once for several terms, to a member that carries it there and returns
// the replicas' signed answers. The writer looks the terms up itself, and counts those answers as if it had asked.
// So it believes nothing on the carrier's word, and writes to whatever is left unproven.

const (
	// carryAbove is the time on the writer's own link from which a carrier's detour is the quicker way.
	carryAbove = 600 * time.Millisecond
	// parcelBytes is about what a member's writes can send at once.
	parcelBytes = 32_000
	// carryTime is how long a carrier goes on before it returns what it has.
	carryTime = 1500 * time.Millisecond
)

var errNoReceipt = errors.New("the carrier has brought no answer of this replica")

// parcel is a post on its way to some terms by one carrier.
type parcel struct {
	wire.Carry
	post *posting.Record
	once sync.Once
	// sent and receipts are set before back is closed.
	sent     time.Time
	back     chan struct{}
	receipts []wire.Receipts
}

// shouldCarry reports whether a post would wait long for its own writes to some shards, or is one of many that would.
// In a strained network the members have no upload to lend, and on a far link the answers would lapse.
func (j *job) shouldCarry(shards int, record *posting.Record) bool {
	onOwnLink := j.handicap(shards, record)
	goesAtOnce := j.Endpoint.AffordsPosting(shards * writeCost(record, true))
	isSlow := onOwnLink > carryAbove && !goesAtOnce || j.imported && onOwnLink > 0
	isOwnPost := record.IsOriginal() && j.key != nil && !j.isDuty()
	return isSlow && isOwnPost && !j.Endpoint.Strained() && j.Endpoint.TypicalRTT()+carryTime < quorum.AnswerLife
}

// pack divides the first tries at a post's terms among parcels.
func (j *job) pack(deliveries []*delivery, post *posting.Record, t *ticket) {
	terms := slices.DeleteFunc(slices.Clone(deliveries), func(d *delivery) bool {
		d.parcel = nil
		return d.tried || d.saved || d.term.Shard.Content() != shard.Posts || isAuthors(d.term.Shard, post)
	})
	// A pass without signatures is for shards that have the post already.
	if len(terms) == 0 || !t.pass.Complete() || !j.shouldCarry(len(terms), post) {
		return
	}
	most := min(max(parcelBytes/writeCost(post, true), 1), wire.MaxCarried)
	parcels := (len(terms) + most - 1) / most
	for part := range slices.Chunk(terms, (len(terms)+parcels-1)/parcels) {
		p := &parcel{post: post, back: make(chan struct{})}
		p.Record, p.Pass, p.Nonce = post.Raw, t.pass, j.Rand.Uint64()|1
		for _, d := range part {
			d.parcel, p.Homes = p, append(p.Homes, d.term.Shard.Home)
		}
	}
}

func isAuthors(s shard.Shard, record *posting.Record) bool {
	return s == shard.Author(record.Author, shard.Posts)
}

// begin sends a parcel, unless that has been done. Whoever answers a lookup is awake, and knows our address.
func (p *parcel) begin(j *job) {
	p.once.Do(func() {
		j.lingering.Go(func() {
			defer close(p.back)
			ctx, cancel := j.ForRound(j.ctx)
			defer cancel()
			how := overlay.RouteOptions{Class: transport.Publish, Paths: 1}
			for route := range j.Overlay.Route(ctx, ring.Position(j.Rand.Uint64()), how) {
				if !route.Local {
					p.send(j, route.From)
					return
				}
			}
		})
	})
}

// send has a round's time of its own, since on a poor link the lookup takes most of one.
func (p *parcel) send(j *job, carrier peerid.Peer) {
	ctx, cancel := j.ForRound(j.ctx)
	defer cancel()
	p.sent = time.Now()
	p.receipts, _ = wire.CarryMethod.Call(ctx, j.Endpoint, carrier, p.Carry) // or else none
}

// forRound gives a round its time, and keeps it open until its parcel is back.
func (w *writing) forRound() (context.Context, context.CancelFunc) {
	limited, stop := w.ForRound(w.ctx)
	if w.parcel == nil {
		return limited, stop
	}
	ctx, cancel := context.WithCancel(w.ctx)
	back := w.parcel.back
	w.lingering.Go(func() {
		defer cancel()
		defer stop()
		async.Await(ctx, back)
		async.Sleep(ctx, w.Endpoint.TypicalRTT())
		async.Await(ctx, limited.Done())
	})
	return ctx, cancel
}

// collect stands in for a write to a replica. Those that have not signed a redirect are asked by the writer itself,
// which must leave the record with any that lack the hand-over.
func (w *writing) collect(ctx context.Context, to quorum.Target) (wire.Reply[wire.Written], error) {
	if to.Repeat && w.redirected.Load() {
		return w.ask(ctx, to)
	}
	p := w.parcel
	if !async.Await(ctx, p.back) {
		return wire.Reply[wire.Written]{}, ctx.Err()
	}
	// A lane that only contacts have named must have confirmed the way there.
	i := slices.IndexFunc(p.receipts, func(r wire.Receipts) bool {
		return r.Shard == w.write.Shard && (r.Hinted || !w.write.Hinted)
	})
	if i >= 0 {
		if reply, signed := p.receipts[i].ReplyOf(to.ID, p.Nonce, wire.RefOf(p.post.ID, p.post.Sum)); signed {
			if reply.Set.Name() == to.Named { // the name leaves the addresses out
				reply.Set = nil
			}
			return reply, nil
		}
		if len(p.receipts[i].Handovers) > 0 {
			return w.offer(ctx, to, false)
		}
	}
	return wire.Reply[wire.Written]{}, errNoReceipt
}

// isFresh reports whether the answers in a parcel still count.
func (p *parcel) isFresh() bool {
	return !async.Ready(p.back) || time.Since(p.sent) < quorum.AnswerLife
}

// Carry writes another peer's admitted post to some of its terms, and returns their replicas' signed answers.
func (p *Publisher) Carry(ctx context.Context, post *posting.Record, carry *wire.Carry) ([]wire.Receipts, error) {
	if !p.hasSpareUpload() || p.Endpoint.Strained() || p.mustYield(len(carry.Homes)) {
		return nil, transport.ErrBusy
	}
	var deliveries []*delivery
	for _, term := range shard.TermsOf(post)[1:] {
		if slices.Contains(carry.Homes, term.Shard.Home) {
			deliveries = append(deliveries, &delivery{term: term, class: bulk})
		}
	}
	ctx, cancel := context.WithTimeout(ctx, carryTime)
	defer cancel()
	j, end := p.errand(ctx, task{Record: post.Raw}, post)
	defer end()
	defer j.stop() // the other replicas copy the post
	t := &ticket{pass: carry.Pass, nonce: carry.Nonce, receipts: map[shard.Shard]wire.Receipts{}}
	if len(deliveries) > 0 {
		_ = j.deliverAll(deliveries, post, t) // the writer sees to the rest
	}
	j.mu.Lock()
	defer j.mu.Unlock()
	return slices.Collect(maps.Values(t.receipts)), nil
}

// noteReceipts keeps the largest group of signed answers that are alike, for the writer whose post this peer carries.
// A fourth spares that writer a look.
func (w *writing) noteReceipts(answers []written) {
	if w.ticket.nonce == 0 {
		return
	}
	var largest []written
	for _, first := range answers {
		group := quorum.Agreeing(answers, func(a written) bool {
			return len(a.Body.Receipt) > 0 && slices.Equal(a.Body.Handovers, first.Body.Handovers)
		})
		if len(group) > len(largest) {
			largest = group
		}
	}
	if len(largest) < ring.Quorum {
		return
	}
	r := wire.Receipts{Shard: w.write.Shard, Hinted: w.write.Hinted, Set: largest[0].Set}
	r.Handovers, r.Signatures = largest[0].Body.Handovers, make([][]byte, len(r.Set))
	for _, a := range largest {
		r.Signatures[r.Set.Rank(a.From)] = a.Body.Receipt
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.ticket.receipts[r.Shard] = r
}
