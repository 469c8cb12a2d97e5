package sets_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

// A whole answer takes four holders, and new standbys wait five minutes before they copy.
func TestKnownBugTwoCrashesFlagAnswersWhileTheStandbysAreNew(t *testing.T) {
	Long(t)
	knownbug.InOneOf(t, 5, func(t *testing.T) (bug error) {
		InWorld(t, 12, 1000, func(t *testing.T, w *World) {
			fill(w, 300)
			held := w.HoldersOf(shard.Word("all").Shard)
			reader := w.Peers[slices.IndexFunc(w.Peers, func(p *Peer) bool { return !slices.Contains(held, p) })]
			for _, standby := range held[ring.Replicas:] {
				w.Kill(standby)
				time.Sleep(time.Minute)
			}
			w.Kill(held[0])
			w.Kill(held[1])
			answer := Must(reader.Search(w.Ctx, api.Request{Query: "all"}))
			if len(answer.Results) != api.DefaultLimit {
				t.Errorf("%d of %d posts", len(answer.Results), api.DefaultLimit)
			}
			if answer.Partial {
				bug = errors.New("the answer is flagged")
			}
		})
		return bug
	})
}
