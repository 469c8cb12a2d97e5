package publish

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/posting"
	"github.com/murmur-search/murmur/internal/quorum"
	"github.com/murmur-search/murmur/internal/shard"
	"github.com/murmur-search/murmur/internal/store"
	"github.com/murmur-search/murmur/internal/wire"
)

// The first release gave a post fewer terms, and a receipt shows which it reached. A term's replicas take a post only with
// an admission, so its author must bring it to the rest. That uses slots which are about to lapse, so the member does not miss them.

const (
	// lapsingTime is the end of a period, in which its unused slots are spare.
	lapsingTime = 5 * time.Second
	// maxRespelled bounds the posts that one period's end sees to.
	maxRespelled = 16
)

// Respell takes the posts that were saved from this peer to the terms that they lack. It returns when none is left, or ctx ends.
func (p *Publisher) Respell(ctx context.Context) {
	for left := p.lackingTerms(); len(left) > 0; {
		period, ok := p.awaitPeriodsEnd(ctx)
		if !ok {
			return
		}
		batch := left[:min(len(left), maxRespelled)]
		done := make([]bool, len(batch))
		var posts sync.WaitGroup
		for i, id := range batch {
			posts.Go(func() { done[i] = p.respell(ctx, id, period) })
		}
		posts.Wait()
		left = left[len(batch):]
		for i, id := range batch {
			if !done[i] {
				left = append(left, id)
			}
		}
		quorum.Sleep(ctx, min(wire.PeriodEnd(period, p.Rules.Period).Sub(p.Verifier.Now()), lapsingTime))
	}
}

// awaitPeriodsEnd returns a period whose slots are about to lapse. It looks at the clock again now and then, which may be put right.
func (p *Publisher) awaitPeriodsEnd(ctx context.Context) (period uint64, ok bool) {
	for wait := time.Duration(0); quorum.Sleep(ctx, min(wait, time.Minute)); {
		now := p.Verifier.Now()
		period = wire.PeriodAt(now, p.Rules.Period)
		if wait = wire.PeriodEnd(period, p.Rules.Period).Sub(now) - min(lapsingTime, p.Rules.Period/2); wait <= 0 {
			return period, true
		}
	}
	return 0, false
}

// lackingTerms lists the saved posts whose receipts lack a term, newest first.
func (p *Publisher) lackingTerms() (ids []posting.ID) {
	_ = p.Store.View(func(tx store.Reader) error { // a failed store can note nothing either
		tx.Ascend(store.Receipts, nil, nil, func(_, value []byte) bool {
			var k kept
			if cbor.Unmarshal(value, &k) == nil {
				if post, terms := k.lacked(); len(terms) > 0 {
					ids = append(ids, post.ID)
				}
			}
			return true
		})
		return nil
	})
	slices.Reverse(ids)
	return ids
}

// lacked returns a saved post, and those of its terms that the receipt does not name.
func (k kept) lacked() (*posting.Record, []shard.Term) {
	post, err := posting.Parse(k.Record)
	if err != nil || k.State != api.Saved || post.Kind != posting.Post {
		return nil, nil
	}
	return post, slices.DeleteFunc(slices.Clone(shard.TermsOf(post)[1:]), func(term shard.Term) bool { return k.names(term.Name) })
}

func (k kept) names(term string) bool {
	return slices.ContainsFunc(k.Shards, func(s keptShard) bool { return s.Term == term })
}

// respell makes one try at a post, and reports whether it needs no other. It keeps nothing in the outbox, since the post is saved.
func (p *Publisher) respell(ctx context.Context, id posting.ID, period uint64) (done bool) {
	receipt, _ := p.kept(id)
	post, terms := receipt.lacked()
	if len(terms) == 0 {
		return true
	}
	// No cutoff applies: a purge lists the post, and deletes it under every term.
	j := p.newJob(nil, task{Record: post.Raw, Admitted: true, Caution: heedless}, post)
	defer j.lingering.Wait()
	defer j.stop()
	defer context.AfterFunc(ctx, j.stop)()

	// A delete by the first release went only to the terms of then, so a quorum must be sure that there was none. A later one reaches all.
	asked := j.ask(post, period, nil)
	if asked.superseding != nil {
		return true
	}
	if !errors.Is(asked.err, errNoSuchPost) || wire.PeriodAt(p.Verifier.Now(), p.Rules.Period) != period {
		return false
	}
	if j.Slot = p.slots.pickSpare(post.Author, period); j.Slot.Number == noSlot {
		return false
	}
	j.unheardOf = true // the author's shard has had its say
	admitted := j.admit(post)
	if admitted.admission == nil {
		return false
	}
	deliveries := []*delivery{{term: shard.From(post.Author, shard.Posts), saved: true}}
	for _, term := range terms {
		deliveries = append(deliveries, &delivery{term: term})
	}
	t := newTicket(admitted.admission.Pass())
	t.anchor.drop()
	return j.deliverAll(deliveries, post, t) == nil && p.addToReceipt(id, deliveries) == nil
}

func (p *Publisher) addToReceipt(id posting.ID, deliveries []*delivery) error {
	p.mu.Lock()
	reached := keptShards(deliveries)
	p.mu.Unlock()
	return p.Store.Update(func(w store.Writer) error {
		k, _ := keptIn(w, id)
		if k.State != api.Saved {
			return nil
		}
		k.Shards = append(k.Shards, reached...)
		return k.put(w, id)
	})
}
