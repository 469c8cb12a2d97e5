package hostile

import (
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
)

func TestACardDoesNotReplaceAProfile(t *testing.T) {
	simulate(t, 8, func(w *world) {
		bait := posting.Key(posting.CardID(w.writer.author().Tag()))
		w.corrupt(w.replicas(shard.Author(bait, shard.People))[:1], misplaceRecords(w.writer.author()))
		w.start()
		version := w.rename("ada")
		w.expectProfile(version)
		if answer, err := w.reader.Profile(w.ctx, bait.String()); err != nil || len(answer.Results) > 0 {
			w.Errorf("the card's ID has the profiles %+v: %v", answer.Results, err)
		}
		w.expectProfile(version)
	})
}

func TestAFeedShowsOnlyItsAuthorsPosts(t *testing.T) {
	simulate(t, 8, func(w *world) {
		w.corrupt(w.replicas(shard.Author(w.writer.author(), shard.Posts))[:2], misplaceRecords(w.writer.author()))
		w.start()
		w.rename("ada")
		saved := w.publish(3)
		time.Sleep(due)
		feed := "from:" + w.writer.author().String() + " from:" + w.reader.author().String()
		if found, partial := w.search(w.reader, feed); partial || !slices.Equal(found, saved) {
			w.Errorf("found %v (partial: %t), not %v", found, partial, saved)
		}
	})
}
