package hostile

import (
	"crypto/ed25519"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
	"github.com/murmur-search/murmur/internal/lab/simnet"
)

// plantLetter gives a letter's home the shape that it has among millions of people: the profiles with the highest
// keys, some of them renamed since, and a hand-over for each range below those.
func (w *world) plantLetter(list shard.Shard) {
	const profiles, renamed, handovers, depth = 60, 400, 100, 8
	var entries []shard.Entry
	for i := range uint64(handovers) {
		entries = append(entries, shard.Entry{Shard: list, Handover: shard.Handover{Range: shard.RangeAt(i<<(64-depth), depth)}})
	}
	for i := 0; len(entries) < handovers+profiles+renamed; i++ {
		signer, name := posting.Signer{Network: w.rules.ID(), Secret: ed25519.NewKeyFromSeed(fmt.Appendf(nil, "name%28d", i))}, fmt.Sprint("anna", i)
		if len(entries) >= handovers+profiles {
			name = fmt.Sprint("berta", i)
		}
		if profile := must(signer.Profile(2, name, "Some Body", strings.Repeat("words ", 6))); profile.ID.Order()>>(64-depth) >= handovers {
			entries = append(entries, shard.Entry{Shard: list, Record: profile})
		}
	}
	w.plant(w.from(list.Position())[:7], entries...)
}

// The rate is a letter's among 400,000 peers, and just below that of relays. Less upload stands for the replicas' other work.
func TestKnownBugSearchesForPeopleByOneLetterAreFlagged(t *testing.T) {
	knownbug.InOneOf(t, 40, func(t *testing.T) (bug error) {
		simulate(t, relayNetwork, func(w *world) {
			const perSecond, searches = 11, 130
			crowd, list := w.addCrowd(crowdSize/2), shard.Prefix("a").Shard
			for _, d := range w.from(list.Position())[:7] {
				d.upload = 250_000
			}
			for _, d := range crowd[:len(crowd)/2] {
				d.host.SetLink(simnet.Link{Delay: 50 * time.Millisecond})
			}
			w.plantLetter(list)
			w.start()
			var all sync.WaitGroup
			var flagged atomic.Int32
			rng := rand.New(rand.NewPCG(1, 1))
			for i := range searches {
				time.Sleep(time.Duration(rng.ExpFloat64() / perSecond * float64(time.Second)))
				all.Go(func() {
					if answer := must(crowd[i%len(crowd)].People(w.ctx, api.Request{Query: "a"})); answer.Partial {
						flagged.Add(1)
					} else if len(answer.Results) != api.DefaultLimit {
						w.Errorf("a whole page has %d people", len(answer.Results))
					}
				})
			}
			all.Wait()
			if n := flagged.Load(); n > searches/10 {
				w.Errorf("%d of %d searches are flagged", n, searches)
			} else if n > searches/100 {
				bug = fmt.Errorf("%d of %d searches are flagged", n, searches)
			}
		})
		return bug
	})
}
