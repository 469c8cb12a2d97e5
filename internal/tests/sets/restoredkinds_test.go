package sets_test

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"fmt"
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	. "github.com/murmur-search/murmur/internal/lab/world"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/node"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// fewRestoredIn covers the merging of two sides, and one pass over a few records.
const fewRestoredIn = 5 * time.Minute

// secession is a network in which three neighbours and a writer go on alone, and then meet the rest again.
type secession struct {
	*Calendar
	side, rest []*Peer
	writer     *Peer
	heal       func()
	// crashes is how many of the side never meet the rest.
	crashes int
	// noLoans holds restoring up, and noAlibis leaves a lone survivor nothing else.
	noLoans, noAlibis atomic.Bool
}

func inSecession(t *testing.T, test func(*secession)) {
	Long(t)
	OverDays(t, 0, 0, func(_ *testing.T, c *Calendar) {
		s := &secession{Calendar: c}
		c.Tune = func(cfg *node.Config) {
			c.SetClock(cfg)
			cfg.Intercept = func(_ context.Context, code uint8, _ peerid.Peer, _ any, next func() (any, error)) (any, error) {
				if code == wire.LendMethod.Code && s.noLoans.Load() || code == wire.AlibiMethod.Code && s.noAlibis.Load() {
					return nil, transport.ErrBusy
				}
				return next()
			}
		}
		c.Grow(20)
		time.Sleep(2 * time.Minute)
		ranked := c.RankedAt("west")
		s.rest, s.side, s.writer = slices.Concat(ranked[:13], ranked[16:]), ranked[13:16], c.AddOutsider()
		c.Tune = c.SetClock
		c.RestartWith([]*Peer{s.writer}, 0, ClientOnly)
		test(s)
	})
}

func (s *secession) part() {
	time.Sleep(Due)
	s.heal = s.Part(append(slices.Clone(s.side), s.writer), s.rest)
	time.Sleep(2 * time.Minute)
	s.Retire(s.side, s.rest)
	time.Sleep(2 * time.Minute)
	isAlone := func(p api.Problem) bool { return p.Code == "not_joined" }
	if slices.ContainsFunc(Must(s.writer.Status(s.Ctx)).Problems, isAlone) {
		s.joinWriterToSide()
	}
}

// joinWriterToSide is needed since a client may remember no member of its side.
func (s *secession) joinWriterToSide() {
	s.RestartWith([]*Peer{s.writer}, 0, func(cfg *node.Config) {
		ClientOnly(cfg)
		cfg.Join = []netip.AddrPort{s.side[0].Host.Addr()}
	})
}

// partForADay outlasts the side's flags, under which it saves no rename or purge.
func (s *secession) partForADay() {
	s.part()
	s.RunFor(25 * time.Hour)
	time.Sleep(2 * time.Minute)
	s.crashes = 2
}

// meet takes the writer away first, so that it cannot look again.
func (s *secession) meet() {
	time.Sleep(2 * Due)
	s.Kill(s.writer)
	s.KillAll(s.side[:s.crashes])
	s.heal()
}

// meetAfterARestart empties the side's logs of changes, from which the rest might copy the latest records.
func (s *secession) meetAfterARestart() {
	s.meet()
	s.KillAll(s.side)
	s.RestartWith(s.side[s.crashes:], 0, func(cfg *node.Config) { cfg.Join = []netip.AddrPort{s.rest[0].Host.Addr()} })
}

// isFar reports whether the side holds a shard only while it is alone.
func (s *secession) isFar(in shard.Shard) bool {
	return !overlap(holdersAmong(slices.Concat(s.side, s.rest), in), s.side)
}

// author gives the writer an identity whose key fits.
func (s *secession) author(fits func(posting.Key) bool) api.Identity {
	for {
		secret := ed25519.NewKeyFromSeed(fmt.Appendf(nil, "%32d", s.Rand.Uint64()))
		if fits(posting.Key(secret.Public().(ed25519.PublicKey))) {
			return Must(s.writer.CreateIdentity(s.Ctx, fmt.Sprint("author", s.Rand.Uint32()), node.SecretOf(secret)))
		}
	}
}

func (s *secession) livesFar(key posting.Key) bool { return s.isFar(shard.Author(key, shard.Posts)) }

// The side has every holder of the authors' shards, so none of the rest gets a duty.
func TestDeletesAndCardsAreRestoredThoughTheirAuthorsShardsNeedNothing(t *testing.T) {
	inSecession(t, func(s *secession) {
		ranked := s.RankedAt("west")
		s.rest, s.side = slices.Concat(ranked[:10], ranked[17:]), ranked[10:17]
		fits := func(key posting.Key) bool {
			holders := holdersAmong(ranked, shard.Author(key, shard.Posts))
			return !overlap(holders, s.rest) && s.isFar(shard.CardOf(key.Tag()).Shard)
		}
		regretful, newcomer := s.author(fits).Name, s.author(fits).Name
		post := s.Save(s.writer, api.Draft{Text: "west", As: regretful})
		s.part()
		s.Eventually("the delete is saved", func() bool {
			return Must(s.writer.Delete(s.Ctx, post.ID, regretful)) == api.Saved
		})
		var greeting api.Receipt
		for i := range api.DefaultLimit { // so many are copied in bulk
			greeting = s.Save(s.writer, api.Draft{Text: "hello" + MarksFor(i), As: newcomer})
		}
		s.meetAfterARestart()
		time.Sleep(fewRestoredIn)
		if answer := Must(s.AddOutsider().Post(s.Ctx, greeting.ID)); answer.Partial || len(answer.Results) != 1 {
			s.T.Errorf("an id finds %d posts; partial %v", len(answer.Results), answer.Partial)
		}
		s.Expect("west")
	})
}

// expectPerson checks the bios of those with a username, under each of its beginnings.
func (s *secession) expectPerson(name string, bios ...string) {
	for n := 2; n <= len(name); n++ {
		answer := Must(s.rest[n].People(s.Ctx, api.Request{Query: name[:n]}))
		var found []string
		for _, person := range answer.Results {
			found = append(found, person.Bio)
		}
		if answer.Partial || !slices.Equal(found, bios) {
			s.T.Errorf("%s finds %q; partial %v", name[:n], found, answer.Partial)
		}
	}
}

func TestTheNewestProfileIsRestoredToItsNamesAndItsFormerNames(t *testing.T) {
	inSecession(t, func(s *secession) {
		people := Numbered("person", 8)
		for _, as := range people {
			Must(s.writer.CreateIdentity(s.Ctx, as, ""))
		}
		set := func(suffix string, draft api.ProfileDraft) {
			for i, as := range people {
				draft.Username, draft.As = string(rune('a'+i))+suffix, as
				Must(s.writer.SetProfile(s.Ctx, draft))
			}
			s.Drain(s.writer)
		}
		// The leftovers under this name come last among what has to be restored.
		far := slices.DeleteFunc(Numbered("x", 100), func(name string) bool {
			return overlap(holdersAmong(s.Peers, shard.Prefix(name).Shard), s.side[2:])
		})
		last := slices.MaxFunc(far, func(a, b string) int {
			return cmp.Compare(shard.Prefix(a).Shard.Home, shard.Prefix(b).Shard.Home)
		})
		set("egret", api.ProfileDraft{DisplayName: last})
		s.partForADay()
		set("heron", api.ProfileDraft{})
		time.Sleep(time.Minute) // or the next edit would follow the rename to the former names
		set("heron", api.ProfileDraft{Bio: "wades"})
		s.meetAfterARestart()
		time.Sleep(restoringTime)
		for i := range people {
			s.expectPerson(string(rune('a'+i)) + "egret")
			s.expectPerson(string(rune('a'+i))+"heron", "wades")
		}
	})
}

func TestAPurgeOnASideThatWentOnAloneHoldsAPendingPost(t *testing.T) {
	inSecession(t, func(s *secession) {
		as, phone := s.author(s.livesFar).Name, s.AddOutsider()
		Must(phone.CreateIdentity(s.Ctx, as, Must(s.writer.Secret(s.Ctx, as))))
		Offline(phone, true)
		s.Pend(phone, api.Draft{Text: "west", As: as})
		s.partForADay()
		s.Purge(s.writer, api.Purge{All: true, As: as})
		s.meet()
		time.Sleep(fewRestoredIn)
		Offline(phone, false)
		time.Sleep(2 * time.Minute)
		if found := s.FindAll(s.rest[0], "west", api.MaxLimit); len(found) > 0 {
			s.T.Fatalf("%d post shows", len(found))
		}
		s.ExpectHeld(phone, api.ByPurge)
	})
}

func TestAPendingPostThatComesOutBeforeItsPurgeIsRestoredIsDeleted(t *testing.T) {
	inSecession(t, func(s *secession) {
		as, phone := s.author(s.livesFar).Name, s.AddOutsider()
		Must(phone.CreateIdentity(s.Ctx, as, Must(s.writer.Secret(s.Ctx, as))))
		Offline(phone, true)
		s.Pend(phone, api.Draft{Text: "west", As: as})
		s.partForADay()
		s.Purge(s.writer, api.Purge{All: true, As: as})
		s.meet()
		Offline(phone, false)
		time.Sleep(fewRestoredIn)
		s.Expect("west")
	})
}

func TestAPostThatFollowsAPurgeAtOnceIsRestored(t *testing.T) {
	inSecession(t, func(s *secession) {
		as := s.author(s.livesFar).Name
		s.partForADay()
		s.joinWriterToSide()
		s.Save(s.writer, api.Draft{Text: "calm", As: as}) // so that it has found its contacts, and is online
		go func() { _, _ = s.writer.DeletePosts(s.Ctx, api.Purge{All: true, As: as}) }()
		time.Sleep(posting.ClockSlack * 9 / 10)
		post := s.Save(s.writer, api.Draft{Text: "west", As: as})
		s.Drain(s.writer)
		s.noLoans.Store(true) // so that the cutoff is there first
		s.meet()
		time.Sleep(4 * time.Minute)
		s.noLoans.Store(false)
		time.Sleep(3 * time.Minute)
		s.Expect("west", post)
	})
}

func TestPostsThatACancelledPurgeLeftAreRestored(t *testing.T) {
	inSecession(t, func(s *secession) {
		as := s.author(s.livesFar).Name
		s.partForADay()
		for i := range 40 {
			s.Save(s.writer, api.Draft{Text: fmt.Sprint("west n", i), As: as})
		}
		time.Sleep(time.Minute)
		until := s.Save(s.writer, api.Draft{Text: "later", As: as}).Time
		time.Sleep(Due)
		go func() { _, _ = s.writer.DeletePosts(s.Ctx, api.Purge{All: true, As: as, Until: until}) }()
		for cancelled := false; !cancelled; time.Sleep(10 * time.Millisecond) {
			for _, w := range Must(s.writer.Pending(s.Ctx)) {
				if w.Kind == "purge" && w.Deleted > 0 {
					Must(s.writer.Cancel(s.Ctx, w.ID))
					cancelled = true
				}
			}
		}
		time.Sleep(time.Minute)
		request := api.Request{Query: "west", Limit: 100}
		kept := len(Must(s.writer.Search(s.Ctx, request)).Results)
		s.meetAfterARestart()
		time.Sleep(20 * time.Minute)
		if found := len(Must(s.rest[0].Search(s.Ctx, request)).Results); found != kept || kept == 0 {
			s.T.Errorf("%d of %d posts are found", found, kept)
		}
	})
}

func TestACancelledPurgeOfTheOtherSideKeepsNoPostOut(t *testing.T) {
	inSecession(t, func(s *secession) {
		as, laptop := s.author(s.livesFar).Name, s.rest[0]
		Must(laptop.CreateIdentity(s.Ctx, as, Must(s.writer.Secret(s.Ctx, as))))
		s.part()
		post := s.Save(s.writer, api.Draft{Text: "west", As: as})
		time.Sleep(Due)
		go func() { _, _ = laptop.DeletePosts(s.Ctx, api.Purge{All: true, As: as}) }()
		for len(Must(laptop.Pending(s.Ctx))) == 0 {
			time.Sleep(time.Millisecond)
		}
		Must(laptop.Cancel(s.Ctx, Must(laptop.Pending(s.Ctx))[0].ID))
		s.meet()
		time.Sleep(fewRestoredIn)
		s.Expect("west", post)
	})
}
