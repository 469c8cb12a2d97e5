package publish

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/dht/overlay"
	"github.com/murmur-search/murmur/internal/disk/store"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/proto/quorum"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// A stored record can be missing from some of its shards while its author is away. Earlier releases gave a post fewer
// terms, and a side that has retired the rest saves on peers that are no replicas once those return. Its holders then
// complete it, on slots that the author's gate lends.

// completePause is the time between two records that need writing, which leaves the upload to searches.
// One takes about two seconds, so it needs completedAtOnce to keep that pace.
const completePause, completedAtOnce = 500 * time.Millisecond, 4

// termsOf gives the terms at which a record is to be, its author's shard first.
type termsOf func(*posting.Record) []shard.Term

var unhurried = overlay.RouteOptions{Class: transport.Publish, Sparing: true}

// Restore returns when the records that this store has in some shards are saved in all of theirs, or ctx ends.
func (p *Publisher) Restore(ctx context.Context, in func(shard.Shard) bool) {
	// A store that has failed has no holdings.
	left, _ := p.holdings(func(e *shard.Entry) bool {
		isOwn := e.Record.Kind != posting.Claim && !e.Record.IsRetraction() // whose edit brings it about again
		return in(e.Shard) && isOwn && e.Shard.Content() != shard.Recalls
	})
	slices.Reverse(left) // the newest are the likeliest to be lacking
	var cutoffs sync.WaitGroup
	defer cutoffs.Wait()
	cutoffs.Go(func() { p.restoreCutoffs(ctx, in) })
	p.completeAll(ctx, left, shard.TermsOf)
}

// restoreCutoffs leaves out the recalls: each is part of a pending delete, which its device repeats or has cancelled.
func (p *Publisher) restoreCutoffs(ctx context.Context, in func(shard.Shard) bool) {
	held, _ := p.holdings(func(e *shard.Entry) bool {
		return in(e.Shard) && e.Shard.Content() == shard.Recalls && e.Shard.IsHome() && e.Record.ID.IsCutoff()
	})
	for _, h := range held {
		if cutoff := store.Peek(p.Store, h.recordIn); cutoff != nil && async.Sleep(ctx, completePause) {
			j, end := p.errand(ctx, task{Record: cutoff.Raw}, cutoff)
			j.runUntil(finishing)
			end()
		}
	}
}

func (p *Publisher) completeAll(ctx context.Context, left []holding, terms termsOf) {
	for len(left) > 0 && ctx.Err() == nil {
		_, left = p.completeEach(ctx, left, terms)
	}
}

// completeEach makes one try at each. Those that some term lacks wait for the next period, and then take turns.
func (p *Publisher) completeEach(ctx context.Context, all []holding, terms termsOf) (completed, left []holding) {
	nextPeriod, turns := time.Now().Add(p.untilNextPeriod()), rate.NewLimiter(rate.Every(completePause), 1)
	awaitTurn := func() bool { return async.Sleep(ctx, time.Until(nextPeriod)) && turns.Wait(ctx) == nil }
	return sortOut(ctx, all, func(h holding) bool {
		return p.isComplete(ctx, h, terms) || awaitTurn() && p.complete(ctx, h, terms)
	})
}

// sortOut tests completedAtOnce items at a time. Those that it has not begun when ctx ends fail.
func sortOut[T any](ctx context.Context, all []T, test func(T) bool) (passed, failed []T) {
	var tests errgroup.Group
	tests.SetLimit(completedAtOnce)
	passes := make([]bool, len(all))
	for i := 0; i < len(all) && ctx.Err() == nil; i++ {
		tests.Go(func() error {
			passes[i] = test(all[i])
			return nil
		})
	}
	_ = tests.Wait() // none fails
	for i, item := range all {
		if passes[i] {
			passed = append(passed, item)
		} else {
			failed = append(failed, item)
		}
	}
	return passed, failed
}

func (p *Publisher) awaitNextPeriod(ctx context.Context) bool {
	return async.Sleep(ctx, p.untilNextPeriod())
}

func (p *Publisher) untilNextPeriod() time.Duration {
	now := p.Verifier.Now()
	return wire.PeriodEnd(wire.PeriodAt(now, p.Rules.Period), p.Rules.Period).Sub(now)
}

func (p *Publisher) lastPeriod() uint64 { return p.period() - 1 }

// awaitLoans waits until an admission for the last period would leave time for a few rounds.
func (p *Publisher) awaitLoans(ctx context.Context) bool {
	late := p.Verifier.Now().Sub(wire.PeriodEnd(p.lastPeriod(), p.Rules.Period)) > wire.AdmissionGrace*2/3
	return !late || p.awaitNextPeriod(ctx)
}

// isComplete reports whether a stored record is saved under all of some terms.
func (p *Publisher) isComplete(ctx context.Context, h holding, terms termsOf) bool {
	record := store.Peek(p.Store, h.recordIn)
	if record == nil {
		return false
	}
	_, lacking := p.survey(ctx, record, h.after(terms(record)))
	return len(lacking) == 0
}

// complete makes one try at a stored record, and reports whether it needs no other. It keeps nothing in the outbox.
func (p *Publisher) complete(ctx context.Context, h holding, terms termsOf) (done bool) {
	record, err := store.Read(p.Store, h.recordIn)
	if record == nil {
		return err == nil
	}
	if p.completeVersion(ctx, h, record, terms) {
		return true
	}
	// This copy may be out of date, and only this peer may know where the later version has yet to go.
	later, _ := p.Find(ctx, terms(record)[0].Shard, record.ID)
	return later != nil && later.Supersedes(record) && p.completeVersion(ctx, h, later, terms)
}

func (p *Publisher) completeVersion(ctx context.Context, h holding, record *posting.Record, terms termsOf) (done bool) {
	deliveries, lacking := p.survey(ctx, record, h.after(terms(record)))
	if len(lacking) == 0 {
		return true
	}
	j, end := p.errand(ctx, task{Record: record.Raw, Pause: dutyPause}, record)
	defer end()
	if record.Kind == posting.Card {
		return j.deliverCard(record) == nil
	}
	admission := j.admitStored(h, lacking)
	return admission != nil && j.deliverStored(deliveries, admission)
}

// DeliverLent makes one try at writing a record that has a loan from some period to the terms that lack it.
func (p *Publisher) DeliverLent(ctx context.Context, record *posting.Record, period uint64) {
	deliveries, lacking := p.survey(ctx, record, shard.TermsOf(record))
	if len(lacking) == 0 {
		return
	}
	j, end := p.errand(ctx, task{Record: record.Raw, Pause: dutyPause}, record)
	defer end()
	lend := wire.Lend{Record: record.Raw, Period: period, Lacking: lacking[0]}
	if admission := j.borrow(j.ctx, record, lend); admission != nil {
		j.deliverStored(deliveries, admission)
	}
}

// deliverStored reports whether the record needs no other try.
func (j *job) deliverStored(deliveries []*delivery, admission *wire.Admission) (done bool) {
	record, t := j.record, &ticket{pass: admission.Pass()}
	if j.deliverAll(deliveries[:1], record, t) != nil {
		return false
	}
	// A version that has reached the author's shard since the admission may be a later one.
	isLater := func(raw []byte) bool {
		other, err := j.Verifier.Open(raw)
		return err == nil && rivals(record, other) && other.Supersedes(record)
	}
	return !slices.ContainsFunc(deliveries[0].met, isLater) && j.deliverAll(deliveries, record, t) == nil
}

// admitStored returns an admission, or nil. Only a post needs a loan once its author's shard has it.
func (j *job) admitStored(h holding, lacking []ring.Position) *wire.Admission {
	if j.record.Kind != posting.Post {
		if asked := j.ask(j.record, j.period(), nil); !lacked(asked.err) {
			return asked.admission
		}
		lacking = lacking[:1] // the gate knows nothing of the terms that it clears
	}
	if !j.awaitLoans(j.ctx) {
		return nil
	}
	lend := wire.Lend{Record: j.record.Raw, Period: j.lastPeriod(), Lacking: lacking[j.Rand.IntN(len(lacking))]}
	if in := store.Peek(j.Store, h.entryIn).Shard; !in.IsHome() {
		lend.Child = &in
	}
	return j.borrow(j.ctx, j.record, lend)
}

// survey returns a record's deliveries to some terms, and the homes of those that are not known to be saved.
func (p *Publisher) survey(
	ctx context.Context, record *posting.Record, terms []shard.Term,
) (deliveries []*delivery, lacking []ring.Position) {
	var looks errgroup.Group
	looks.SetLimit(maxLooks)
	for _, term := range terms {
		d := &delivery{term: term}
		deliveries = append(deliveries, d)
		looks.Go(func() error {
			d.saved, _ = p.IsSaved(ctx, term.Shard, record)
			return nil
		})
	}
	_ = looks.Wait() // none fails
	for _, d := range deliveries {
		if !d.saved {
			lacking = append(lacking, d.term.Shard.Home)
		}
	}
	return deliveries, lacking
}

// IsSaved reports whether a term has a record. A search would not tell, since it shows what one standby has.
func (p *Publisher) IsSaved(ctx context.Context, home shard.Shard, record *posting.Record) (saved, sure bool) {
	offer := wire.Offer{Shard: home, Record: wire.RefOf(record.ID, record.Sum)}
	round := quorum.Begin(ctx, p.Client, home.Position(), unhurried, quorum.Call(p.Client, wire.OfferMethod, offer))
	defer round.Close()
	for round.Next() {
		say := func(outcome wire.Outcome) int { return len(quorum.Agreeing(round.Answers(), comesTo(outcome))) }
		switch answers := len(round.Answers()); {
		case say(wire.Stored) >= ring.Quorum:
			return true, true
		case say(wire.Redirected) >= ring.Quorum:
			found, sure := p.FindToAdmit(ctx, home, record.ID)
			return found != nil && found.Sum == record.Sum, sure
		case say(wire.Wanted) >= ring.Quorum, answers == ring.Replicas:
			return false, true
		}
	}
	return false, false
}

// borrow returns an admission on a lapsed slot of the record's author, or nil.
func (p *Publisher) borrow(ctx context.Context, record *posting.Record, lend wire.Lend) *wire.Admission {
	gate := shard.Author(record.Author, shard.Claims).Home
	round := quorum.Begin(ctx, p.Client, gate, unhurried, quorum.Call(p.Client, wire.LendMethod, lend))
	defer round.Close()
	hasSigned := func(a quorum.Answer[[]byte]) bool {
		admission := lend.Admission(p.Rules.Rate, len(a.Set))
		return len(a.Body) > 0 && p.Verifier.Signature(a.From[:], admission.Message(p.Verifier.Network, record), a.Body)
	}
	for round.Next() {
		answers := round.Answers()
		signers := quorum.Agreeing(answers, hasSigned)
		if len(answers)-len(signers) >= ring.Quorum {
			break
		}
		if len(signers) < ring.Quorum {
			continue
		}
		if admission := lend.Admission(p.Rules.Rate, len(signers[0].Set)); len(signers) >= admission.Needs() {
			for _, a := range signers[:admission.Needs()] {
				admission.Signers = append(admission.Signers, a.From)
				admission.Signatures = append(admission.Signatures, a.Body)
			}
			return &admission
		}
	}
	return nil
}
