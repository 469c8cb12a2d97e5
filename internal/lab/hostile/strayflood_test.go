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

func (w *world) floodWithProfiles(to shard.Shard) error {
	return w.floodRange(to, func(ctx context.Context, stranger *agent) {
		stranger.plantStray(ctx, to, must(stranger.signer.Profile(1, strayName, "", "")))
	})
}

// floodRange has 320 new identities a second write to a shard's range, whose holders have an eighth of the usual
// upload. It returns an error if the range then mostly has no quorum.
func (w *world) floodRange(to shard.Shard, write func(context.Context, *agent)) error {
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
				writes.Go(func() { write(ctx, stranger) })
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

func TestAFloodOfProfilesUnderOneNameLeavesItsRangeAQuorum(t *testing.T) {
	simulate(t, 40, func(w *world) {
		w.check(w.floodWithProfiles(shard.TermsOf(must(w.signerOf(w.writer).Profile(1, strayName, "", "")))[1].Shard))
	})
}

// No word has enough of them to get lanes.
func TestKnownBugAFloodOfPostsUnderManyWordsStopsTheirRange(t *testing.T) {
	knownbug.InOneOf(t, 5, func(t *testing.T) (bug error) {
		simulate(t, 40, func(w *world) {
			to := shard.Word(word).Shard
			var words []string
			for i := 0; len(words) < 100; i++ {
				if next := fmt.Sprint(word, i); w.replicas(shard.Word(next).Shard)[0] == w.replicas(to)[0] {
					words = append(words, next)
				}
			}
			bug = w.floodRange(to, func(ctx context.Context, stranger *agent) {
				text := oneOf(stranger, words)
				stranger.plantStray(ctx, shard.Word(text).Shard, must(stranger.signer.Post(time.Now(), text)))
			})
		})
		return bug
	})
}
