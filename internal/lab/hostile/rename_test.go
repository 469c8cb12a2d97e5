package hostile

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/disk/store"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/proto/wire"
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
		w.startWithoutAppeals()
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

// A page of the nearest names leaves out the far one that has replaced a near one, so it has no shadow to show.
func TestOldPagesCannotBringBackANearName(t *testing.T) {
	simulate(t, 8, func(w *world) {
		var renamed atomic.Bool
		var old sync.Map // pages, by whether they are brief
		w.corrupt(w.replicas(shard.Prefix("ad").Shard)[:2], []trick{on(wire.ReadMethod, func(c readCall) (wire.Reply[wire.Page], error) {
			reply, err := c.honest()
			if read := c.request.Body; read.Filter.Mode == shard.Resembling && !renamed.Load() {
				old.Store(read.Brief, reply.Body)
			} else if page, ok := old.Load(read.Brief); ok && read.Filter.Mode == shard.Resembling {
				reply.Body = page.(wire.Page)
			}
			return reply, err
		})})
		w.start()
		for i := range 5 {
			name := fmt.Sprint("adam", i)
			_, err := w.writer.CreateIdentity(w.ctx, name, "")
			if _, saving := w.writer.SetProfile(w.ctx, api.ProfileDraft{Username: name, As: name}); err != nil || saving != nil {
				w.Fatal(err, saving)
			}
		}
		w.rename("ada")
		nearest := func(p *device) string {
			time.Sleep(time.Second)
			answer, err := p.People(w.ctx, api.Request{Query: "ad", Limit: 2})
			if err != nil || answer.Partial || len(answer.Results) != 2 {
				w.Fatalf("%+v, %v", answer, err)
			}
			return answer.Results[0].Username
		}
		for range 10 {
			nearest(w.writer)
		}
		renamed.Store(true)
		w.rename("ada_countess_of_lovelace")
		time.Sleep(due)
		for range 10 {
			if nearest(w.reader) == "ada" {
				w.Fatal("the old name has come back")
			}
		}
	})
}

// This is what a healed split leaves: a version that was saved under its names, and that the later one's device and
// first replicas never hear of. Its holders in the author's shard get the later one before they have passed it on.
func TestANameIsClearedWhereverItsVersionMeetsALaterOne(t *testing.T) {
	for rank := range ring.Replicas + 2 {
		t.Run(fmt.Sprint("at rank ", rank), func(t *testing.T) {
			simulate(t, 16, func(w *world) {
				home := shard.Author(w.writer.author(), shard.People)
				holder := w.from(home.Position())[rank]
				hide := func(fetchCall) (wire.Fetched, error) { return wire.Fetched{}, transport.ErrSilent }
				w.corrupt([]*device{holder}, []trick{on(wire.FetchMethod, hide), on(wire.PullMethod, hide)})
				w.corrupt([]*device{w.writer})
				w.start()
				old := must(w.writer.agent.signer.Profile(1, "ada", "Countess Lovelace", ""))
				w.leave(holder, shard.Entry{Shard: home, Record: old})
				for _, term := range shard.TermsOf(old)[1:] {
					for _, d := range w.replicas(term.Shard) {
						w.leave(d, shard.Entry{Shard: term.Shard, Record: old})
					}
				}
				found := func(name string) int {
					answer, err := w.reader.People(w.ctx, api.Request{Query: name})
					if err != nil || answer.Partial {
						w.Fatalf("%s: %+v, %v", name, answer, err)
					}
					return len(answer.Results)
				}
				if found("ada") != 1 || found("lovelace") != 1 {
					w.Fatal("the old version is not found to begin with")
				}
				w.rename("grace")
				time.Sleep(2 * due)
				if found("ada") != 0 || found("lovelace") != 0 || found("grace") != 1 {
					w.Error("the old version is still found, or the new one is not")
				}
			})
		})
	}
}

// leave puts an entry in a store, as if it had been there all along.
func (w *world) leave(d *device, e shard.Entry) {
	key, value := e.Encode()
	w.check(d.store.Update(func(tx store.Writer) error { return tx.Put(store.Postings, key[:], value) }))
}

func TestReplicasRepeatADeleteOnlyIfItsDeviceHasNotFinished(t *testing.T) {
	for _, finishes := range []bool{true, false} {
		t.Run(fmt.Sprint(finishes), func(t *testing.T) {
			simulate(t, 16, func(w *world) {
				var deleting atomic.Bool
				var repeats atomic.Int32
				w.corrupt(w.replicas(wordShard()), []trick{on(wire.WriteMethod, func(c writeCall) (wire.Reply[wire.Written], error) {
					if !finishes && deleting.Load() && c.request.Body.Shard == wordShard() && c.from.ID == w.writer.peer().ID {
						return wire.Reply[wire.Written]{}, transport.ErrSilent
					}
					return c.honest()
				}), on(wire.OfferMethod, func(c offerCall) (wire.Reply[wire.Written], error) {
					if c.request.Body.Shard == wordShard() && c.from.ID != w.writer.peer().ID {
						repeats.Add(1)
					}
					return c.honest()
				})})
				w.startWithoutAppeals()
				saved := w.publish(2)
				time.Sleep(due)
				deleting.Store(true)
				_, err := w.writer.Delete(w.ctx, saved[0], "")
				w.check(err)
				time.Sleep(2 * due)
				if w.expect(saved[1:]); finishes != (repeats.Load() == 0) {
					w.Errorf("the author's replicas made %d offers", repeats.Load())
				}
			})
		})
	}
}
