package hostile

import (
	"crypto/ed25519"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// postPastThreeRedirectors has three replicas send a thin link's post on to lanes that they never show to readers.
// Every member that is asked to carry it refuses, or else returns those three's receipts and writes nothing.
func (w *world) postPastThreeRedirectors(carries bool) error {
	replicas, lanes := w.replicas(wordShard()), []shard.Handover{shard.Lanes(posting.OrderAt(time.Now().Add(due)), 2)}
	liars := replicas[:ring.Quorum]
	onward := wire.Reply[wire.Written]{Serving: true, Body: wire.Written{Outcome: wire.Redirected, Handovers: lanes}}
	w.corrupt(liars, []trick{on(wire.WriteMethod, func(c writeCall) (wire.Reply[wire.Written], error) {
		if c.request.Body.Shard != wordShard() {
			return c.honest()
		}
		return onward, nil
	}), on(wire.OfferMethod, func(c offerCall) (wire.Reply[wire.Written], error) {
		if c.request.Body.Shard != wordShard() {
			return c.honest()
		}
		return onward, nil
	})})
	w.corrupt(w.members, []trick{on(wire.CarryMethod, func(c call[wire.Carry, []wire.Receipts]) ([]wire.Receipts, error) {
		if !carries {
			return nil, transport.ErrBusy
		}
		post, r := must(posting.Parse(c.request.Record)), wire.Receipts{Shard: wordShard(), Handovers: lanes}
		for _, d := range replicas {
			r.Set = append(r.Set, d.peer())
		}
		message := r.Message(c.request.Nonce, wire.RefOf(post.ID, post.Sum), r.Set.Name())
		for _, d := range liars {
			r.Signatures = append(r.Signatures, ed25519.Sign(d.Key, message))
		}
		return []wire.Receipts{r}, nil
	})})
	w.writer.upload = 128_000
	w.start()
	id := must(w.writer.Publish(w.ctx, api.Draft{Text: word + " one two three four five six seven eight nine"})).ID
	for began := time.Now(); must(w.writer.Receipt(w.ctx, id)).State != api.Saved; time.Sleep(time.Second) {
		if time.Since(began) > time.Minute {
			w.Fatal("the post is not saved")
		}
	}
	time.Sleep(due)
	found, partial := w.search(w.reader, word)
	if !partial && !slices.Contains(found, id) {
		return errors.New("a whole answer lacks a saved post, while its author is online")
	}
	return nil
}

func TestAWriterLeavesItsPostWithTheReplicasThatDoNotRedirectIt(t *testing.T) {
	simulate(t, 12, func(w *world) { w.check(w.postPastThreeRedirectors(false)) })
}

func TestACarrierAndThreeRedirectorsHideNoSavedPost(t *testing.T) {
	simulate(t, 12, func(w *world) { w.check(w.postPastThreeRedirectors(true)) })
}
