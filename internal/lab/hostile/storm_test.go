package hostile

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// The forgers are told of no victim, as in a storm.
func TestTheStormsForgersOfferCardsAsProfilesAndProfilesAsPosts(t *testing.T) {
	simulate(t, 8, func(w *world) {
		card, feed := posting.CardID(w.writer.author().Tag()), shard.Author(w.writer.author(), shard.Posts)
		var cardAsProfile, profileAsPost atomic.Bool
		watch := onPages(func(_ *agent, read *wire.Read, page *wire.Page) {
			has := func(kind posting.Kind) bool {
				return slices.ContainsFunc(page.Records, func(raw []byte) bool {
					return posting.KindOf(raw) == kind && posting.AuthorOf(raw) == w.writer.author()
				})
			}
			cardAsProfile.CompareAndSwap(false, read.Low == card && read.Shard.Content() == shard.People && has(posting.Card))
			profileAsPost.CompareAndSwap(false, read.Shard == feed && has(posting.Profile))
		})
		forge := behaviours()[slices.IndexFunc(behaviours(), func(b behaviour) bool { return b.name == "forge" })]
		w.corrupt(slices.Concat(w.replicas(feed)[:1], w.replicas(shard.Author(posting.Key(card), shard.People))[:1]), watch, forge.tricks)
		w.start()
		version, saved := w.rename("ada"), w.publish(3)
		time.Sleep(due)
		for i := 0; i < 10 || i < 200 && (!cardAsProfile.Load() || !profileAsPost.Load()); i++ { // forgers draw their lies
			found, partial := w.search(w.reader, "from:"+w.writer.author().String()+" from:"+w.reader.author().String())
			if partial || !slices.Equal(found, saved) {
				w.Fatalf("found %v (partial: %t), not %v", found, partial, saved)
			}
			if answer, err := w.reader.Profile(w.ctx, posting.Key(card).String()); err != nil || len(answer.Results) > 0 {
				w.Fatalf("the card's ID has the profiles %+v: %v", answer.Results, err)
			}
			w.expectProfile(version)
		}
		if !cardAsProfile.Load() || !profileAsPost.Load() {
			w.Errorf("a card was offered as a profile: %t, and a profile as a post: %t", cardAsProfile.Load(), profileAsPost.Load())
		}
	})
}
