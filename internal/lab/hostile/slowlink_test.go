package hostile

import (
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/lab/simnet"
)

// plantPast writes posts, one an hour and oldest first, into the shards that their terms would have spread to.
func (w *world) plantPast(n int, text func(i int) string) (posts []*posting.Record) {
	signer, lists := posting.Signer{Network: w.rules.ID(), Secret: w.writer.Key}, map[shard.Shard][]*posting.Record{}
	for i := range n {
		post, err := signer.Post(time.Now().Add(time.Duration(i-n)*time.Hour), text(i))
		w.check(err)
		posts = append(posts, post)
		for _, term := range shard.TermsOf(post) {
			lists[term.Shard] = append(lists[term.Shard], post)
		}
	}
	w.plantLists(lists)
	return posts
}

// plantLists writes each term's posts, which are oldest first, into the shards that it would have spread to.
func (w *world) plantLists(lists map[shard.Shard][]*posting.Record) {
	for home, list := range lists {
		order := func(i int) uint64 { return list[i].ID.Order() }
		for _, part := range shard.Layout(home, shard.LimitsOf(w.rules.SmallShards).CapacityOf(home), len(list), order) {
			var entries []shard.Entry
			for _, post := range list[part.First:part.End] {
				entries = append(entries, shard.Entry{Shard: part.Shard, Record: post})
			}
			for _, h := range part.Handovers {
				entries = append(entries, shard.Entry{Shard: part.Shard, Handover: h})
			}
			w.plant(w.replicas(part.Shard), entries...)
		}
	}
}

// The reader has time for five round trips. Each wave of shards takes two, and the home is the first.
func TestADeepPageEndsInTimeOnASlowLink(t *testing.T) { pageDeeply(t, 125*time.Millisecond) }

// The reader has time for no more than the home.
func TestContactsReadADeepPageForTheSlowestLinks(t *testing.T) { pageDeeply(t, 280*time.Millisecond) }

func pageDeeply(t *testing.T, delay time.Duration) {
	simulate(t, 20, func(w *world) {
		const every = 160
		posts := w.plantPast(10_000, func(i int) string {
			if i%every == 0 {
				return "thank kindly"
			}
			return "kindly thank"
		})
		w.reader.host.SetLink(simnet.Link{Delay: delay})
		w.start()
		for range 20 {
			w.search(w.reader, word) // it learns its round trip
		}
		var want, found []string
		for _, post := range slices.Backward(posts) {
			if post.Text == "thank kindly" {
				want = append(want, post.ID.String())
			}
		}
		oldest := posts[0].ID.Time().Add(time.Second).UTC().Format(time.RFC3339)
		if ids, partial := w.search(w.reader, "thank until:"+oldest); partial || !slices.Equal(ids, want[len(want)-1:]) {
			w.Fatalf("the search for the oldest post found %d, partial %t", len(ids), partial)
		}
		for request := (api.Request{Query: `"thank kindly"`}); ; time.Sleep(due) {
			answer, err := w.reader.Search(w.ctx, request)
			if w.check(err); answer.Partial {
				w.Fatalf("after %d results a page is partial: it took %.0f ms", len(found), answer.TookMS)
			}
			for _, post := range answer.Results {
				found = append(found, post.ID)
			}
			if answer.Next == nil {
				break
			}
			request.Cursor = *answer.Next
		}
		if !slices.Equal(found, want) {
			w.Fatalf("found %d posts of %d", len(found), len(want))
		}
	})
}

// Three signers must show the claim to their fellows. One round has no time to find that out and to have it done.
func TestASlowLinkIsAdmittedByThreeReplicas(t *testing.T) {
	simulate(t, 20, func(w *world) {
		w.corrupt(w.replicas(shard.Author(w.writer.author(), shard.Claims))[:2], keepSilent())
		w.writer.host.SetLink(simnet.Link{Delay: 270 * time.Millisecond})
		w.start()
		receipt, err := w.writer.Publish(w.ctx, api.Draft{Text: word})
		w.check(err)
		time.Sleep(30 * time.Second)
		if receipt, err = w.writer.Receipt(w.ctx, receipt.ID); err != nil || receipt.State != api.Saved {
			w.Fatalf("the post is %q: %v", receipt.State, err)
		}
	})
}
