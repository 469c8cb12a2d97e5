package preload

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"fmt"
	"maps"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/network"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/disk/store"
	"github.com/murmur-search/murmur/internal/lab/history"
	"github.com/murmur-search/murmur/internal/lab/simdisk"
	"github.com/murmur-search/murmur/internal/lab/simnet"
	"github.com/murmur-search/murmur/internal/lab/workload"
	"github.com/murmur-search/murmur/internal/node"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func keyFrom(n int) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(fmt.Appendf(nil, "%032d", n))
}

func everywhere(ring.Position) bool { return true }

// pastOf has a word in every post, and takes its texts in turn more than once.
func pastOf(rules network.Rules, authors, posts int) *workload.Past {
	rng, texts := rand.New(rand.NewPCG(1, 1)), make([]string, 1000)
	for i := range texts {
		if texts[i] = "common"; i%50 == 0 {
			texts[i] += fmt.Sprintf(" word%d #tag%d 天気", rng.IntN(40), rng.IntN(5))
		}
	}
	return workload.NewPast(history.Past{Network: rules.ID(), Authors: authors, Profiles: authors, Posts: posts, Texts: texts, Until: time.Now()})
}

func indexOf(past *workload.Past, wanted func(ring.Position) bool) *Index {
	index := must(NewIndex(past, true, wanted))
	return must(index, index.Sign(func() error { return nil }))
}

// contents returns a store's entries, but for the rate limit's claims, which lapse.
func contents(s store.Store) map[string]string {
	entries := map[string]string{}
	_ = s.View(func(r store.Reader) error {
		r.Ascend(store.Postings, nil, nil, func(key, value []byte) bool {
			if e := must(shard.Decode(key, value)); e.Seal != nil {
				e.Seal = nil // it says only who signed first, and is of no use once those have left
				_, value = e.Encode()
			}
			if position, _ := shard.SplitKey(key); shard.Value(value).Shard(position).Content() != shard.Claims {
				entries[string(key)] = string(value)
			}
			return true
		})
		return nil
	})
	return entries
}

func TestPublishingGivesTheSameStores(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, links := context.Background(), simnet.New(1)
		defer links.Close()
		hosts, devices := make([]*simnet.Host, 10), make([]Device, 10)
		for i := range devices {
			hosts[i] = must(links.Add(simnet.Link{Delay: time.Millisecond}))
			devices[i] = Device{Key: keyFrom(i), Addr: hosts[i].Addr(), Storing: true}
		}
		net := must(NewNetwork(network.Rules{Rate: 10000, Period: time.Minute, SmallShards: true}, devices))
		var stores []store.Store
		var peer *node.Node
		var verdicts sync.Map // every signature here is good, so the first verdict on it will do
		for i, host := range hosts {
			stores = append(stores, simdisk.NewDisk().Open())
			if err := net.Prepare(stores[i], i); err != nil {
				t.Fatal(err)
			}
			peer = must(node.Start(ctx, node.Config{Store: stores[i], Conn: host.Listen(), Verify: func(key, message, signature []byte) bool {
				_, seen := verdicts.LoadOrStore(string(signature), true)
				return seen || network.Verify(key, message, signature)
			}}))
			defer peer.Close()
		}
		time.Sleep(time.Minute)

		// Enough posts that the common word and the author each hand a range over.
		past := pastOf(net.Rules, 1, shard.SmallCapacity+100)
		must(peer.CreateIdentity(ctx, "author", node.SecretOf(past.Signer(0).Secret)))
		for n := range past.Posts {
			must(peer.Publish(ctx, api.Draft{Text: past.Text(n), Time: past.Time(n), As: "author"}))
			time.Sleep(100 * time.Millisecond)
		}
		profile := past.Author(0).Profile
		draft := api.ProfileDraft{Username: profile.Username, DisplayName: profile.DisplayName, Bio: profile.Bio, As: "author"}
		past.Version = must(peer.SetProfile(ctx, draft)).Version
		time.Sleep(10 * time.Minute)

		index := indexOf(past, everywhere)
		for i, published := range stores {
			arc, _ := net.Holds(i)
			disk := simdisk.NewDisk()
			if err := index.Fill(disk, arc, nil); err != nil {
				t.Fatal(err)
			}
			loaded, want := contents(disk.Open()), contents(published)
			if len(want) == 0 || len(loaded) != len(want) {
				t.Errorf("peer %d: loading gave %d entries and publishing %d", i, len(loaded), len(want))
			}
			for key, value := range want {
				if loaded[key] != value {
					t.Fatalf("peer %d, key %x: loading gave %x and publishing %x", i, key, loaded[key], value)
				}
			}
		}
	})
}

func TestAMachineKeepsJustWhatItsPeersHold(t *testing.T) {
	devices := make([]Device, 60)
	for i := range devices {
		devices[i] = Device{Key: keyFrom(i), Storing: i%2 == 0}
	}
	net, past := must(NewNetwork(network.Rules{}, devices)), pastOf(network.Rules{}, 20, 2000)
	all := indexOf(past, everywhere)
	flatten := func(index *Index, arc ring.Arc) []byte {
		var all bytes.Buffer
		for key, value := range index.Entries(arc) {
			all.Write(key)
			all.Write(value)
		}
		return all.Bytes()
	}
	total := 0
	for device := range devices {
		if arc, stores := net.Holds(device); stores {
			own := flatten(indexOf(past, net.HeldBy(func(d int) bool { return d == device })), ring.Arc{})
			if total += len(own); !bytes.Equal(own, flatten(all, arc)) {
				t.Errorf("device %d keeps other entries than those of its arc", device)
			}
		}
	}
	if whole := len(flatten(all, ring.Arc{})); total != holders*whole {
		t.Errorf("the devices hold %d bytes, want %d copies of %d", total, holders, whole)
	}
}

func TestOnlyWantedRecordsAreMade(t *testing.T) {
	past, home := pastOf(network.Rules{}, 20, 2_000_000), shard.Word("common").Shard.Home
	past.Texts = []string{"common"}
	if n := indexOf(past, func(p ring.Position) bool { return p == home }).Records(); n == 0 || n > shard.SmallCapacity {
		t.Errorf("%d records were made, want those of one shard", n)
	}
}

// The layout never splits most posts into terms, so it is held against one that does.
func TestEveryRecordLiesInEachOfItsHomes(t *testing.T) {
	past, want := pastOf(network.Rules{}, 30, 2500), map[string]string{}
	add := func(record *posting.Record) {
		for _, term := range shard.TermsOf(record) {
			key, value := (&shard.Entry{Shard: term.Shard, Record: record}).Encode()
			want[string(key[:])] = string(value)
		}
	}
	for n := range past.Posts {
		post := must(past.SignPost(n))
		add(post)
		add(post.Card())
	}
	for author := range past.Profiles {
		add(must(past.SignProfile(author)))
	}
	disk := simdisk.NewDisk()
	if err := indexOf(past, everywhere).Fill(disk, ring.Arc{}, nil); err != nil {
		t.Fatal(err)
	}
	if got := contents(disk.Open()); !maps.Equal(got, want) {
		t.Errorf("the index has %d entries, want %d and the same", len(got), len(want))
	}
}

// BenchmarkLayOutFullSize finds the shards of one ring position in ten thousand, among 150 million posts.
func BenchmarkLayOutFullSize(b *testing.B) {
	for b.Loop() {
		load := must(workload.New(workload.Config{Peers: 400_000, PostsPerPeer: workload.PostsPerPeer, Epoch: time.Now()}))
		index := must(NewIndex(load.Past, false, func(p ring.Position) bool { return p>>8%10_000 == 0 }))
		b.ReportMetric(float64(index.Records()), "records")
	}
}
