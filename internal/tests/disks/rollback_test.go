package disks_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
	"github.com/murmur-search/murmur/internal/lab/simdisk"
	. "github.com/murmur-search/murmur/internal/lab/world"
	"github.com/murmur-search/murmur/internal/proto/wire"
	"github.com/murmur-search/murmur/internal/server/replica"
)

func TestThreeOldDisksAreFlaggedAndThreeRestartsAreNot(t *testing.T) {
	for name, c := range map[string]struct{ oldDisks, fellowsRestart bool }{
		"three restarts":                    {false, false},
		"three old disks":                   {true, false},
		"three old disks in a cut of power": {true, true},
	} {
		t.Run(name, func(t *testing.T) {
			InWorld(t, 20, 1000, func(t *testing.T, w *World) {
				first := w.Save(w.AnyUp(), api.Draft{Text: "beacon first"})
				set := w.ReplicasOf(first, "beacon")
				var copies []*simdisk.Disk
				for _, p := range set[:3] {
					copies = append(copies, p.Disk.Snapshot())
				}
				time.Sleep(3 * time.Minute) // nothing is stored, so only idle stamps tell the copies from the disks

				var struck []*Peer
				if c.fellowsRestart {
					struck = set[3:]
				}
				for _, p := range struck {
					w.Kill(p)
				}
				last := w.Save(w.AnyUp(), api.Draft{Text: "beacon"})
				for i, p := range set[:3] {
					if w.Kill(p); c.oldDisks {
						p.Disk = copies[i]
					}
					struck = append(struck[:len(struck):len(struck)], p)
				}
				for _, p := range struck {
					w.Start(p)
				}
				for range 90 {
					time.Sleep(time.Second)
					answer := Must(w.AnyUp().Search(w.Ctx, api.Request{Query: "beacon"}))
					if !answer.Partial && len(answer.Results) != 2 {
						t.Fatalf("a whole answer has %d of 2 posts", len(answer.Results))
					}
				}
				if !c.oldDisks {
					w.Expect("beacon", first, last)
				} else if !Must(w.AnyUp().Search(w.Ctx, api.Request{Query: "beacon"})).Partial {
					t.Fatal("the range is not in doubt")
				}
				w.Save(w.AnyUp(), api.Draft{Text: "beacon again"})
			})
		})
	}
}

func TestALaterCutOfPowerFlagsOnlyWhatThreeOldDisksLeftInDoubt(t *testing.T) {
	InWorld(t, 12, 1000, func(t *testing.T, w *World) {
		restored := w.ReplicasOf(w.Save(w.AnyUp(), api.Draft{Text: "beacon"}), "beacon")[:3]
		var copies []*simdisk.Disk
		for _, p := range restored {
			copies = append(copies, p.Disk.Snapshot())
		}
		time.Sleep(2 * time.Minute)
		for i, p := range restored {
			w.Kill(p)
			p.Disk = copies[i]
		}
		flaggedAfterStarting := func(peers []*Peer) (words []int) {
			for _, p := range peers {
				w.Start(p)
			}
			time.Sleep(90 * time.Second)
			for i := range 100 {
				if Must(w.AnyUp().Search(w.Ctx, api.Request{Query: fmt.Sprint("word", i)})).Partial {
					words = append(words, i)
				}
			}
			return words
		}
		before := flaggedAfterStarting(restored)
		for _, p := range w.Peers {
			w.Kill(p)
		}
		if after := flaggedAfterStarting(w.Peers); len(before) == 0 || !slices.Equal(before, after) {
			t.Fatalf("flagged before the cut %v, and after it %v", before, after)
		}
	})
}

// The peer's old table lacks a range, so it has caught up elsewhere by the time that it draws that one. If it then
// passed for steady, it would make a majority with two that never had what it and two lost replicas saved.
func TestAnOldDiskIsNoSteadyWitnessInARangeThatItHasForgotten(t *testing.T) {
	Long(t)
	OverDays(t, 24, 1, func(t *testing.T, c *Calendar) {
		ranked := c.RankedAt("beacon")
		leaving, restored, asker := ranked[4:7], ranked[7], ranked[15]
		time.Sleep(3 * time.Minute) // it forgets the ranges that it held while the network grew
		backup := restored.Disk.Snapshot()
		for _, p := range leaving {
			c.Kill(p)
			time.Sleep(20 * time.Second)
		}
		c.RunFor(2 * time.Hour) // in which the evictions are forgotten
		time.Sleep(3 * time.Minute)
		for _, p := range []*Peer{restored, ranked[0], ranked[1]} {
			c.Kill(p)
		}
		restored.Disk = backup
		c.Start(restored)

		self, _ := restored.Client().Overlay.Self()
		home, drawn := shard.Word("beacon").Shard.Position(), false
		for range 200 {
			time.Sleep(100 * time.Millisecond)
			polled := Must(wire.PollMethod.Call(c.Ctx, asker.Client().Endpoint, self.Peer, wire.Poll{Arc: ring.Arc{From: home - 1, To: home}}))
			for _, s := range polled.Stretches {
				if drawn = true; s.History.Proven && !s.History.Rooted {
					t.Fatal("it counts as steady before it has caught up")
				}
			}
		}
		if !drawn {
			t.Fatal("it never drew the range")
		}
	})
}

// No fellow has heard of anything later than these copies.
func TestCopiesOfEveryDiskAreFlaggedAndTwoMovedFoldersAreNot(t *testing.T) {
	for name, c := range map[string]struct{ copies, restarts int }{"two": {2, 1}, "all": {7, 1}, "all, and restarts": {7, 3}} {
		t.Run(name, func(t *testing.T) {
			InWorld(t, 7, 1000, func(t *testing.T, w *World) {
				first := w.Save(w.Peers[0], api.Draft{Text: "beacon first"})
				time.Sleep(Due)
				var copies []*simdisk.Disk
				for _, p := range w.Peers[:c.copies] {
					copies = append(copies, p.Disk.Snapshot())
				}
				if c.copies == len(w.Peers) {
					w.Save(w.Peers[0], api.Draft{Text: "beacon second"})
				}
				for i, copied := range copies {
					w.Kill(w.Peers[i])
					w.Peers[i].Disk = copied
					st := copied.Open()
					Must(0, errors.Join(st.Update(replica.MarkCopied), st.Close()))
				}
				for range c.restarts {
					for _, p := range w.Peers {
						w.Kill(p)
					}
					for _, p := range w.Peers {
						w.Start(p)
					}
					for range 60 {
						time.Sleep(time.Second)
						if c.copies == len(w.Peers) && !Must(w.AnyUp().Search(w.Ctx, api.Request{Query: "beacon"})).Partial {
							t.Fatal("a whole answer lacks the second post")
						}
					}
				}
				if c.copies < len(w.Peers) {
					w.Expect("beacon", first)
				}
				w.Save(w.AnyUp(), api.Draft{Text: "beacon again"})
			})
		})
	}
}

func TestManyShortRunsAreNotTakenForOldDisks(t *testing.T) {
	for name, restarting := range map[string]int{"of one peer": 1, "of two": 2, "of all": 5} {
		t.Run(name, func(t *testing.T) {
			InWorld(t, 5, 1000, func(_ *testing.T, w *World) {
				saved := w.Save(w.Peers[0], api.Draft{Text: "beacon"})
				runFor := func(d time.Duration, peers []*Peer) {
					for _, p := range w.Peers {
						w.Kill(p)
					}
					for _, p := range peers {
						w.Start(p)
					}
					time.Sleep(d)
				}
				time.Sleep(2 * time.Minute)
				for range 20 {
					runFor(8*time.Second, w.Peers[:restarting])
				}
				runFor(time.Minute, w.Peers)
				w.Expect("beacon", saved)
			})
		})
	}
}

// A snapshot of a volume keeps the folder's mark, so nothing tells it from a restart.
func TestKnownBugSnapshotsOfEveryDiskLosePostsUnflagged(t *testing.T) {
	InWorld(t, 5, 1000, func(t *testing.T, w *World) {
		time.Sleep(time.Minute)
		var snapshots []*simdisk.Disk
		for _, p := range w.Peers {
			snapshots = append(snapshots, p.Disk.Snapshot())
		}
		w.Save(w.Peers[0], api.Draft{Text: "beacon"})
		for i, p := range w.Peers {
			w.Kill(p)
			p.Disk = snapshots[i]
		}
		for _, p := range w.Peers {
			w.Start(p)
		}
		time.Sleep(time.Minute)
		knownbug.Always(t, func() error {
			if answer := Must(w.Peers[0].Search(w.Ctx, api.Request{Query: "beacon"})); !answer.Partial && len(answer.Results) == 0 {
				return errors.New("a whole answer lacks a saved post")
			}
			return nil
		})
	})
}

// The restarted stood in for the other side's replicas during the cut. The heal pushes them out, so they never catch up there.
func TestFlagsEndSoonAfterACutInWhichStandInsRestarted(t *testing.T) {
	OverDays(t, 16, 0, func(_ *testing.T, c *Calendar) {
		ranked := c.RankedAt("beacon")
		near, far := ranked[:7], ranked[7:]
		snapshot := far[0].Disk.Snapshot()
		heal := c.Part(near, far)
		time.Sleep(2 * time.Minute)
		saved := c.Save(far[0], api.Draft{Text: "beacon"})
		c.KillAll(far)
		far[0].Disk = snapshot
		startAll(c, far)
		time.Sleep(90 * time.Second)
		heal()
		time.Sleep(time.Minute)
		c.Expect("beacon", saved)
	})
}
