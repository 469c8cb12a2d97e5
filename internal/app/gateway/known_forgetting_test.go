package gateway

import (
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
	"github.com/murmur-search/murmur/internal/lab/world"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// The rename reaches its author's shard, but no shard of a name.
func TestKnownBugAGatewayGoesBackOnAForgottenRenameThatIsPending(t *testing.T) {
	world.InWorld(t, 6, 100, func(t *testing.T, w *world.World) {
		var only atomic.Pointer[shard.Shard]
		w.InterceptAll(func(code uint8, _ string, _ peerid.ID, request any, next func() (any, error)) (any, error) {
			write, isWrite := request.(wire.Request[wire.Write])
			if open := only.Load(); open != nil && (isWrite && write.Body.Shard != *open ||
				code == wire.OfferMethod.Code || code == wire.AppealMethod.Code) {
				return nil, transport.ErrSilent
			}
			return next()
		})
		author, gateway := w.Phone(), w.Phone()
		key := world.Must(author.SetProfile(w.Ctx, api.ProfileDraft{Username: "heron"})).Key
		time.Sleep(world.Due)
		only.Store(new(shard.Author(world.Must(posting.ParseKey(key)), shard.People)))
		world.Must(author.SetProfile(w.Ctx, api.ProfileDraft{Username: "stork"}))
		time.Sleep(world.Due)
		showsOldName := func() bool {
			found := world.Must(gateway.People(w.Ctx, api.Request{Query: "heron"})).Results
			return len(found) > 0 && found[0].Username == "heron"
		}
		shown := world.Must(gateway.Profile(w.Ctx, key)).Results
		if len(shown) != 1 || shown[0].Username != "stork" || showsOldName() {
			t.Fatalf("before it forgets, it shows %+v, or the old name", shown)
		}

		forget(w, gateway)
		knownbug.Always(t, func() error {
			if showsOldName() {
				return errors.New("it shows the old name after the new one")
			}
			return nil
		})
		only.Store(nil)
		w.Eventually("the rename reaches the old name", func() bool { return !showsOldName() })
	})
}
