package disks_test

import (
	"net/netip"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/dht/overlay"
	"github.com/murmur-search/murmur/internal/lab/simdisk"
	. "github.com/murmur-search/murmur/internal/lab/world"
	"github.com/murmur-search/murmur/internal/net/invitation"
	"github.com/murmur-search/murmur/internal/node"
)

func TestAFounderThatHasLostItsFolderSaysThatTheOldMembersCall(t *testing.T) {
	InWorld(t, 6, 1000, func(_ *testing.T, w *World) {
		founder := w.Peers[0]
		post := w.Save(w.Peers[1], api.Draft{Text: "fete"})
		reinstall := func() {
			w.Kill(founder)
			founder.Disk = simdisk.NewDisk()
			w.Start(founder)
		}
		time.Sleep(time.Minute)
		reinstall()
		w.ComesToShow(10*time.Second, founder, api.Storing, "other_network", "too_few_peers")

		time.Sleep(10 * time.Minute) // the old members drop it, and call ever more rarely
		reinstall()
		w.ComesToShow(3*time.Minute, founder, api.Storing, "other_network", "too_few_peers")

		w.Tune = func(cfg *node.Config) { cfg.Join = []netip.AddrPort{w.Peers[1].Host.Addr()} }
		reinstall()
		w.ComesToShow(time.Minute, founder, api.Storing)
		w.Expect("fete", post)
	})
}

func TestCallsFromAnotherNetworkDoNotStopATrueFounder(t *testing.T) {
	InWorld(t, 1, 1000, func(_ *testing.T, w *World) {
		founder, _ := w.Peers[0].Client().Overlay.Self()
		w.Tune = func(cfg *node.Config) { cfg.Join = nil }
		stranger := w.Add()
		w.Tune = nil
		go func() { // it resends until the stranger stops
			_, _ = overlay.PingMethod.Call(w.Ctx, stranger.Client().Endpoint, founder.Peer, overlay.Empty{})
		}()
		w.ComesToShow(10*time.Second, w.Peers[0], api.Storing, "other_network", "too_few_peers")
		w.Grow(4)
		post := w.Save(w.Peers[0], api.Draft{Text: "fete"})
		w.Kill(stranger)
		time.Sleep(Due)
		w.Expect("fete", post)
	})
}

func TestAClosedNetworksFounderThatHasLostItsFolderSaysSo(t *testing.T) {
	InEmptyWorld(t, func(cfg *node.Config) { cfg.Closed = true }, func(_ *testing.T, w *World) {
		founding, founder := w.Tune, w.Add()
		invited := Must(invitation.Parse(Must(founder.Invite(w.Ctx, founder.Host.Addr().String())).Text))
		w.Tune = func(cfg *node.Config) { cfg.Invited = &invited }
		w.Grow(4)
		time.Sleep(time.Minute)
		w.ComesToShow(time.Second, founder, api.Storing)

		w.Kill(founder)
		w.Tune, founder.Disk = founding, simdisk.NewDisk()
		w.Start(founder)
		w.ComesToShow(10*time.Second, founder, api.Storing, "other_network", "too_few_peers")
	})
}

func TestAClosedFounderAtAMembersOldAddressBlamesNobody(t *testing.T) {
	InEmptyWorld(t, func(cfg *node.Config) { cfg.Closed = true }, func(_ *testing.T, w *World) {
		founding, founder := w.Tune, w.Add()
		invited := Must(invitation.Parse(Must(founder.Invite(w.Ctx, founder.Host.Addr().String())).Text))
		w.Tune = func(cfg *node.Config) { cfg.Invited = &invited }
		w.Grow(6)
		time.Sleep(time.Minute)

		member := w.Peers[1]
		w.Kill(founder)
		w.Kill(member)
		w.Tune, founder.Host, member.Host = founding, member.Host, founder.Host
		w.Start(founder)
		time.Sleep(30 * time.Second)
		for _, problem := range Must(founder.Status(w.Ctx)).Problems {
			if problem.Code == "other_network" {
				w.T.Error(problem.Message)
			}
		}
	})
}

// No member need call for minutes, so the flag cannot wait for that.
func TestAFounderThatHasLostItsFolderFlagsItsAnswers(t *testing.T) {
	OverDays(t, 5, 0, func(t *testing.T, c *Calendar) {
		for _, start := range []func() *Peer{func() *Peer { return refound(c) }, c.Phone, c.Add} {
			reader := start()
			if time.Sleep(Due); c.WrongAnswers(reader, []string{"fete"}, 1) > 0 {
				t.Error("a whole answer lacks a saved post")
			}
		}
	})
}

func TestNewcomersToAFoundersSecondNetworkFlagTheirAnswers(t *testing.T) {
	for name, c := range map[string]struct{ down, alone time.Duration }{
		"at once":                         {},
		"after the calls":                 {alone: time.Minute},
		"before the calls, now far apart": {down: 20 * time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			OverDays(t, 5, 0, func(t *testing.T, w *Calendar) {
				founder := refoundAfter(w, c.down)
				time.Sleep(c.alone)
				w.Grow(2)
				time.Sleep(Due + c.down/4)
				flags := func(readers ...*Peer) {
					t.Helper()
					for _, reader := range readers {
						if w.WrongAnswers(reader, []string{"fete"}, 1) > 0 {
							t.Fatal("a whole answer lacks a post of the first network")
						}
					}
				}
				flags(founder, w.Peers[5], w.Peers[6])

				time.Sleep(15 * time.Minute)
				w.Grow(8)
				post := w.Save(founder, api.Draft{Text: "ferry"})
				w.Restart(founder)
				time.Sleep(time.Minute)
				second := append([]*Peer{founder}, w.Peers[5:]...)
				flags(second...)

				for _, p := range second {
					Must(0, p.AcceptLoss(w.Ctx))
				}
				time.Sleep(time.Minute)
				answer := Must(founder.Search(w.Ctx, api.Request{Query: "ferry"}))
				if answer.Partial || len(answer.Results) != 1 || answer.Results[0].ID != post.ID {
					t.Errorf("once the loss is accepted the answer is %+v", answer)
				}
			})
		})
	}
}

// refound saves a post, and then starts the founder on an empty folder.
func refound(c *Calendar) *Peer { return refoundAfter(c, 0) }

func refoundAfter(c *Calendar, down time.Duration) (founder *Peer) {
	founder = c.Peers[0]
	c.Save(c.Peers[1], api.Draft{Text: "fete"})
	c.Kill(founder)
	time.Sleep(down)
	founder.Disk = simdisk.NewDisk()
	c.Start(founder)
	return founder
}
