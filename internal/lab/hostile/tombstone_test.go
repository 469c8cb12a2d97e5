package hostile

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/posting"
	"github.com/murmur-search/murmur/internal/ring"
	"github.com/murmur-search/murmur/internal/shard"
	"github.com/murmur-search/murmur/internal/wire"
)

func TestATombstoneIsStoredOnlyUnderTheTermsOfItsPost(t *testing.T) {
	simulate(t, 12, func(w *world) {
		a := w.startCheat(0)
		post := a.post(time.Now(), "word0 word1")
		tombstone := must(a.signer.Tombstone(post.ID))
		admission := a.claim(w.ctx, tombstone, wire.Admission{Slot: posting.Slot{Period: a.period()}}, a.gateReplicas(w.ctx))
		var takenBy []string
		for i := range 100 {
			term := fmt.Sprint("word", i)
			request := a.writeOf(shard.Word(term).Shard, tombstone, admission)
			for shown, deleted := range map[string][]byte{"no post": nil, "another post": a.post(post.ID.Time(), term).Unsigned()} {
				if request.Body.Deleted = deleted; w.isStoredByAny(a, request) {
					w.Fatalf("%s took a tombstone that came with %s", term, shown)
				}
			}
			if request.Body.Deleted = post.Unsigned(); w.isStoredByAny(a, request) {
				takenBy = append(takenBy, term)
			}
		}
		if !slices.Equal(takenBy, []string{"word0", "word1"}) {
			w.Errorf("with its post, the tombstone was taken by %v", takenBy)
		}
	})
}

func TestATombstoneIsStoredOnlyAtTheHomesThatItWasAdmittedWith(t *testing.T) {
	simulate(t, 12, func(w *world) {
		a := w.startCheat(0)
		named, other := shard.Word("word0").Shard, shard.Word("word1").Shard
		one, both := wire.HomesAt([]ring.Position{named.Home}), wire.HomesAt([]ring.Position{named.Home, other.Home})
		tooMany := wire.Homes(bytes.Repeat(one, wire.MaxHomes+1))
		for slot, admitted := range []wire.Homes{one, nil, tooMany} {
			tombstone := must(a.signer.Tombstone(a.post(time.Now(), fmt.Sprint("post", slot)).ID))
			admission := wire.Admission{Slot: posting.Slot{Period: a.period(), Number: uint32(slot)}}
			admission = a.claim(w.ctx, admitted.Bind(tombstone), admission, a.gateReplicas(w.ctx))
			isStored := func(at shard.Shard, shown wire.Homes) bool {
				request := a.writeOf(at, tombstone, admission)
				request.Body.Homes = shown
				return w.isStoredByAny(a, request)
			}
			switch {
			case len(admission.Signers) != admission.Needs():
				w.Errorf("list %d was not admitted", slot)
			case isStored(other, admitted) || isStored(other, both):
				w.Errorf("list %d let the tombstone into a shard that it does not name", slot)
			case isStored(named, admitted) != bytes.Equal(admitted, one):
				w.Errorf("list %d was misjudged", slot)
			}
		}
	})
}

func (w *world) isStoredByAny(a *agent, request wire.Request[wire.Write]) bool {
	return slices.ContainsFunc(honestOf(w.replicas(request.Body.Shard)), func(d *device) bool {
		reply, err := ask(w.ctx, a, wire.WriteMethod, d.peer(), request)
		return err == nil && reply.Body.Outcome == wire.Stored
	})
}

func TestADeleteIsSavedUnderATermThatItsPostNeverReached(t *testing.T) {
	simulate(t, 24, func(w *world) {
		w.start()
		heal := w.net.Cut(addresses(w.writer), addresses(w.replicas(wordShard())...))
		receipt := must(w.writer.Publish(w.ctx, api.Draft{Text: word}))
		if receipt.State != api.Pending {
			w.Fatalf("the post is %q", receipt.State)
		}
		time.AfterFunc(time.Second/10, heal)
		w.delete(receipt.ID)
		time.Sleep(due)
		for _, d := range w.replicas(wordShard()) {
			if held := w.entries(d, wordShard()); len(held) != 1 || held[0].Record.Kind != posting.Tombstone {
				w.Errorf("a replica holds %d entries, and not just the tombstone", len(held))
			}
		}
	})
}
