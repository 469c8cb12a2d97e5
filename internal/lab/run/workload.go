package run

import (
	"context"
	"crypto/ed25519"
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/murmur-search/murmur/internal/lab/scenario"
	"github.com/murmur-search/murmur/internal/lab/workload"
	"github.com/murmur-search/murmur/internal/network"
)

func newWorkload(c *Config) (*workload.Workload, error) {
	s := &c.Settings
	config := workload.Config{
		Seed: s.Seed, Peers: s.Peers, Load: s.Load, Duration: s.For, Epoch: c.Epoch, Corpus: c.Corpus,
		PostsPerPeer: s.Data + importsPerPeer(s), Events: events(s), Words: s.Words, Surges: s.Surges, Comb: s.Comb,
	}
	if config.Epoch.IsZero() {
		config.Epoch = time.Now()
	}
	for i := range s.LongLists {
		config.LongLists = append(config.LongLists, workload.LongList{Word: fmt.Sprintf("longlist%d", i+1), Posts: s.LongList})
	}
	if rate, _, _ := network.ParseRate(s.Rate); s.Burst {
		config.Bursts = []workload.Burst{{At: s.For / 10, Posts: 3 * rate}}
	}
	return workload.New(config)
}

// importsPerPeer makes room for the imports, which are the workload's first past posts.
func importsPerPeer(s *scenario.Settings) int { return (s.Import + s.Peers - 1) / s.Peers }

// events leaves the first third of the traffic ordinary, so that the event comes without warning.
func events(s *scenario.Settings) []workload.Event {
	switch s.Event {
	case scenario.StormEvent:
		return []workload.Event{workload.StormEvent(s.For/3, s.For)}
	case scenario.DoublingEvent:
		event := workload.StormEvent(s.For/3, s.For)
		event.DoubleAt = s.For * 2 / 3
		return []workload.Event{event}
	case scenario.AbsoluteEvent:
		return []workload.Event{workload.AbsoluteEvent(s.For/3, s.For)}
	case scenario.UntidyEvents:
		return workload.UntidyEvents(s.For)
	}
	return nil
}

// authors makes the workload's keys as they are needed.
type authors struct {
	load *workload.Workload
	work int
	keys sync.Map // by index
}

func newAuthors(load *workload.Workload, work int) *authors {
	return &authors{load: load, work: work}
}

func (a *authors) secret(author int) ed25519.PrivateKey {
	key, known := a.keys.Load(author)
	if !known {
		// Neither the context nor the generator can fail.
		made, _ := network.NewKey(context.Background(), rand.NewChaCha8(a.load.Author(author).KeySeed), a.work)
		key, _ = a.keys.LoadOrStore(author, made)
	}
	return key.(ed25519.PrivateKey)
}

func (a *authors) key(author int) string {
	return hex.EncodeToString(a.secret(author)[ed25519.SeedSize:])
}
