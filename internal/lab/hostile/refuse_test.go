package hostile

import (
	"flag"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/dht/jury"
	"github.com/murmur-search/murmur/internal/dht/lease"
	"github.com/murmur-search/murmur/internal/dht/overlay"
	"github.com/murmur-search/murmur/internal/lab/simnet"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/proto/quorum"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

var everyRefusal = flag.Bool("refusals", false, "measure every refusal, by three and four replicas, under every kind of shard")

// holdUp is how long a set may keep a write pending.
const holdUp = time.Minute

var pleas = []string{
	"excuses", "no lease", "another set", "no admission", "serve at the last moment", "starve and plead",
}

// siege is a shard that a post needs, and the text of such a post.
type siege struct {
	name, text string
	prepare    func(*world) shard.Shard
}

func sieges() []siege {
	return []siege{
		{"word", word, func(*world) shard.Shard { return wordShard() }},
		{"own shard", word, func(w *world) shard.Shard { return shard.Author(w.writer.author(), shard.Posts) }},
		{"gate", word, func(w *world) shard.Shard { return shard.Author(w.writer.author(), shard.Claims) }},
		{"tag", word + " #" + word, func(*world) shard.Shard { return shard.Word("#" + word).Shard }},
		{"lane", word, func(w *world) shard.Shard {
			h, home := shard.Lanes(posting.OrderAt(time.Now().Add(due)), 8), w.replicas(wordShard())
			w.plant(home, shard.Entry{Shard: wordShard(), Handover: h})
			lanes := wordShard().Children(h)
			return lanes[slices.IndexFunc(lanes, func(lane shard.Shard) bool {
				return !slices.ContainsFunc(w.replicas(lane), func(d *device) bool { return slices.Contains(home, d) })
			})]
		}},
	}
}

// besiege puts hostile replicas in a shard, publishes some posts at once, and returns how long the last took to be saved.
func (w *world) besiege(s siege, hostile int, tricks []trick) (ids []string, took time.Duration) {
	under := s.prepare(w)
	w.corrupt(w.replicas(under)[:hostile], tricks)
	w.start()
	const posts = 4
	began, published := time.Now(), make(chan string, posts)
	for range posts {
		for !under.Holds(posting.FirstAt(posting.OrderAt(time.Now()))) {
			time.Sleep(100 * time.Microsecond) // a post's time chooses its lane
		}
		go func() {
			receipt, _ := w.writer.Publish(w.ctx, api.Draft{Text: s.text}) // a failure leaves no ID to ask for
			published <- receipt.ID
		}()
		time.Sleep(time.Microsecond)
	}
	for range posts {
		ids = append(ids, <-published)
	}
	for _, id := range ids {
		for {
			receipt, err := w.writer.Receipt(w.ctx, id)
			if w.check(err); receipt.State == api.Saved || time.Since(began) > 2*holdUp {
				break
			}
			time.Sleep(100 * time.Millisecond)
		}
	}
	return ids, time.Since(began)
}

// banned returns the members that are banned. All honest tables must agree on those, and list all the others.
func (w *world) banned() (banned []*device) {
	w.Helper()
	honest := honestOf(w.members)
	for _, d := range w.members {
		banning := quorum.Count(honest, func(by *device) bool { return by.Client().Overlay.Banned(d.peer()) })
		listing := quorum.Count(honest, func(by *device) bool {
			return slices.ContainsFunc(by.Client().Overlay.View().Members, func(m *overlay.Member) bool { return m.ID == d.peer().ID })
		})
		if banning == len(honest) && listing == 0 {
			banned = append(banned, d)
		} else if banning > 0 || listing < len(honest) && !d.hostile {
			w.Errorf("of %d honest members, %d ban one and %d list it", len(honest), banning, listing)
		}
	}
	return banned
}

func (w *world) expectSiegeLifted(s siege, hostile int, b behaviour) {
	ids, took := w.besiege(s, hostile, b.tricks)
	time.Sleep(due)
	banned := w.banned()
	slices.Sort(ids)
	const searches = 10
	whole, flagged := 0, 0
	for range searches {
		found, partial := w.search(w.reader, word)
		if slices.Sort(found); slices.Equal(found, ids) {
			whole++
		} else if partial {
			flagged++
		}
	}
	w.Logf("saved after %.1f s, %d banned; of %d searches %d find all, and %d lack some and say so", took.Seconds(), len(banned), searches, whole, flagged)
	// An excuse must acquit unless two honest replicas have leases, and so can make a precedent.
	excused := hostile > ring.Quorum && slices.Contains(pleas, b.name)
	if len(honestOf(banned)) > 0 || !excused && (took > holdUp || whole == 0 || whole+flagged < searches) {
		w.Fail()
	}
}

func TestReplicasThatRefuseCannotHoldUpAPost(t *testing.T) {
	members, inCI := 15, []string{"stonewall/3/lane", "busy/3/gate", "neighbours only/4/gate", "take turns/4/word",
		"excuses/3/word", "no admission/3/gate", "another set/3/tag", "serve at the last moment/3/gate", "starve and plead/3/word"}
	if *everyRefusal {
		members = 40
	}
	for _, b := range refusals() {
		for _, hostile := range []int{3, 4} {
			for _, s := range sieges() {
				if name := fmt.Sprintf("%s/%d/%s", b.name, hostile, s.name); *everyRefusal || slices.Contains(inCI, name) {
					t.Run(name, func(t *testing.T) {
						simulate(t, members, func(w *world) { w.expectSiegeLifted(s, hostile, b) })
					})
				}
			}
		}
	}
}

func TestABanOutlastsRefutationsAndRestartsAndThenEnds(t *testing.T) {
	simulate(t, 9, func(w *world) {
		guilty := w.replicas(wordShard())[0]
		w.corrupt([]*device{guilty}, refuse(transport.ErrSilent, always))
		w.start()
		summons := wire.Summons{Replica: guilty.peer(), Code: wire.OfferMethod.Code, Request: must(cbor.Marshal(wire.Request[wire.Offer]{}))}
		_, err := wire.AppealMethod.Call(w.ctx, w.writer.Client().Endpoint, honestOf(w.members)[0].peer(), summons)
		w.check(err)
		time.Sleep(jury.TrialTime)
		w.restart(honestOf(w.members)[0])
		w.restart(guilty) // as an honest peer, which has forgotten its ban
		time.Sleep(3 * due)
		if banned := w.banned(); len(banned) != 1 || banned[0] != guilty {
			w.Fatalf("%d members are banned", len(banned))
		}
		time.Sleep(jury.FirstTerm)
		if len(w.banned()) > 0 || !honestOf(w.members)[0].Client().Overlay.Neighbours(guilty.peer()) {
			w.Fatal("the place is still empty after its term")
		}
	})
}

func TestNoHonestPeerIsBannedForBeingSlowOrStarvedOrFramed(t *testing.T) {
	simulate(t, 12, func(w *world) {
		replicas := w.replicas(wordShard())
		w.corrupt(slices.Concat(replicas[:3], w.from(wordShard().Position())[5:6]), shun(transport.ErrSilent, fromHonest, wire.PollMethod.Code), obstruct(), frame())
		w.corrupt(replicas[:1], flood(floods()...))
		w.start()
		replicas[3].host.SetLink(simnet.Link{Delay: 400 * time.Millisecond, Loss: 0.1})
		for range 3 {
			_, err := w.writer.Publish(w.ctx, api.Draft{Text: word})
			w.check(err)
			time.Sleep(due)
		}
		for _, by := range w.members {
			for _, d := range honestOf(w.members) {
				if by.Client().Overlay.Banned(d.peer()) {
					w.Fatal("an honest member is banned")
				}
			}
		}
	})
}

// Two fellows sign that they have served whatever they put an honest replica on trial for, and a third leaves it without a lease.
func TestAFalsePrecedentConvictsNoHonestReplica(t *testing.T) {
	simulate(t, 12, func(w *world) {
		replicas := w.replicas(wordShard())
		w.corrupt(replicas[:3], shun(transport.ErrSilent, fromHonest, wire.PollMethod.Code), obstruct())
		w.start()
		time.Sleep(due)
		var set lease.Set
		for _, d := range replicas {
			set = append(set, d.peer())
		}
		post := must(replicas[0].agent.signer.Post(time.Now(), word))
		forged := slices.Concat(make([]byte, 8), post.Raw[8:])
		stored := must(cbor.Marshal(wire.Reply[wire.Written]{Serving: true, Body: wire.Written{Outcome: wire.Stored}}))
		var trials sync.WaitGroup
		for i, record := range [][]byte{post.Raw, forged} {
			request := wire.Request[wire.Write]{Named: set.Name(), Body: wire.Write{Shard: wordShard(), Record: record, Hinted: true}}
			s := wire.Summons{Replica: set[4], Code: wire.WriteMethod.Code, Request: must(cbor.Marshal(request)), Precedent: &wire.Precedent{Set: set}}
			for n := range s.Precedent.Fellows {
				s.Precedent.Fellows[n] = wire.Testimony{From: set[n].ID, Reply: stored, Signature: replicas[n].agent.signed(&s, stored).Signature}
			}
			for _, juror := range honestOf(w.from(wordShard().Position())[5:]) {
				trials.Go(func() {
					began := time.Now()
					finding, err := wire.TryMethod.Call(w.ctx, replicas[0].Client().Endpoint, juror.peer(), s)
					if err != nil || finding.Vote != nil || i == 0 && time.Since(began) < jury.Ripening {
						w.Errorf("trial %d ended after %v with the vote %v: %v", i, time.Since(began), finding.Vote, err)
					}
				})
			}
		}
		trials.Wait()
	})
}
