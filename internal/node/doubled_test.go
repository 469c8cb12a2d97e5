package node_test

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/knownbug"
	"github.com/murmur-search/murmur/internal/node"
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

// It does not know that it is a copy, and to its side it is the original after a restart.
func TestKnownBugASnapshotThatStartsBeyondACutMakesASecondSide(t *testing.T) {
	overDays(t, 5, 0, func(t *testing.T, c *calendar) {
		d := c.copyThirdPeer(false)
		c.part(d.sides[0], d.sides[1])
		time.Sleep(15 * time.Second)
		c.start(d.clone)
		knownbug.Sometimes(t, func() error { return d.postOnBothSides(4 * time.Minute) })
	})
}
