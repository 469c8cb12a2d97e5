package node_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/lab/simdisk"
)

func TestThreeOldDisksAreFlaggedAndThreeRestartsAreNot(t *testing.T) {
	for name, c := range map[string]struct{ oldDisks, fellowsRestart bool }{
		"three restarts":                    {false, false},
		"three old disks":                   {true, false},
		"three old disks in a cut of power": {true, true},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, 20, 1000, func(t *testing.T, w *world) {
				first := w.save(w.anyUp(), api.Draft{Text: "beacon first"})
				set := w.replicasOf(first, "beacon")
				var copies []*simdisk.Disk
				for _, p := range set[:3] {
					copies = append(copies, p.disk.Snapshot())
				}
				time.Sleep(3 * time.Minute) // nothing is stored, so only idle stamps tell the copies from the disks

				var struck []*peer
				if c.fellowsRestart {
					struck = set[3:]
				}
				for _, p := range struck {
					w.kill(p)
				}
				last := w.save(w.anyUp(), api.Draft{Text: "beacon"})
				for i, p := range set[:3] {
					if w.kill(p); c.oldDisks {
						p.disk = copies[i]
					}
					struck = append(struck[:len(struck):len(struck)], p)
				}
				for _, p := range struck {
					w.start(p)
				}
				for range 90 {
					time.Sleep(time.Second)
					answer := must(w.anyUp().Search(w.ctx, api.Request{Query: "beacon"}))
					if !answer.Partial && len(answer.Results) != 2 {
						t.Fatalf("a whole answer has %d of 2 posts", len(answer.Results))
					}
				}
				if !c.oldDisks {
					w.expect("beacon", first, last)
				} else if !must(w.anyUp().Search(w.ctx, api.Request{Query: "beacon"})).Partial {
					t.Fatal("the range is not in doubt")
				}
				w.save(w.anyUp(), api.Draft{Text: "beacon again"})
			})
		})
	}
}

func TestALaterCutOfPowerFlagsOnlyWhatThreeOldDisksLeftInDoubt(t *testing.T) {
	inWorld(t, 12, 1000, func(t *testing.T, w *world) {
		restored := w.replicasOf(w.save(w.anyUp(), api.Draft{Text: "beacon"}), "beacon")[:3]
		var copies []*simdisk.Disk
		for _, p := range restored {
			copies = append(copies, p.disk.Snapshot())
		}
		time.Sleep(2 * time.Minute)
		for i, p := range restored {
			w.kill(p)
			p.disk = copies[i]
		}
		flaggedAfterStarting := func(peers []*peer) (words []int) {
			for _, p := range peers {
				w.start(p)
			}
			time.Sleep(90 * time.Second)
			for i := range 100 {
				if must(w.anyUp().Search(w.ctx, api.Request{Query: fmt.Sprint("word", i)})).Partial {
					words = append(words, i)
				}
			}
			return words
		}
		before := flaggedAfterStarting(restored)
		for _, p := range w.peers {
			w.kill(p)
		}
		if after := flaggedAfterStarting(w.peers); len(before) == 0 || !slices.Equal(before, after) {
			t.Fatalf("flagged before the cut %v, and after it %v", before, after)
		}
	})
}
