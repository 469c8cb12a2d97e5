package hostile

import (
	"cmp"
	"crypto/ed25519"
	"fmt"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/client/publish"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/disk/store"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// plantHalfDoneEdits leaves edits that are on their authors' shards alone, with a duty for each earlier version.
// No gate lends a slot for them, as when their authors claim all.
func (w *world) plantHalfDoneEdits(authors, posts, versions int) {
	type loan = wire.Reply[[]byte]
	refuse := on(wire.LendMethod, func(call[wire.Request[wire.Lend], loan]) (loan, error) { return loan{}, nil })
	w.corrupt(w.members, []trick{refuse})
	for i := range authors * posts {
		secret := ed25519.NewKeyFromSeed(fmt.Appendf(nil, "author %25d", i%authors))
		author := posting.Signer{Network: w.rules.ID(), Secret: secret}
		all := []*posting.Record{must(author.Post(time.Now().Add(-time.Hour), fmt.Sprint("first", i)))}
		for n := range versions {
			all = append(all, must(author.Edit(all[n], time.Now().Add(-time.Minute), fmt.Sprint("later", n))))
		}
		edit := all[versions]
		w.plant(w.members, shard.Entry{Shard: shard.Author(edit.Author, shard.Posts), Record: edit})
		for _, d := range w.members {
			w.check(d.store.Update(func(tx store.Writer) (err error) {
				for _, loser := range all[:versions] {
					err = cmp.Or(err, new(publish.Publisher).Owe(tx, edit, loser, 0))
				}
				return err
			}))
		}
	}
}

// The writer's post meets its purge by repair, so that only the holders can delete it.
func TestEditsThatCannotBeFinishedStopNoOtherDuty(t *testing.T) {
	for name, c := range map[string]struct{ posts, versions int }{"of many versions": {1, 27}, "of many posts": {27, 1}} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 3, func(w *world) {
				const authors = 20
				w.plantHalfDoneEdits(authors, c.posts, c.versions)
				post := must(w.writersKey().Post(time.Now().Add(-time.Minute), word))
				w.plant(w.members, shard.Entry{Shard: wordShard(), Record: post}, w.purgeOf(post))
				w.plant(w.members[:1], shard.Entry{Shard: w.writersShard(), Record: post})
				w.start()
				time.Sleep(due)
				w.expectNoPostOfTheWriter()
				time.Sleep(90 * time.Second)
				if left := w.members[0].store.Count(store.Outbox); left > authors*c.posts {
					w.Errorf("%d duties are left for %d edits", left, authors*c.posts)
				}
			})
		})
	}
}
