package cuts_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/dht/standing"
	. "github.com/murmur-search/murmur/internal/lab/world"
	"github.com/murmur-search/murmur/internal/node"
)

func TestStoppingMostOfASmallNetworkFlagsNoAnswer(t *testing.T) {
	for _, n := range []struct{ all, stay int }{{6, 3}, {7, 4}, {9, 3}, {12, 4}} {
		t.Run(fmt.Sprint(n.stay, " of ", n.all, " stay"), func(t *testing.T) {
			inTurnAndTogether(t, n.all, func(_ *testing.T, c *Calendar, together bool) {
				expectWhole := c.SaveAllOverTheRing()
				shutDown(c.World, c.Peers[n.stay:], together)
				time.Sleep(time.Minute)
				expectWhole(c.Peers[0])
				c.Save(c.Peers[0], api.Draft{Text: "afterwards"})
			})
		})
	}
}

func TestStoppingElevenOfFourteenLeavesTheRestWhole(t *testing.T) {
	InWorld(t, 14, 100, func(t *testing.T, w *World) {
		time.Sleep(time.Minute)
		shutDown(w, w.Peers[4:], false)
		time.Sleep(20 * time.Second)
		shutDown(w, w.Peers[3:4], false)
		time.Sleep(3 * time.Minute)
		if level := w.Peers[0].Client().Overlay.Standing().Level; level != standing.Whole {
			t.Errorf("three minutes after the last clean stop, the rest are %v", level)
		}
	})
}

// This is why the last fifth of a network cannot go on alone: the rest cannot tell it from one that has stopped too.
func TestFourInFiveGoOnThoughTheRestStillRunBeyondACut(t *testing.T) {
	Long(t)
	for _, size := range []int{14, 15} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			OverDays(t, size, 0, func(t *testing.T, c *Calendar) {
				time.Sleep(30 * time.Second)
				back, rest := c.Peers[:size-size/5], c.Peers[size-size/5:]
				shutDown(c.World, back, false)
				c.Part(back, rest)
				openAll(c, back, absence{together: true})
				time.Sleep(time.Minute)
				if level := back[0].Client().Overlay.Standing().Level; level != standing.Whole {
					t.Errorf("those who are back are %v", level)
				}
				if level := rest[0].Client().Overlay.Standing().Level; level != standing.CutOff {
					t.Errorf("the rest are %v", level)
				}
			})
		})
	}
}

func TestAPeerThatStartsBeforeItsStoppedFellowsStopsAtOnce(t *testing.T) {
	for _, size := range []int{3, 5, 9} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			InWorld(t, size, 1000, func(t *testing.T, w *World) {
				w.SaveAllOverTheRing()
				for i := range w.Peers {
					time.Sleep(30 * time.Second)
					shutDown(w, w.Peers[i:i+1], false)
				}
				for i, p := range w.Peers {
					w.Start(p)
					time.Sleep(20 * time.Second)
					ctx, cancel := context.WithTimeout(w.Ctx, 10*time.Second)
					// Its fellows are stopped, so it may well have the last copy.
					if err := p.Shutdown(ctx); ctx.Err() != nil || err != nil && !errors.Is(err, node.ErrLastCopy) {
						t.Errorf("peer %d runs on, or fails: %v", i, err)
					}
					p.Up = false
					cancel()
				}
			})
		})
	}
}
