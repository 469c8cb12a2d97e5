package hostile

import (
	"crypto/ed25519"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/dht/overlay"
	"github.com/murmur-search/murmur/internal/proto/quorum"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// advising counts the honest members whose advice on an errand to the word's home satisfies a test.
func (w *world) advising(errand wire.Errand, test func(wire.Advice) bool) int {
	var passed atomic.Int32
	var calls errgroup.Group // all at once, since advice lapses
	lookup := overlay.Lookup{Pos: wordShard().Home, Note: wire.EncodeNote(errand)}
	for _, d := range honestOf(w.members) {
		calls.Go(func() error {
			reply, err := overlay.LookupMethod.Call(w.ctx, w.reader.Client().Endpoint, d.peer(), lookup)
			if test(wire.DecodeNote[wire.Advice](reply.Note)) {
				passed.Add(1)
			}
			return err
		})
	}
	w.check(calls.Wait())
	return int(passed.Load())
}

func (w *world) hintingLanes(order uint64) int {
	return w.advising(wire.Errand{Write: order}, func(a wire.Advice) bool { return len(a.Lanes) > 0 })
}

// Members route by their own tables here, so no contact has seen a lookup of the word, as few have at full size.
func TestOnceATermHasLanesNeitherWritersNorLanesNeedItsHome(t *testing.T) {
	simulate(t, 40, func(w *world) {
		var asked atomic.Int32
		count := func(s shard.Shard) {
			if s == wordShard() {
				asked.Add(1)
			}
		}
		// One replica only counts, and another signs nothing.
		w.corrupt(w.replicas(wordShard())[:1], []trick{
			on(wire.WriteMethod, func(c writeCall) (wire.Reply[wire.Written], error) { count(c.request.Body.Shard); return c.honest() }),
			on(wire.ReadMethod, func(c readCall) (wire.Reply[wire.Page], error) {
				// The trial of the silent replica reads a post of the flare back, whenever it comes.
				if read := c.request.Body; read.Low != read.High || read.Low.By(w.writer.author()) {
					count(read.Shard)
				}
				return c.honest()
			}),
		})
		w.corrupt(w.replicas(wordShard())[1:2], keepSilent())
		w.start()
		var flare sync.WaitGroup
		for _, d := range honestOf(w.members) {
			flare.Go(func() { _, _ = d.Publish(w.ctx, api.Draft{Text: word}) }) // any thirty of them make the term hot
		}
		time.Sleep(time.Second)
		if n := w.hintingLanes(posting.OrderAt(time.Now())); n != len(honestOf(w.members)) {
			w.Errorf("%d members know of the lanes", n)
		}
		flare.Wait()
		time.Sleep(quorum.RoundTime)
		asked.Store(0)
		saved := w.publish(api.DefaultLimit + 3)
		for _, id := range saved[len(saved)-3:] {
			w.delete(id)
		}
		if asked.Load() != 0 {
			w.Errorf("the home was asked %d times", asked.Load())
		}
		time.Sleep(due)
		w.expect(saved[:api.DefaultLimit])
	})
}

func (w *world) delete(id string) {
	w.Helper()
	if state, err := w.writer.Delete(w.ctx, id, ""); state != api.Saved {
		w.Fatalf("a delete is %q: %v", state, err)
	}
}

// The contacts name only one of two rival hand-overs, as if they had slept through the other's notice.
func TestADeleteReachesLanesThatNoContactNames(t *testing.T) {
	simulate(t, 16, func(w *world) {
		var named atomic.Pointer[shard.Handover]
		w.corrupt(w.members, []trick{on(overlay.LookupMethod, func(c lookupCall) (overlay.LookupReply, error) {
			reply, err := c.honest()
			if h := named.Load(); h != nil && c.request.Pos == wordShard().Home && wire.DecodeNote[wire.Errand](c.request.Note).Write != 0 {
				reply.Peers, reply.Note = nil, wire.EncodeNote(wire.Advice{Lanes: []shard.Handover{*h}})
			}
			return reply, err
		})})
		few := shard.Lanes(posting.OrderAt(time.Now().Add(due)), 4)
		many := shard.Lanes(few.Range.Start, shard.MaxWidth)
		w.plant(w.replicas(wordShard()), shard.Entry{Shard: wordShard(), Handover: few}, shard.Entry{Shard: wordShard(), Handover: many})
		w.start()
		named.Store(&few)
		id := must(posting.ParseID(w.publish(1)[0]))
		named.Store(&many)
		time.Sleep(due)
		w.delete(id.String())
		time.Sleep(due)
		lane := wordShard().Child(few, id.Order())
		if lane == wordShard().Child(many, id.Order()) {
			w.Fatal("both widths lead the post to one lane")
		}
		for _, d := range w.replicas(lane) {
			held := w.entries(d, lane)
			if len(held) != 1 || held[0].Record.Kind != posting.Tombstone {
				w.Fatalf("the post's lane holds %d records, and not just its tombstone", len(held))
			}
		}
	})
}

func TestReplicasStartTheRelaysOfACrowdThatNoContactHasSeen(t *testing.T) {
	simulate(t, 40, func(w *world) {
		var fetched atomic.Int32
		w.corrupt(w.replicas(wordShard())[:1], []trick{on(wire.VoteMethod, func(c readCall) (wire.Reply[wire.Page], error) {
			if c.request.Body.Relaying {
				fetched.Add(1)
			}
			return c.honest()
		})})
		w.start()
		read := wire.Read{Shard: wordShard(), Filter: shard.Filter{Mode: shard.Query, Text: word}, High: shard.Top(), Limit: api.DefaultLimit}
		errand := wire.Errand{Query: wire.QueryOf(read.Shard, read.Filter)}
		relaying := func() int { return w.advising(errand, func(a wire.Advice) bool { return len(a.Relays) > 0 }) }
		for _, c := range []struct{ perSecond, want int }{{8, 0}, {16, len(honestOf(w.members))}} {
			var calls sync.WaitGroup
			for _, reader := range w.members {
				for _, replica := range w.replicas(wordShard()) {
					calls.Go(func() {
						_, _ = wire.ReadMethod.Call(w.ctx, reader.Client().Endpoint, replica.peer(), wire.Request[wire.Read]{Body: read}) // only the asking matters
					})
				}
				time.Sleep(time.Second / time.Duration(c.perSecond))
			}
			calls.Wait()
			if n := relaying(); n != c.want || (fetched.Load() > 0) != (n > 0) {
				w.Errorf("at %d searches a second, %d members name relays and roots have read %d times", c.perSecond, n, fetched.Load())
			}
		}
		if time.Sleep(time.Minute); relaying() != 0 {
			w.Error("relays are still named a minute after the crowd")
		}
	})
}

func TestOnlyAQuorumOfTheHomeCanPutLanesOnTheBoards(t *testing.T) {
	simulate(t, 16, func(w *world) {
		w.start()
		members := w.from(wordShard().Position())
		heat := wire.Heat{Home: wordShard().Home, Lanes: lanesNow()}
		other := wire.Heat{Home: heat.Home, Lanes: shard.Lanes(heat.Lanes.Range.Start, heat.Lanes.Width-1)}
		signedBy := func(signed wire.Heat, ranks ...int) wire.Notice {
			n, message := wire.Notice{Heat: heat, Arc: &ring.Arc{}}, signed.Message(w.rules.ID())
			for _, rank := range ranks {
				d := members[rank]
				n.Signatures = append(n.Signatures, ed25519.Sign(d.Key, message)...)
				n.Signers = append(n.Signers, peerid.TagOf(d.peer().ID))
			}
			return n
		}
		herald := members[len(members)-1].peer()
		for name, n := range map[string]wire.Notice{
			"two replicas": signedBy(heat, 0, 1), "one of them twice": signedBy(heat, 0, 1, 1),
			"two and a standby": signedBy(heat, 0, 1, 5), "other lanes": signedBy(other, 0, 1, 2),
		} {
			if _, err := wire.NoticeMethod.Call(w.ctx, w.writer.Client().Endpoint, herald, n); err == nil {
				w.Errorf("a notice was taken with the signatures of %s", name)
			}
		}
		attest := func(rank int, signed wire.Heat) {
			a := wire.Attestation{Heat: heat, Signature: ed25519.Sign(members[rank].Key, signed.Message(w.rules.ID()))}
			_, _ = wire.AttestMethod.Call(w.ctx, members[rank].Client().Endpoint, herald, a) // the boards show what came of it
		}
		for _, rank := range []int{0, 1, 1, 5} {
			attest(rank, heat)
		}
		attest(2, other)
		if time.Sleep(time.Second); w.hintingLanes(heat.Lanes.Range.Start) != 0 {
			w.Fatal("lanes that two replicas have signed are hinted")
		}
		attest(2, heat)
		if time.Sleep(time.Second); w.hintingLanes(heat.Lanes.Range.Start) != len(members) {
			w.Error("lanes that three replicas have signed are not hinted everywhere")
		}
	})
}
