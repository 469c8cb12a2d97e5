package node_test

import (
	"encoding/base64"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/posting"
	"github.com/murmur-search/murmur/internal/shard"
)

// Three restarted replicas cannot show that they have everything. They can still show what they have.
func TestDeletesGoOnWhileTheAuthorsRangeIsInDoubt(t *testing.T) {
	inWorld(t, 16, 1000, func(t *testing.T, w *world) {
		author := w.peers[0]
		post := w.save(author, api.Draft{Text: "quay"})
		key := must(author.Identities(w.ctx))[0].Key
		from, home := "from:"+key, shard.Author(must(posting.ParseKey(key)), shard.Posts).Home
		dead := slices.DeleteFunc(slices.Clone(w.peers[1:]), func(p *peer) bool {
			_, serving := p.Serving(home)
			return !serving
		})[:2]
		for _, p := range w.peers {
			w.kill(p)
		}
		for _, p := range w.peers {
			if !slices.Contains(dead, p) {
				w.start(p)
			}
		}
		w.settle()
		if answer := must(author.Search(w.ctx, api.Request{Query: from})); !answer.Partial || len(answer.Results) != 1 {
			t.Fatalf("partial %v with %d results", answer.Partial, len(answer.Results))
		}

		if state := must(author.Delete(w.ctx, post.ID, "")); state != api.Saved {
			t.Fatalf("the delete of a post that the survivors hold is %s", state)
		}
		time.Sleep(due)
		for _, query := range []string{"quay", from} {
			if answer := must(w.anyUp().Search(w.ctx, api.Request{Query: query})); len(answer.Results) > 0 {
				t.Errorf("%q still finds the post", query)
			}
		}

		// A post that they lack may be on the dead peers' disks, so its delete can be neither saved nor refused.
		id := must(base64.RawURLEncoding.DecodeString(post.ID))
		id[len(id)-1]++
		unknown := base64.RawURLEncoding.EncodeToString(id)
		if state := must(author.Delete(w.ctx, unknown, "")); state != api.Pending {
			t.Fatalf("the delete of a post that they lack is %s", state)
		}
		for _, p := range dead {
			w.start(p)
		}
		w.eventually("the doubt is over", func() bool { return !must(author.Search(w.ctx, api.Request{Query: from})).Partial })
		if state, err := author.Delete(w.ctx, unknown, ""); state != api.Pending || must(author.Pending(w.ctx))[0].Waiting != api.ForPost {
			t.Errorf("once the doubt is over, the delete that was pending is %q: %v", state, err)
		}
		if state := must(author.Cancel(w.ctx, unknown)); state != api.Cancelled || must(author.Status(w.ctx)).Outbox != 0 {
			t.Errorf("a delete whose post never comes is %s after a cancel", state)
		}
		id[len(id)-1]++
		if _, err := author.Delete(w.ctx, base64.RawURLEncoding.EncodeToString(id), ""); !errors.Is(err, api.ErrNotFound) {
			t.Errorf("once the doubt is over, deleting another that they lack gives %v", err)
		}
	})
}

// The lost replicas may hold another version, whose name would go on showing it.
func TestARenameIsPendingWhileItsAuthorsRangeIsInDoubt(t *testing.T) {
	inWorld(t, 16, 1000, func(t *testing.T, w *world) {
		author := w.peers[0]
		must(author.SetProfile(w.ctx, api.ProfileDraft{Username: "heron"}))
		home := shard.Author(must(posting.ParseKey(must(author.Identities(w.ctx))[0].Key)), shard.People).Home
		lost := slices.DeleteFunc(slices.Clone(w.peers[1:]), func(p *peer) bool {
			_, serving := p.Serving(home)
			return !serving
		})[:3]
		w.drain(author)
		for _, p := range lost {
			w.kill(p)
		}

		must(author.SetProfile(w.ctx, api.ProfileDraft{Username: "egret"}))
		w.eventually("the new name is found", func() bool {
			return len(must(author.People(w.ctx, api.Request{Query: "egret"})).Results) == 1
		})
		if time.Sleep(3 * due); must(author.Status(w.ctx)).Outbox == 0 {
			t.Fatal("the rename was taken for saved")
		}
		for _, p := range lost {
			w.start(p)
		}
		w.drain(author)
	})
}
