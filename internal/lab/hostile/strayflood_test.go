package hostile

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/async"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
	"github.com/murmur-search/murmur/internal/proto/quorum"
)

// floodWithProfiles has 320 new identities a second write to a shard whose holders have an eighth of the usual upload.
// It returns an error if their range then mostly has no quorum.
func (w *world) floodWithProfiles(to shard.Shard) error {
	const flooders, lasts, samples = 8, 14 * time.Second, 10
	ranked := w.from(to.Position())
	holders, others := ranked[:ring.Voters], ranked[ring.Voters:]
	for _, d := range holders {
		d.upload = 100_000
	}
	for _, d := range others {
		d.upload = 100_000_000
	}
	// In a large network the holders are nobody's gate.
	isFar := func(s shard.Shard) bool {
		return slices.Contains(others[:len(others)-ring.Voters], w.from(s.Position())[0])
	}
	hostile := others[len(others)-flooders-ring.Replicas:][:flooders]
	w.corrupt(hostile, every(time.Second, func(ctx context.Context, a *agent) {
		var writes sync.WaitGroup
		defer writes.Wait()
		for async.Sleep(ctx, strayPause) {
			stranger, err := a.underNewIdentity(ctx)
			for err == nil && !isFar(shard.Author(stranger.signer.Key(), shard.Claims)) {
				stranger, err = a.underNewIdentity(ctx)
			}
			if err == nil {
				writes.Go(func() { stranger.plantStray(ctx, to, must(stranger.signer.Profile(1, strayName, "", ""))) })
			}
		}
	}))
	w.start()
	time.Sleep(lasts)
	leased := 0
	for range samples {
		time.Sleep(time.Second)
		serves := func(d *device) bool {
			_, serving := d.Serving(to.Position())
			return serving
		}
		if quorum.Count(holders[:ring.Replicas], serves) >= ring.Quorum {
			leased++
		}
	}
	if w.Logf("three replicas had leases for %d s of %d", leased, samples); leased < samples/2 {
		return errors.New("the flooded range has lost its quorum")
	}
	return nil
}

func TestAFloodOfStrayProfilesLeavesTheirRangeSaving(t *testing.T) {
	simulate(t, 40, func(w *world) {
		to, text := shard.CardOf(w.signerOf(w.writer).Key().Tag()).Shard, word
		w.check(w.floodWithProfiles(to))
		for i := 0; w.replicas(shard.Word(text).Shard)[0] != w.replicas(to)[0]; i++ {
			text = fmt.Sprint(word, i)
		}
		receipt := must(w.writer.Publish(w.ctx, api.Draft{Text: text}))
		isSaved := func() bool { return must(w.writer.Receipt(w.ctx, receipt.ID)).State == api.Saved }
		for end := time.Now().Add(3 * due); !isSaved(); time.Sleep(time.Second) {
			if time.Now().After(end) {
				w.Fatal("a post in the flooded range is not saved")
			}
		}
	})
}

func TestKnownBugAFloodOfProfilesUnderOneNameStopsItsRange(t *testing.T) {
	knownbug.InOneOf(t, 5, func(t *testing.T) (bug error) {
		simulate(t, 40, func(w *world) {
			bug = w.floodWithProfiles(shard.TermsOf(must(w.signerOf(w.writer).Profile(1, strayName, "", "")))[1].Shard)
		})
		return bug
	})
}
