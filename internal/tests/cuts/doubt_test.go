package cuts_test

import (
	"encoding/base64"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

// Three restarted replicas cannot show that they have everything. They can still show what they have.
func TestDeletesGoOnWhileTheAuthorsRangeIsInDoubt(t *testing.T) {
	InWorld(t, 16, 1000, func(t *testing.T, w *World) {
		author := w.Peers[0]
		post := w.Save(author, api.Draft{Text: "quay"})
		key := Must(author.Identities(w.Ctx))[0].Key
		from, home := "from:"+key, shard.Author(Must(posting.ParseKey(key)), shard.Posts).Home
		dead := slices.DeleteFunc(slices.Clone(w.Peers[1:]), func(p *Peer) bool {
			_, serving := p.Serving(home)
			return !serving
		})[:2]
		for _, p := range w.Peers {
			w.Kill(p)
		}
		for _, p := range w.Peers {
			if !slices.Contains(dead, p) {
				w.Start(p)
			}
		}
		w.Settle()
		if answer := Must(author.Search(w.Ctx, api.Request{Query: from})); !answer.Partial || len(answer.Results) != 1 {
			t.Fatalf("partial %v with %d results", answer.Partial, len(answer.Results))
		}

		if state := Must(author.Delete(w.Ctx, post.ID, "")); state != api.Saved {
			t.Fatalf("the delete of a post that the survivors hold is %s", state)
		}
		time.Sleep(Due)
		for _, query := range []string{"quay", from} {
			if answer := Must(w.AnyUp().Search(w.Ctx, api.Request{Query: query})); len(answer.Results) > 0 {
				t.Errorf("%q still finds the post", query)
			}
		}

		// A post that they lack may be on the dead peers' disks, so its delete can be neither saved nor refused.
		id := Must(base64.RawURLEncoding.DecodeString(post.ID))
		id[len(id)-1]++
		unknown := base64.RawURLEncoding.EncodeToString(id)
		if state := Must(author.Delete(w.Ctx, unknown, "")); state != api.Pending {
			t.Fatalf("the delete of a post that they lack is %s", state)
		}
		for _, p := range dead {
			w.Start(p)
		}
		w.Eventually("the doubt is over", func() bool { return !Must(author.Search(w.Ctx, api.Request{Query: from})).Partial })
		if state, err := author.Delete(w.Ctx, unknown, ""); state != api.Pending || Must(author.Pending(w.Ctx))[0].Waiting != api.ForPost {
			t.Errorf("once the doubt is over, the delete that was pending is %q: %v", state, err)
		}
		if state := Must(author.Cancel(w.Ctx, unknown)); state != api.Cancelled || Must(author.Status(w.Ctx)).Outbox != 0 {
			t.Errorf("a delete whose post never comes is %s after a cancel", state)
		}
		id[len(id)-1]++
		if _, err := author.Delete(w.Ctx, base64.RawURLEncoding.EncodeToString(id), ""); !errors.Is(err, api.ErrNotFound) {
			t.Errorf("once the doubt is over, deleting another that they lack gives %v", err)
		}
	})
}
