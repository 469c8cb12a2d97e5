package disks_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/dht/standing"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
	"github.com/murmur-search/murmur/internal/lab/simnet"
	. "github.com/murmur-search/murmur/internal/lab/world"
	"github.com/murmur-search/murmur/internal/node"
)

// double is a peer that has been copied, and the two sides of a cut that parts it from the copy.
type double struct {
	*Calendar
	clone *Peer
	sides [2][]*Peer
}

// copyThirdPeer prepares a copy that has not started. The original's side has three peers, and the copy's has the rest.
func copyThirdPeer(c *Calendar, marked bool) *double {
	d := &double{Calendar: c, clone: &Peer{Host: Must(c.Net.Add(HomeLink)), Disk: c.Peers[2].Disk.Snapshot()}}
	if marked {
		copyFolders(d.clone)()
	}
	c.Peers = append(c.Peers, d.clone)
	d.sides = [2][]*Peer{slices.Clone(c.Peers[:3]), slices.Clone(c.Peers[3:])}
	c.Tune = func(cfg *node.Config) {
		c.SetClock(cfg)
		cfg.Join = []netip.AddrPort{d.sides[1][0].Host.Addr()}
	}
	return d
}

// copyBehindNAT does that in a new network. The copy can find that it is unreachable, if the world has spare sockets.
func copyBehindNAT(w *World, size int, seed uint64, marked bool) *double {
	w.Rand = rand.New(rand.NewPCG(seed, 5))
	w.Grow(size)
	time.Sleep(time.Minute)
	giveSockets := w.Tune
	d := copyThirdPeer((&Calendar{World: w}), marked)
	join := w.Tune
	w.Tune = func(cfg *node.Config) {
		giveSockets(cfg)
		join(cfg)
	}
	SetNAT(d.clone, true)
	return d
}

func TestABackupThatIsRestoredBeyondACutMakesNoSecondSide(t *testing.T) {
	for _, story := range []struct {
		peers    int
		restarts bool
	}{{5, false}, {5, true}, {6, false}, {7, false}} {
		t.Run(fmt.Sprint(story), func(t *testing.T) {
			OverDays(t, story.peers, 0, func(t *testing.T, c *Calendar) {
				expectWhole := c.SaveAllOverTheRing()
				d := copyThirdPeer(c, true)
				heal := c.Part(d.sides[0], d.sides[1])
				time.Sleep(15 * time.Second)
				if c.Start(d.clone); story.restarts {
					time.Sleep(30 * time.Second)
					c.Kill(d.clone)
					c.Start(d.clone)
				}
				if err := d.PostOnBothSides(d.sides, 4*time.Minute); err != nil {
					t.Fatal(err)
				}
				c.Kill(d.clone)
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
			OverDays(t, 5+int(seed%2), seed, func(t *testing.T, c *Calendar) {
				d := copyThirdPeer(c, false)
				c.Start(d.clone)
				time.Sleep(time.Minute + time.Duration(seed)*time.Second) // a standing outlasts the cut by up to a round
				c.Part(d.sides[0], d.sides[1])
				if err := d.PostOnBothSides(d.sides, 4*time.Minute); err != nil {
					t.Fatal(err)
				}
			})
		})
	}
}

func TestAMovedPeerComesToCountInFull(t *testing.T) {
	OverDays(t, 5, 0, func(_ *testing.T, c *Calendar) {
		moveInTurn(c, c.Peers[:1])
		time.Sleep(10 * time.Second)
		c.KillAll(c.Peers[3:])
		time.Sleep(time.Minute)
		c.SaveAllOverTheRing()(c.Peers[0])
	})
}

// The copy has been whole, but has yet to sign its address, so the original knows nothing of it.
func TestACutJustAfterACopysStartMakesNoSecondSide(t *testing.T) {
	for _, after := range []time.Duration{100, 300, 500, 700} {
		t.Run(fmt.Sprint(after*time.Millisecond), func(t *testing.T) {
			OverDays(t, 5, 0, func(t *testing.T, c *Calendar) {
				d := copyThirdPeer(c, true)
				c.Start(d.clone)
				time.Sleep(after * time.Millisecond)
				c.Part(d.sides[0], d.sides[1])
				if err := d.PostOnBothSides(d.sides, 2*time.Minute); err != nil {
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
			OverDays(t, story.peers, 0, func(t *testing.T, c *Calendar) {
				d := copyThirdPeer(c, false)
				c.Part(d.sides[0], d.sides[1])
				time.Sleep(story.after)
				c.Start(d.clone)
				if err := d.PostOnBothSides(d.sides, 4*time.Minute); err != nil {
					t.Fatal(err)
				}
			})
		})
	}
}

// As in a failover. The copy is where the peer is listed, so only its original can have a doubt.
func TestASnapshotThatTakesOverItsOriginalsAddressMakesNoSecondSide(t *testing.T) {
	OverDays(t, 4, 0, func(t *testing.T, c *Calendar) {
		socket := growRoaming(c)
		original := c.Peers[4]
		clone := &Peer{Host: original.Host, Disk: original.Disk.Snapshot()}
		original.Host = Must(c.Net.Add(HomeLink))
		c.Peers = append(c.Peers, clone)
		d := double{Calendar: c, clone: clone, sides: [2][]*Peer{{c.Peers[2], c.Peers[3], original}, {c.Peers[0], c.Peers[1], clone}}}
		c.Part(d.sides[0], d.sides[1])
		_ = socket.Current.Swap(original.Host.Listen()).Close() // it cannot fail
		c.Start(clone)
		if err := d.PostOnBothSides(d.sides, 4*time.Minute); err != nil {
			t.Fatal(err)
		}
	})
}

// Behind a NAT it never takes a new address. Until it gives up storing, its side's calls are forwarded to it.
func TestCallsThatAreForwardedToASnapshotMakeNoSideWhole(t *testing.T) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			InEmptyWorld(t, nil, func(t *testing.T, w *World) {
				d := copyBehindNAT(w, 5, seed, false)
				w.Part(d.sides[0], d.sides[1])
				time.Sleep(time.Minute)
				w.Start(d.clone)
				for range 150 {
					time.Sleep(200 * time.Millisecond)
					for _, p := range d.sides[1] {
						if p != d.clone && p.Client().Overlay.Standing().Level == standing.Whole {
							t.Fatal("two of five are whole, while the other three save posts")
						}
					}
				}
			})
		})
	}
}

// Its own acknowledgement would be one of three, for as long as its side's standings last.
func TestACopyThatCannotBeReachedSavesNoPostAsACutBegins(t *testing.T) {
	InEmptyWorld(t, nil, func(t *testing.T, w *World) {
		d := copyBehindNAT(w, 5, 0, true)
		w.Start(d.clone)
		time.Sleep(4500 * time.Millisecond)
		w.Part(d.sides[0], d.sides[1])
		saved := Must(d.clone.Publish(w.Ctx, api.Draft{Text: "apart"})).State == api.Saved
		time.Sleep(time.Minute)
		if saved && d.WrongAnswers(d.sides[0][0], []string{"apart"}, 1) > 0 {
			t.Error("a whole answer lacks a post that the copy has saved")
		}
	})
}

// growRoaming adds a peer whose address can change under it.
func growRoaming(c *Calendar) *Roaming {
	socket := new(Roaming)
	c.Tune = func(cfg *node.Config) {
		c.SetClock(cfg)
		socket.Current.Store(cfg.Conn.(*simnet.Conn))
		cfg.Conn = socket
	}
	c.Grow(1)
	c.Tune = c.SetClock
	time.Sleep(time.Minute)
	return socket
}

// To the three it reads like the failover above.
func TestKnownBugARunningPeerChangesItsAddressWhileTwoOfFiveAreDown(t *testing.T) {
	knownbug.InOneOf(t, 8, func(t *testing.T) (bug error) {
		OverDays(t, 4, 0, func(_ *testing.T, c *Calendar) {
			socket := growRoaming(c)
			c.KillAll(c.Peers[2:4])
			time.Sleep(time.Minute)
			mover := c.Peers[4]
			mover.Host.SetState(simnet.Asleep)
			mover.Host = Must(c.Net.Add(HomeLink))
			_ = socket.Current.Swap(mover.Host.Listen()).Close() // it cannot fail
			bug = c.Recovers(c.Peers[0])
			startAll(c, c.Peers[2:3])
			time.Sleep(time.Minute)
			c.SaveAllOverTheRing()(c.Peers[0])
		})
		return bug
	})
}

// The three cannot tell that from a copy beyond a cut, whose original goes on with the two.
func TestKnownBugAMoveWhileTwoOfFiveAreDownFlagsAnswers(t *testing.T) {
	OverDays(t, 5, 0, func(t *testing.T, c *Calendar) {
		moveAfterTwoDeaths(c, 0)
		knownbug.Always(t, func() error {
			if Must(c.Peers[0].Search(c.Ctx, api.Request{Query: "word"})).Partial {
				return errors.New("an answer is flagged two minutes after the move")
			}
			return nil
		})
		c.Retire(c.Peers[:3], c.Peers[3:])
		time.Sleep(time.Minute)
		expectWhole := c.SaveAllOverTheRing()
		// For all that the others know, the original and the retired have saved a post by themselves.
		knownbug.Always(t, func() (flagged error) {
			for _, word := range Numbered("word", 40) {
				answer := Must(c.Peers[0].Search(c.Ctx, api.Request{Query: word}))
				if len(answer.Results) != 1 {
					t.Fatalf("%s finds %d posts", word, len(answer.Results))
				}
				if answer.Partial {
					flagged = errors.New("an answer is flagged 90 s after the two were retired")
				}
			}
			return flagged
		})
		c.RunFor(25 * time.Hour)
		time.Sleep(time.Minute)
		c.AcceptLoss(c.Peers[:3])
		expectWhole(c.Peers[0])
	})
}

func TestAMoveLeavesNoFlagOnceTwoHaveReplacedTwoOfFive(t *testing.T) {
	OverDays(t, 5, 0, func(_ *testing.T, c *Calendar) {
		expectWhole := c.SaveAllOverTheRing()
		moveAfterTwoDeaths(c, 2)
		expectWhole(c.Peers[0])
	})
}

func moveAfterTwoDeaths(c *Calendar, newcomers int) {
	c.KillAll(c.Peers[3:])
	time.Sleep(time.Minute)
	c.Grow(newcomers)
	time.Sleep(time.Minute)
	c.Kill(c.Peers[2])
	copyFolders(c.Peers[2])()
	c.Start(c.Peers[2])
	time.Sleep(2 * time.Minute)
}

// returnBeyondACutFromACopy unplugs the third peer, which has signed nothing since its restart,
// until its copy is rightly whole.
func returnBeyondACutFromACopy(c *Calendar) *double {
	original := c.Peers[2]
	c.Kill(original)
	c.Start(original)
	time.Sleep(30 * time.Second)
	d := copyThirdPeer(c, true)
	Offline(original, true)
	time.Sleep(20 * time.Second)
	c.Start(d.clone)
	time.Sleep(75 * time.Second)
	c.Part(d.sides[0], d.sides[1])
	Offline(original, false)
	return d
}

func TestAnOriginalThatReturnsBeyondACutFromItsCopyMakesNoSecondSide(t *testing.T) {
	OverDays(t, 5, 0, func(t *testing.T, c *Calendar) {
		d := returnBeyondACutFromACopy(c)
		if err := d.PostOnBothSides(d.sides, 4*time.Minute); err != nil {
			t.Fatal(err)
		}
	})
}

// The copy was whole, so some member of any side of three has its later record.
func TestAnOriginalThatStartsBeyondACutMakesNoSecondSide(t *testing.T) {
	OverDays(t, 5, 0, func(t *testing.T, c *Calendar) {
		original := c.Peers[2]
		c.Kill(original)
		d := copyThirdPeer(c, true)
		c.Start(d.clone)
		time.Sleep(time.Minute)
		c.Part(d.sides[0], d.sides[1])
		time.Sleep(15 * time.Second)
		c.Start(original)
		if err := d.PostOnBothSides(d.sides, 2*time.Minute); err != nil {
			t.Fatal(err)
		}
	})
}

// startTwoCopiesBeyondACut halves a network of eight, and starts snapshots of two of one half in the other.
func startTwoCopiesBeyondACut(c *Calendar) (sides [2][]*Peer) {
	sides = [2][]*Peer{slices.Clone(c.Peers[4:]), slices.Clone(c.Peers[:4])}
	var copies []*Peer
	for _, original := range c.Peers[6:] {
		copies = append(copies, &Peer{Host: Must(c.Net.Add(HomeLink)), Disk: original.Disk.Snapshot()})
	}
	c.Peers = append(c.Peers, copies...)
	c.Part(sides[0], slices.Concat(sides[1], copies))
	startAll(c, copies)
	return sides
}

// Four members and two copies are whole among eight, and the other two and the originals are no majority.
func TestCopiesOfTwoPeersBeyondACutMakeNoSecondSide(t *testing.T) {
	OverDays(t, 8, 0, func(t *testing.T, c *Calendar) {
		sides := startTwoCopiesBeyondACut(c)
		time.Sleep(standing.Term)
		if err := c.PostOnBothSides(sides, 2*time.Minute); err != nil {
			t.Error(err)
		}
	})
}

// The originals save with a third until their standing runs out. Beyond the cut that is two old disks and a crash.
func TestKnownBugCopiesOfTwoReplicasHideAPostOfACutsFirstSeconds(t *testing.T) {
	knownbug.InOneOf(t, 8, func(t *testing.T) (bug error) {
		OverDays(t, 8, 0, func(t *testing.T, c *Calendar) {
			sides := startTwoCopiesBeyondACut(c)
			bug = c.PostOnBothSides(sides, standing.Term)
			if err := c.PostOnBothSides(sides, standing.Term); err != nil {
				t.Errorf("after the first seconds: %v", err)
			}
		})
		return bug
	})
}

func TestWhatOriginalsSavedWithTwoRetiredMembersIsFlaggedAsMissing(t *testing.T) {
	OverDays(t, 7, 0, func(_ *testing.T, c *Calendar) {
		time.Sleep(time.Minute)
		ranked := c.RankedAt("storm")
		three, restored, dead := ranked[:3], ranked[3:5], ranked[5:]
		restore := copyFolders(restored...)
		heal := c.CutOff(three)
		time.Sleep(time.Minute)
		posts := []api.Receipt{c.Save(dead[0], api.Draft{Text: "storm"})}
		c.KillAll(ranked[3:])
		restore()
		heal()
		startAll(c, restored)
		time.Sleep(time.Minute)
		c.Retire(ranked[:5], dead)
		c.NeverWrong(2*time.Minute, three, posts)
	})
}
