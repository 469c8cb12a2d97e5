package sets_test

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/dht/overlay"
	. "github.com/murmur-search/murmur/internal/lab/world"
	"github.com/murmur-search/murmur/internal/node"
)

// searchWhileRestoring returns an error if a whole answer lacks a post once the sides have had time to meet.
func (s *secession) searchWhileRestoring() error {
	key, posts := s.saveAPage()
	s.meet()
	time.Sleep(time.Minute)
	queries := []string{"west", "from:" + key}
	for began := time.Now(); time.Since(began) < restoringTime-time.Minute; time.Sleep(2 * time.Second) {
		if s.WrongAnswers(s.rest[0], queries, len(posts)) > 0 {
			return fmt.Errorf("a whole answer lacks posts after %v", time.Since(began))
		}
	}
	for _, query := range queries {
		s.Expect(query, posts...)
	}
	return nil
}

func TestAnswersAreFlaggedUntilTheirPostsAreRestored(t *testing.T) {
	inSecession(t, func(s *secession) {
		if err := s.searchWhileRestoring(); err != nil {
			s.T.Fatal(err)
		}
	})
}

func TestWhatTheLastOfThreeRestoresIsFlagged(t *testing.T) {
	inSecession(t, func(s *secession) {
		s.crashes = 2
		if err := s.searchWhileRestoring(); err != nil {
			s.T.Fatal(err)
		}
	})
}

func TestWhatTwoOfThreeRestoreIsFlagged(t *testing.T) {
	inSecession(t, func(s *secession) {
		s.crashes = 1
		if err := s.searchWhileRestoring(); err != nil {
			s.T.Fatal(err)
		}
	})
}

func TestALiveSearchLearnsOfWhatASideBringsAndRestartsKeepIt(t *testing.T) {
	inSecession(t, func(s *secession) {
		_, posts := s.saveAPage()
		stream := s.Watch(s.rest[len(s.rest)-1], "west")
		s.noLoans.Store(true)
		s.meet()
		time.Sleep(3 * time.Minute)
		stream.Mu.Lock()
		s.T.Log(stream.Said)
		if !slices.Contains(stream.Said, "unavailable") {
			s.T.Errorf("a live search has said %q", stream.Said)
		}
		stream.Mu.Unlock()
		s.RestartWith(s.rest[:overlay.RoutePeers], 2*Due, nil)
		time.Sleep(time.Minute)
		s.Expect("west", posts...)
	})
}

// saveAPage has the side save a page of posts whose shards are all far from it.
func (s *secession) saveAPage() (key string, posts []api.Receipt) {
	author := s.author(s.livesFar)
	s.part()
	for i := range api.DefaultLimit {
		posts = append(posts, s.Save(s.writer, api.Draft{Text: "west" + MarksFor(i), As: author.Name}))
	}
	return author.Key, posts
}

func TestRestoringGoesOnAfterADay(t *testing.T) {
	inSecession(t, func(s *secession) {
		s.crashes = 2
		s.noAlibis.Store(true)
		_, posts := s.saveAPage()
		s.noLoans.Store(true)
		s.meet()
		if time.Sleep(3 * time.Minute); len(Must(s.rest[0].Search(s.Ctx, api.Request{Query: "west"})).Results) > 0 {
			s.T.Fatal("the posts need no restoring")
		}
		for range 3 { // a day at once would pass for an absence
			s.RunFor(9 * time.Hour)
			time.Sleep(2 * Due)
		}
		time.Sleep(10 * time.Minute) // the longest pause between two tours
		s.noLoans.Store(false)
		time.Sleep(3 * time.Minute)
		s.Expect("west", posts...)
	})
}

func TestAMemberThatHasBecomeAClientRestoresItsLastCopies(t *testing.T) {
	inSecession(t, func(s *secession) {
		_, posts := s.saveAPage()
		s.crashes = len(s.side)
		s.noLoans.Store(true)
		s.meet()
		s.RestartWith(s.side[:1], 0, func(cfg *node.Config) {
			cfg.ClientOnly, cfg.Join = true, []netip.AddrPort{s.rest[0].Host.Addr()}
		})
		if time.Sleep(2 * time.Minute); s.WrongAnswers(s.rest[0], []string{"west"}, len(posts)) > 0 {
			s.T.Error("a whole answer lacks posts")
		}
		s.noLoans.Store(false)
		time.Sleep(fewRestoredIn)
		s.Expect("west", posts...)
	})
}

func TestASidesPostsOutlastItAndAllOfTheirReplicas(t *testing.T) {
	inSecession(t, func(s *secession) {
		_, posts := s.saveAPage()
		s.noLoans.Store(true)
		s.meet()
		time.Sleep(time.Minute)
		s.KillAll(s.side)
		time.Sleep(time.Minute)
		for _, replica := range s.rest[:ring.Replicas] {
			s.Kill(replica)
			for range 60 {
				if time.Sleep(time.Second); s.WrongAnswers(s.rest[len(s.rest)-1], []string{"west"}, len(posts)) > 0 {
					s.T.Fatal("a whole answer lacks posts")
				}
			}
		}
		s.Expect("west", posts...)
	})
}

func TestRestorersThatBecomeClientsKeepTheirFlags(t *testing.T) {
	inSecession(t, func(s *secession) {
		_, posts := s.saveAPage()
		s.noLoans.Store(true)
		s.meet()
		time.Sleep(time.Minute)
		s.RestartWith(s.side, 0, func(cfg *node.Config) {
			cfg.ClientOnly, cfg.Join = true, []netip.AddrPort{s.rest[0].Host.Addr()}
		})
		for began := time.Now(); time.Since(began) < 100*time.Second; time.Sleep(250 * time.Millisecond) {
			if s.WrongAnswers(s.rest[0], []string{"west"}, len(posts)) > 0 {
				s.T.Fatalf("a whole answer lacks posts after %v", time.Since(began))
			}
		}
		s.noLoans.Store(false)
		time.Sleep(restoringTime)
		s.Expect("west", posts...)
	})
}
