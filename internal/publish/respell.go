package publish

import (
	"context"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/metakey"
	"github.com/murmur-search/murmur/internal/overlay"
	"github.com/murmur-search/murmur/internal/posting"
	"github.com/murmur-search/murmur/internal/quorum"
	"github.com/murmur-search/murmur/internal/ring"
	"github.com/murmur-search/murmur/internal/shard"
	"github.com/murmur-search/murmur/internal/store"
	"github.com/murmur-search/murmur/internal/text"
	"github.com/murmur-search/murmur/internal/transport"
	"github.com/murmur-search/murmur/internal/wire"
)

// Earlier releases gave a post fewer terms. Once after an upgrade, each holder of an author's shard takes its posts
// to the rest, on slots that the author's gate lends.

// respellPause comes before each post, which leaves the upload to searches.
const respellPause = 500 * time.Millisecond

var unhurried = overlay.RouteOptions{Class: transport.Publish, Sparing: true}

// MarkRespelled is part of the update that makes a new peer.
func MarkRespelled(w store.Writer) error {
	return w.Put(store.Meta, []byte(metakey.Respelled), []byte{})
}

// Respell returns when no post in the authors' shards of this store lacks a term, or ctx ends.
func (p *Publisher) Respell(ctx context.Context) {
	var left []shard.Key
	var done bool
	err := p.Store.View(func(tx store.Reader) error {
		if done = tx.Get(store.Meta, []byte(metakey.Respelled)) != nil; !done {
			left = withLateTerms(tx)
		}
		return nil
	})
	if err != nil || done {
		return
	}
	// Each holder has its own order, so they share the work.
	p.Rand.Shuffle(len(left), func(i, j int) { left[i], left[j] = left[j], left[i] })
	for len(left) > 0 && p.awaitNextPeriod(ctx) {
		left = slices.DeleteFunc(left, func(key shard.Key) bool { return p.awaitLoans(ctx) && p.respell(ctx, key) })
	}
	if len(left) == 0 {
		_ = p.Store.Update(MarkRespelled) // or else the next start looks again
	}
}

func withLateTerms(tx store.Reader) (keys []shard.Key) {
	tx.Ascend(store.Postings, nil, nil, func(key, value []byte) bool {
		e, err := shard.Decode(key, value)
		if err == nil && e.IsAtAuthor() && e.Record.Kind == posting.Post && len(text.LateTerms(e.Record.Text)) > 0 {
			keys = append(keys, shard.Key(key))
		}
		return true
	})
	return keys
}

func (p *Publisher) awaitNextPeriod(ctx context.Context) bool {
	now := p.Verifier.Now()
	return quorum.Sleep(ctx, wire.PeriodEnd(wire.PeriodAt(now, p.Rules.Period), p.Rules.Period).Sub(now))
}

func (p *Publisher) lastPeriod() uint64 { return p.period() - 1 }

// awaitLoans waits until an admission for the last period would leave time for a few rounds.
func (p *Publisher) awaitLoans(ctx context.Context) bool {
	late := p.Verifier.Now().Sub(wire.PeriodEnd(p.lastPeriod(), p.Rules.Period)) > wire.AdmissionGrace*2/3
	return (!late || p.awaitNextPeriod(ctx)) && quorum.Sleep(ctx, respellPause)
}

// respell makes one try at a stored post, and reports whether it needs no other. It keeps nothing in the outbox.
func (p *Publisher) respell(ctx context.Context, key shard.Key) (done bool) {
	var e shard.Entry
	err := p.Store.View(func(tx store.Reader) error {
		e, _ = shard.Decode(key[:], slices.Clone(tx.Get(store.Postings, key[:]))) // it fails if the entry has gone
		return nil
	})
	post := e.Record
	if post == nil || post.Kind != posting.Post {
		return err == nil
	}
	deliveries := []*delivery{{term: shard.From(post.Author, shard.Posts), saved: true}}
	for _, term := range shard.Words(text.LateTerms(post.Text)) {
		if !p.isSavedIn(ctx, term.Shard, post) {
			deliveries = append(deliveries, &delivery{term: term})
		}
	}
	if len(deliveries) == 1 {
		return true
	}
	admission := p.borrow(ctx, post)
	if admission == nil {
		found, sure := p.FindPost(ctx, post.Author, post.ID) // this copy may be out of date
		return sure && (found == nil || found.Sum != post.Sum)
	}
	j, end := p.errand(ctx, task{Record: post.Raw, Pause: dutyPause}, post)
	defer end()
	return j.deliverAll(deliveries, post, &ticket{pass: admission.Pass()}) == nil
}

// isSavedIn reports whether a quorum of a home's own replicas have a post.
func (p *Publisher) isSavedIn(ctx context.Context, home shard.Shard, post *posting.Record) bool {
	offer := wire.Offer{Shard: home, Record: wire.RefOf(post.ID, post.Sum)}
	round := quorum.Begin(ctx, p.Client, home.Position(), unhurried, quorum.Call(p.Client, wire.OfferMethod, offer))
	defer round.Close()
	for round.Next() {
		answers := round.Answers()
		stored := len(quorum.Agreeing(answers, comesTo(wire.Stored)))
		if max(stored, len(answers)-stored) >= ring.Quorum {
			return stored >= ring.Quorum
		}
	}
	return false
}

// borrow returns an admission on a lapsed slot of the post's author, or nil.
func (p *Publisher) borrow(ctx context.Context, post *posting.Record) *wire.Admission {
	lend, gate := wire.Lend{Post: post.Raw, Period: p.lastPeriod()}, shard.Author(post.Author, shard.Claims).Home
	round := quorum.Begin(ctx, p.Client, gate, unhurried, quorum.Call(p.Client, wire.LendMethod, lend))
	defer round.Close()
	hasSigned := func(a quorum.Answer[[]byte]) bool {
		admission := lend.Admission(p.Rules.Rate, len(a.Set))
		return len(a.Body) > 0 && p.Verifier.Signature(a.From[:], admission.Message(p.Verifier.Network, post), a.Body)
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
