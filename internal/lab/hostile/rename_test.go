package hostile

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/shard"
	"github.com/murmur-search/murmur/internal/transport"
	"github.com/murmur-search/murmur/internal/wire"
)

func TestAnUpdateIsNotSavedWhileAnEarlierRenameStillShowsItsOldName(t *testing.T) {
	simulate(t, 8, func(w *world) {
		var stalled atomic.Bool
		w.corrupt(w.members, []trick{on(wire.WriteMethod, func(c writeCall) (none wire.Reply[wire.Written], _ error) {
			if stalled.Load() && c.request.Body.Shard == shard.Username("ada").Shard {
				return none, transport.ErrSilent
			}
			return c.honest()
		})})
		w.start()
		w.rename("ada")
		stalled.Store(true)
		for _, name := range []string{"grace", "hopper"} {
			if receipt, err := w.writer.SetProfile(w.ctx, api.ProfileDraft{Username: name}); err != nil || receipt.State != api.Pending {
				w.Fatalf("the name %s is %q while the first can still be found: %v", name, receipt.State, err)
			}
		}
		stalled.Store(false)
		time.Sleep(2 * due)
		for name, want := range map[string]int{"ada": 0, "grace": 0, "hopper": 1} {
			if answer, err := w.reader.People(w.ctx, api.Request{Query: name}); err != nil || answer.Partial || len(answer.Results) != want {
				w.Errorf("%s has %d results (partial: %t): %v", name, len(answer.Results), answer.Partial, err)
			}
		}
	})
}
