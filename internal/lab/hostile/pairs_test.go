package hostile

import (
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/node"
)

// In a network of six, the two are together in most sets, and are both contacts of every client.
func TestNoTwoBehavioursTogetherBreakAPromise(t *testing.T) {
	// Flooding has its own tests, and would take most of the time here.
	kinds := append(slices.DeleteFunc(behaviours(), func(b behaviour) bool { return b.name == "flood" }), behaviour{"endless", endlessSummaries()})
	for i, first := range kinds {
		for _, second := range kinds[i:] {
			t.Run(first.name+" and "+second.name, func(t *testing.T) {
				simulate(t, 6, func(w *world) {
					replicas := w.replicas(wordShard())
					w.corrupt(replicas[:1], first.tricks)
					w.corrupt(replicas[1:2], second.tricks)
					w.start()
					saved := w.publishSlowly(5)
					w.expectMostlyWhole(saved)

					// This device has never seen the post, and needs the author's replicas to show it.
					_, err := w.reader.CreateIdentity(w.ctx, "shared", node.SecretOf(w.writer.Key))
					w.check(err)
					_, err = w.reader.Delete(w.ctx, saved[0], "shared")
					w.check(err)
					var newest api.ProfileReceipt
					for _, name := range []string{"ada", "grace"} {
						newest, err = w.writer.SetProfile(w.ctx, api.ProfileDraft{Username: name})
						w.check(err)
					}
					w.expectMostlyWhole(append(w.publishSlowly(1), saved[1:]...))
					w.expectProfile(newest.Version)
				})
			})
		}
	}
}

// publishSlowly is publish for posts that may be pending for a while. They are due when it returns.
func (w *world) publishSlowly(n int) (ids []string) {
	w.Helper()
	for range n {
		receipt, err := w.writer.Publish(w.ctx, api.Draft{Text: word})
		w.check(err)
		ids = slices.Insert(ids, 0, receipt.ID)
	}
	time.Sleep(3 * due)
	for _, id := range ids {
		if receipt, err := w.writer.Receipt(w.ctx, id); err != nil || receipt.State != api.Saved {
			w.Fatalf("after 30 s a post is %q: %v", receipt.State, err)
		}
	}
	time.Sleep(due)
	return ids
}

// expectMostlyWhole is expect for a reader with two lying contacts, who can cost it a flag.
func (w *world) expectMostlyWhole(ids []string) {
	w.Helper()
	flagged := 0
	for range 10 {
		if found, partial := w.search(w.reader, word); partial {
			flagged++
		} else if !slices.Equal(found, ids) {
			w.Fatalf("found %d posts, not the %d that were saved, and no flag", len(found), len(ids))
		}
		time.Sleep(lureLasts)
	}
	if flagged > 5 {
		w.Errorf("%d of 10 answers were flagged", flagged)
	}
}
