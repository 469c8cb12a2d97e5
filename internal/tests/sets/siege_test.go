package sets_test

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/network"
	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/lab/simdisk"
	"github.com/murmur-search/murmur/internal/lab/simnet"
	. "github.com/murmur-search/murmur/internal/lab/world"
	"github.com/murmur-search/murmur/internal/node"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

var (
	firstSiege = flag.Int("first-siege", 0, "the seed of the first siege of a range")
	sieges     = flag.Int("sieges", 1, "the number of sieges")
)

// siege aims random faults at the members behind one word, just after posts that only three of them have.
type siege struct {
	*World
	dice    *rand.Rand
	members []*Peer
	places  map[*Peer]ring.Position
	backups map[*Peer]*simdisk.Disk
	away    map[*Peer]bool
	mends   []mend
	saved   map[string]time.Time
	began   time.Time
}

type mend struct {
	at time.Time
	do func()
}

var besieged = shard.Word("siege").Shard

func (s *siege) note(format string, args ...any) {
	s.T.Logf("%v: %s", time.Since(s.began).Round(time.Second/10), fmt.Sprintf(format, args...))
}

func (s *siege) enrol(p *Peer) {
	member := peerid.Peer{ID: peerid.ID(Must(posting.ParseKey(p.ID)))}
	s.members, s.places[p] = append(s.members, p), network.Rules{}.Position(member)-besieged.Position()
	slices.SortFunc(s.members, func(a, b *Peer) int { return cmp.Compare(s.places[a], s.places[b]) })
}

// draw picks n of the first members that are not away.
func (s *siege) draw(n, first int) []*Peer {
	present := slices.DeleteFunc(slices.Clone(s.members), func(p *Peer) bool { return s.away[p] })
	present = present[:min(first, len(present))]
	s.dice.Shuffle(len(present), func(i, j int) { present[i], present[j] = present[j], present[i] })
	return present[:min(n, len(present))]
}

func (s *siege) ranks(peers []*Peer) (ranks []int) {
	for _, p := range peers {
		ranks = append(ranks, slices.Index(s.members, p))
	}
	return slices.Sorted(slices.Values(ranks))
}

func allBut(peers, some []*Peer) []*Peer {
	return slices.DeleteFunc(slices.Clone(peers), func(p *Peer) bool { return slices.Contains(some, p) })
}

// pass lets time go by, and requires that each holder which calls its page whole has every due post.
func (s *siege) pass(d time.Duration) (whole int) {
	for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(time.Second / 2) {
		s.mends = slices.DeleteFunc(s.mends, func(m mend) bool {
			if m.at.After(time.Now()) {
				return false
			}
			m.do()
			return true
		})
		synctest.Wait() // for the joiners that have just got their endpoints
		whole = 0
		for rank, p := range s.members {
			if !s.away[p] && p.Client().Endpoint != nil && s.answersWhole(rank, p) {
				whole++
			}
		}
	}
	return whole
}

func (s *siege) answersWhole(rank int, p *Peer) bool {
	read := wire.Request[wire.Read]{Body: wire.Read{Shard: besieged, High: shard.Top(), Limit: 100, Relaying: true}}
	reply, err := wire.ReadMethod.Call(context.Background(), p.Client().Endpoint, p.Contact(), read)
	if err != nil || !reply.Serving || reply.Body.Partial {
		return false
	}
	for id, at := range s.saved {
		is := func(raw []byte) bool { return Must(posting.Parse(raw)).ID.String() == id }
		if time.Since(at) >= Due && !slices.ContainsFunc(reply.Body.Records, is) {
			s.note("the whole page of rank %d lacks the post of %v", rank, at.Sub(s.began))
			s.T.FailNow()
		}
	}
	return true
}

// post has a writer reach only three of the first members, which are cut off meanwhile. It is then switched off.
func (s *siege) post(writer *Peer, three []*Peer) {
	defer s.Kill(writer)
	defer s.Part([]*Peer{writer}, allBut(s.draw(ring.Replicas, ring.Replicas), three))()
	defer s.Part(three, allBut(s.members, three))()
	if receipt, err := writer.Publish(s.Ctx, api.Draft{Text: "siege"}); err == nil && receipt.State == api.Saved {
		s.saved[receipt.ID] = time.Now()
		s.note("saved on %v", s.ranks(three))
	}
}

func (s *siege) strike(victims []*Peer) {
	lasts := func() time.Duration { return time.Duration(1+s.dice.IntN(8)*s.dice.IntN(12)) * time.Second }
	kind := []string{"nap", "nap", "freeze", "crash", "crash", "restore", "cut", "cut", "feud"}[s.dice.IntN(9)]
	if others := allBut(s.members, victims); kind == "cut" || kind == "feud" {
		if kind == "feud" { // only their neighbours cannot reach them
			others = others[:min(len(others), 4+s.dice.IntN(6))]
		}
		d := lasts()
		s.mends = append(s.mends, mend{time.Now().Add(d), s.Part(victims, others)})
		s.note("%s of %v from %d for %v", kind, s.ranks(victims), len(others), d)
		return
	}
	for _, p := range victims {
		d, back := lasts(), s.takeAway(p, kind)
		s.away[p] = true
		s.mends = append(s.mends, mend{time.Now().Add(d), func() {
			back()
			delete(s.away, p)
		}})
		s.note("%s of %d for %v", kind, slices.Index(s.members, p), d)
	}
}

func (s *siege) takeAway(p *Peer, kind string) (back func()) {
	if state, pauses := map[string]simnet.State{"nap": simnet.Asleep, "freeze": simnet.Frozen}[kind]; pauses {
		p.Host.SetState(state)
		return func() { p.Host.SetState(simnet.Awake) }
	}
	if s.Kill(p); kind == "restore" && s.backups[p] != nil {
		p.Disk = s.backups[p]
		delete(s.backups, p)
		st := p.Disk.Open()
		Must(0, errors.Join(st.Update(node.MarkCopied), st.Close()))
	}
	return func() { s.Start(p) }
}

// join adds a member through one that is present.
func (s *siege) join() {
	usual := s.Tune
	defer func() { s.Tune = usual }()
	for _, seed := range s.draw(1, len(s.members)) {
		s.Tune = func(cfg *node.Config) { cfg.Join = []netip.AddrPort{seed.Host.Addr()} }
		s.enrol(s.Add())
	}
}

func (s *siege) run(rounds int) {
	var writers []*Peer
	for range rounds {
		writers = append(writers, s.Phone())
		s.Save(writers[len(writers)-1], api.Draft{Text: "card"})
	}
	s.Tune = func(cfg *node.Config) { cfg.Join = []netip.AddrPort{} }
	for _, p := range s.draw(ring.Quorum-1, ring.Voters) {
		s.backups[p] = p.Disk.Snapshot()
	}
	time.Sleep(time.Minute)
	s.began = time.Now()
	for _, writer := range writers {
		three := s.draw(ring.Quorum, ring.Replicas)
		s.post(writer, three)
		victims := three[:min(len(three), 1+s.dice.IntN(4))]
		for _, p := range s.draw(s.dice.IntN(3)*s.dice.IntN(4), 12) {
			if !slices.Contains(victims, p) {
				victims = append(victims, p)
			}
		}
		if s.strike(victims); s.dice.IntN(3) == 0 {
			s.join()
		}
		s.pass(time.Duration(3+s.dice.IntN(50)) * time.Second)
	}
	for len(s.mends) > 0 {
		s.pass(time.Second)
	}
	if s.note("mended"); s.pass(time.Minute) < ring.Quorum {
		s.T.Errorf("the range is flagged a minute after its last fault, with %d backups unused", len(s.backups))
	}
}

func TestNoHolderOfABesiegedRangeCallsAShortPageWhole(t *testing.T) {
	Long(t)
	for seed := *firstSiege; seed < *firstSiege+*sieges; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			InWorld(t, []int{12, 24, 8, 32, 6, 18, 10}[seed%7], 100, func(_ *testing.T, w *World) {
				s := &siege{
					World: w, dice: rand.New(rand.NewPCG(uint64(seed), 0)), saved: map[string]time.Time{},
					places: map[*Peer]ring.Position{}, backups: map[*Peer]*simdisk.Disk{}, away: map[*Peer]bool{},
				}
				for _, p := range w.Peers {
					s.enrol(p)
				}
				s.run(8)
			})
		})
	}
}
