package node_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/knownbug"
	"github.com/murmur-search/murmur/internal/lab/simnet"
	"github.com/murmur-search/murmur/internal/node"
	"github.com/murmur-search/murmur/internal/standing"
)

// double is a peer that has been copied, and the two sides of a cut that parts it from the copy.
type double struct {
	*calendar
	clone *peer
	sides [2][]*peer
}

// copyThirdPeer prepares a copy that has not started. The original's side has three peers, and the copy's has the rest.
func (c *calendar) copyThirdPeer(marked bool) *double {
	d := &double{calendar: c, clone: &peer{host: must(c.net.Add(homeLink)), disk: c.peers[2].disk.Snapshot()}}
	if marked {
		copyFolders(d.clone)()
	}
	c.peers = append(c.peers, d.clone)
	d.sides = [2][]*peer{slices.Clone(c.peers[:3]), slices.Clone(c.peers[3:])}
	c.tune = func(cfg *node.Config) {
		c.setClock(cfg)
		cfg.Join = []netip.AddrPort{d.sides[1][0].host.Addr()}
	}
	return d
}

// copyBehindNAT does that in a new network. The copy can find that it is unreachable, if the world has spare sockets.
func (w *world) copyBehindNAT(size int, seed uint64, marked bool) *double {
	w.rng = rand.New(rand.NewPCG(seed, 5))
	w.grow(size)
	time.Sleep(time.Minute)
	giveSockets := w.tune
	d := (&calendar{world: w}).copyThirdPeer(marked)
	join := w.tune
	w.tune = func(cfg *node.Config) {
		giveSockets(cfg)
		join(cfg)
	}
	setNAT(d.clone, true)
	return d
}

// postOnBothSides returns an error if a whole answer on one side lacks a post that is saved on the other.
func (d *double) postOnBothSides(lasts time.Duration) error {
	words := 0
	for end := time.Now().Add(lasts); time.Now().Before(end); {
		var saved [2][]string
		for i, side := range d.sides {
			words++
			word := fmt.Sprint("apart", words)
			if must(side[0].Publish(d.ctx, api.Draft{Text: word})).State == api.Saved {
				saved[i] = append(saved[i], word)
			}
		}
		time.Sleep(due)
		if d.wrongAnswers(d.sides[1][0], saved[0], 1)+d.wrongAnswers(d.sides[0][0], saved[1], 1) > 0 {
			return errors.New("a whole answer lacks a post that the other side has saved")
		}
	}
	return nil
}

func TestABackupThatIsRestoredBeyondACutMakesNoSecondSide(t *testing.T) {
	for _, story := range []struct {
		peers    int
		restarts bool
	}{{5, false}, {5, true}, {6, false}, {7, false}} {
		t.Run(fmt.Sprint(story), func(t *testing.T) {
			overDays(t, story.peers, 0, func(t *testing.T, c *calendar) {
				expectWhole := c.saveAllOverTheRing()
				d := c.copyThirdPeer(true)
				heal := c.part(d.sides[0], d.sides[1])
				time.Sleep(15 * time.Second)
				if c.start(d.clone); story.restarts {
					time.Sleep(30 * time.Second)
					c.kill(d.clone)
					c.start(d.clone)
				}
				if err := d.postOnBothSides(4 * time.Minute); err != nil {
					t.Fatal(err)
				}
				c.kill(d.clone)
				heal()
				time.Sleep(2 * time.Minute)
				expectWhole(d.sides[1][0])
			})
		})
	}
}

func TestTwoRunningPeersWithOneKeyMakeNoTwoSides(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			overDays(t, 5+int(seed%2), seed, func(t *testing.T, c *calendar) {
				d := c.copyThirdPeer(false)
				c.start(d.clone)
				time.Sleep(time.Minute + time.Duration(seed)*time.Second) // a standing outlasts the cut by up to a round
				c.part(d.sides[0], d.sides[1])
				if err := d.postOnBothSides(4 * time.Minute); err != nil {
					t.Fatal(err)
				}
			})
		})
	}
}

func TestAMovedPeerComesToCountInFull(t *testing.T) {
	overDays(t, 5, 0, func(_ *testing.T, c *calendar) {
		c.moveInTurn(c.peers[:1])
		time.Sleep(10 * time.Second)
		c.killAll(c.peers[3:])
		time.Sleep(time.Minute)
		c.saveAllOverTheRing()(c.peers[0])
	})
}

// The copy has been whole, but has yet to sign its address, so the original knows nothing of it.
func TestACutJustAfterACopysStartMakesNoSecondSide(t *testing.T) {
	for _, after := range []time.Duration{100, 300, 500, 700} {
		t.Run(fmt.Sprint(after*time.Millisecond), func(t *testing.T) {
			overDays(t, 5, 0, func(t *testing.T, c *calendar) {
				d := c.copyThirdPeer(true)
				c.start(d.clone)
				time.Sleep(after * time.Millisecond)
				c.part(d.sides[0], d.sides[1])
				if err := d.postOnBothSides(2 * time.Minute); err != nil {
					t.Fatal(err)
				}
			})
		})
	}
}

// Only its address shows that it may be a copy.
func TestASnapshotThatStartsBeyondACutMakesNoSecondSide(t *testing.T) {
	for _, story := range []struct {
		peers int
		after time.Duration
	}{{5, 0}, {5, 15 * time.Second}, {7, 15 * time.Second}} {
		t.Run(fmt.Sprint(story.peers, " peers after ", story.after), func(t *testing.T) {
			overDays(t, story.peers, 0, func(t *testing.T, c *calendar) {
				d := c.copyThirdPeer(false)
				c.part(d.sides[0], d.sides[1])
				time.Sleep(story.after)
				c.start(d.clone)
				if err := d.postOnBothSides(4 * time.Minute); err != nil {
					t.Fatal(err)
				}
			})
		})
	}
}

// As in a failover. The copy is where the peer is listed, so only its original can have a doubt.
func TestASnapshotThatTakesOverItsOriginalsAddressMakesNoSecondSide(t *testing.T) {
	overDays(t, 4, 0, func(t *testing.T, c *calendar) {
		socket := c.growRoaming()
		original := c.peers[4]
		clone := &peer{host: original.host, disk: original.disk.Snapshot()}
		original.host = must(c.net.Add(homeLink))
		c.peers = append(c.peers, clone)
		d := double{calendar: c, clone: clone, sides: [2][]*peer{{c.peers[2], c.peers[3], original}, {c.peers[0], c.peers[1], clone}}}
		c.part(d.sides[0], d.sides[1])
		_ = socket.current.Swap(original.host.Listen()).Close() // it cannot fail
		c.start(clone)
		if err := d.postOnBothSides(4 * time.Minute); err != nil {
			t.Fatal(err)
		}
	})
}

// Behind a NAT it never takes a new address. Until it gives up storing, its side's calls are forwarded to it.
func TestCallsThatAreForwardedToASnapshotMakeNoSideWhole(t *testing.T) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			inEmptyWorld(t, nil, func(t *testing.T, w *world) {
				d := w.copyBehindNAT(7, seed, false)
				w.part(d.sides[0], d.sides[1])
				time.Sleep(time.Minute)
				w.start(d.clone)
				for range 150 {
					time.Sleep(200 * time.Millisecond)
					for _, p := range d.sides[1] {
						if p != d.clone && p.Client().Overlay.Standing().Level == standing.Whole {
							t.Fatal("four of seven are whole, while the other three save posts")
						}
					}
				}
			})
		})
	}
}

// Its own acknowledgement would be one of three, for as long as its side's standings last.
func TestACopyThatCannotBeReachedSavesNoPostAsACutBegins(t *testing.T) {
	inEmptyWorld(t, nil, func(t *testing.T, w *world) {
		d := w.copyBehindNAT(5, 0, true)
		w.start(d.clone)
		time.Sleep(4500 * time.Millisecond)
		w.part(d.sides[0], d.sides[1])
		saved := must(d.clone.Publish(w.ctx, api.Draft{Text: "apart"})).State == api.Saved
		time.Sleep(time.Minute)
		if saved && d.wrongAnswers(d.sides[0][0], []string{"apart"}, 1) > 0 {
			t.Error("a whole answer lacks a post that the copy has saved")
		}
	})
}

// growRoaming adds a peer whose address can change under it.
func (c *calendar) growRoaming() *roaming {
	socket := new(roaming)
	c.tune = func(cfg *node.Config) {
		c.setClock(cfg)
		socket.current.Store(cfg.Conn.(*simnet.Conn))
		cfg.Conn = socket
	}
	c.grow(1)
	c.tune = c.setClock
	time.Sleep(time.Minute)
	return socket
}

// To the three it reads like the failover above.
func TestKnownBugARunningPeerChangesItsAddressWhileTwoOfFiveAreDown(t *testing.T) {
	overDays(t, 4, 0, func(t *testing.T, c *calendar) {
		socket := c.growRoaming()
		c.killAll(c.peers[2:4])
		time.Sleep(time.Minute)
		mover := c.peers[4]
		mover.host.SetState(simnet.Asleep)
		mover.host = must(c.net.Add(homeLink))
		_ = socket.current.Swap(mover.host.Listen()).Close() // it cannot fail
		err := c.recovers(c.peers[0])
		knownbug.Sometimes(t, func() error { return err })
		c.startAll(c.peers[2:3])
		time.Sleep(time.Minute)
		c.saveAllOverTheRing()(c.peers[0])
	})
}

// The three cannot tell that from a copy beyond a cut, whose original goes on with the two. Nor can five of seven, who drop nobody.
func TestKnownBugAMoveWhileTwoOfFiveAreDownFlagsAnswers(t *testing.T) {
	for _, newcomers := range []int{0, 2} {
		t.Run(fmt.Sprint(newcomers, " newcomers"), func(t *testing.T) {
			overDays(t, 5, 0, func(t *testing.T, c *calendar) {
				c.moveAfterTwoDeaths(newcomers)
				knownbug.Always(t, func() error {
					if must(c.peers[0].Search(c.ctx, api.Request{Query: "word"})).Partial {
						return errors.New("an answer is flagged two minutes after the move")
					}
					return nil
				})
			})
		})
	}
}

func TestAMoveLeavesNoFlagOnceThreeHaveReplacedTwoOfFive(t *testing.T) {
	overDays(t, 5, 0, func(_ *testing.T, c *calendar) {
		expectWhole := c.saveAllOverTheRing()
		c.moveAfterTwoDeaths(3)
		expectWhole(c.peers[0])
	})
}

func (c *calendar) moveAfterTwoDeaths(newcomers int) {
	c.killAll(c.peers[3:])
	time.Sleep(time.Minute)
	c.grow(newcomers)
	time.Sleep(time.Minute)
	c.kill(c.peers[2])
	copyFolders(c.peers[2])()
	c.start(c.peers[2])
	time.Sleep(2 * time.Minute)
}

// The copy is rightly whole while the original is unplugged. The original has signed nothing since its restart.
func TestAnOriginalThatReturnsBeyondACutFromItsCopyMakesNoSecondSide(t *testing.T) {
	overDays(t, 5, 0, func(t *testing.T, c *calendar) {
		original := c.peers[2]
		c.kill(original)
		c.start(original)
		time.Sleep(30 * time.Second)
		d := c.copyThirdPeer(true)
		offline(original, true)
		time.Sleep(20 * time.Second)
		c.start(d.clone)
		time.Sleep(75 * time.Second)
		c.part(d.sides[0], d.sides[1])
		offline(original, false)
		if err := d.postOnBothSides(4 * time.Minute); err != nil {
			t.Fatal(err)
		}
	})
}

// The copy was whole, so some member of any side of three has its later record.
func TestAnOriginalThatStartsBeyondACutMakesNoSecondSide(t *testing.T) {
	overDays(t, 5, 0, func(t *testing.T, c *calendar) {
		original := c.peers[2]
		c.kill(original)
		d := c.copyThirdPeer(true)
		c.start(d.clone)
		time.Sleep(time.Minute)
		c.part(d.sides[0], d.sides[1])
		time.Sleep(15 * time.Second)
		c.start(original)
		if err := d.postOnBothSides(2 * time.Minute); err != nil {
			t.Fatal(err)
		}
	})
}

// Four members and two copies are 72% of eight, and the other two and the originals are 40%.
func TestKnownBugCopiesOfTwoPeersBeyondACutMakeASecondSide(t *testing.T) {
	overDays(t, 8, 0, func(t *testing.T, c *calendar) {
		d := &double{calendar: c, sides: [2][]*peer{slices.Clone(c.peers[4:]), slices.Clone(c.peers[:4])}}
		var copies []*peer
		for _, original := range c.peers[6:] {
			copies = append(copies, &peer{host: must(c.net.Add(homeLink)), disk: original.disk.Snapshot()})
		}
		c.peers = append(c.peers, copies...)
		c.part(d.sides[0], slices.Concat(d.sides[1], copies))
		c.startAll(copies)
		knownbug.Sometimes(t, func() error { return d.postOnBothSides(2 * time.Minute) })
	})
}
