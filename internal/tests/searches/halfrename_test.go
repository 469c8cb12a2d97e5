package searches_test

import (
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
	. "github.com/murmur-search/murmur/internal/lab/world"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// Both names have one prefix shard. Once that has the new version, it leaves her to the list of exact usernames.
func TestKnownBugAPendingRenameHidesAPersonFromAQueryThatFitsBothNames(t *testing.T) {
	InWorld(t, 8, 1000, func(t *testing.T, w *World) {
		var deaf atomic.Bool
		w.InterceptAll(func(_ uint8, _ string, _ peerid.ID, request any, next func() (any, error)) (any, error) {
			write, ok := request.(wire.Request[wire.Write])
			if ok && deaf.Load() && write.Body.Shard == shard.Username("smith").Shard {
				return nil, transport.ErrBusy
			}
			return next()
		})
		phone := w.Phone()
		search := func() api.Answer[api.Profile] {
			time.Sleep(3 * Due)
			return Must(w.Phone().People(w.Ctx, api.Request{Query: "smith"}))
		}
		Must(phone.SetProfile(w.Ctx, api.ProfileDraft{Username: "smithy"}))
		before := search()
		deaf.Store(true)
		Must(phone.SetProfile(w.Ctx, api.ProfileDraft{Username: "smith"}))
		during := search()
		deaf.Store(false)
		if after := search(); len(before.Results) != 1 || len(after.Results) != 1 {
			t.Fatalf("before the rename: %+v, and after it: %+v", before, after)
		}
		knownbug.Always(t, func() error {
			if len(during.Results) == 0 && !during.Partial {
				return errors.New("a whole answer has neither name")
			}
			return nil
		})
	})
}
