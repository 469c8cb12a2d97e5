package preload

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/lab/simnet"
	"github.com/murmur-search/murmur/internal/network"
	"github.com/murmur-search/murmur/internal/node"
	"github.com/murmur-search/murmur/internal/posting"
	"github.com/murmur-search/murmur/internal/ring"
	"github.com/murmur-search/murmur/internal/shard"
	"github.com/murmur-search/murmur/internal/store"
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

func pastOf(records []*posting.Record) Past {
	record := func(i int) (*posting.Record, error) { return records[i], nil }
	return Past{Count: len(records), Draft: record, Sign: record}
}

// pastPosts makes n posts in order of time. All share a word.
func pastPosts(signer posting.Signer, n int) []*posting.Record {
	rng, records := rand.New(rand.NewPCG(1, 1)), make([]*posting.Record, n)
	for i := range records {
		text := "common"
		if i%50 == 0 {
			text += fmt.Sprintf(" word%d #tag%d 天気", rng.IntN(40), rng.IntN(5))
		}
		records[i] = must(signer.Post(time.Now().Add(-time.Duration(n-i)*time.Hour), text))
	}
	return records
}

// contents returns a store's entries, but for the rate limit's claims, which lapse.
func contents(s store.Store) map[string]string {
	entries := map[string]string{}
	_ = s.View(func(r store.Reader) error {
		r.Ascend(store.Postings, nil, nil, func(key, value []byte) bool {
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
		net := must(NewNetwork(network.Rules{Rate: 10000, Period: time.Minute}, devices))
		var stores []store.Store
		var peer *node.Node
		var verdicts sync.Map // every signature here is good, so the first verdict on it will do
		for i, host := range hosts {
			stores = append(stores, store.NewDisk().Open())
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
		signer := posting.Signer{Network: net.Rules.ID(), Secret: keyFrom(-1)}
		records := pastPosts(signer, shard.Capacity+100)
		must(peer.CreateIdentity(ctx, "author", node.SecretOf(signer.Secret)))
		for _, r := range records {
			must(peer.Publish(ctx, api.Draft{Text: r.Text, Time: r.ID.Time(), As: "author"}))
			time.Sleep(100 * time.Millisecond)
		}
		version := must(peer.SetProfile(ctx, api.ProfileDraft{Username: "Ada_Lovelace", Bio: "notes", As: "author"})).Version
		records = append(records, must(signer.Profile(version, "Ada_Lovelace", "", "notes")))
		time.Sleep(10 * time.Minute)

		index := must(NewIndex(pastOf(records), everywhere))
		for i, published := range stores {
			arc, _ := net.Holds(i)
			disk := store.NewDisk()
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
	net, records := must(NewNetwork(network.Rules{}, devices)), pastPosts(posting.Signer{Secret: keyFrom(-1)}, 2000)
	flatten := func(wanted func(ring.Position) bool, arc ring.Arc) []byte {
		var all bytes.Buffer
		for key, value := range must(NewIndex(pastOf(records), wanted)).Entries(arc) {
			all.Write(key)
			all.Write(value)
		}
		return all.Bytes()
	}
	total := 0
	for device := range devices {
		if arc, stores := net.Holds(device); stores {
			own := flatten(net.HeldBy(func(d int) bool { return d == device }), ring.Arc{})
			if total += len(own); !bytes.Equal(own, flatten(everywhere, arc)) {
				t.Errorf("device %d keeps other entries than those of its arc", device)
			}
		}
	}
	if whole := len(flatten(everywhere, ring.Arc{})); total != holders*whole {
		t.Errorf("the devices hold %d bytes, want %d copies of %d", total, holders, whole)
	}
}

func TestOnlyWantedRecordsAreSigned(t *testing.T) {
	records := pastPosts(posting.Signer{Secret: keyFrom(-1)}, 2000)
	past, signed := pastOf(records), atomic.Int64{}
	past.Sign = func(i int) (*posting.Record, error) {
		signed.Add(1)
		return records[i], nil
	}
	must(NewIndex(past, func(p ring.Position) bool { return p == shard.Word("天").Shard.Home }))
	if want := int64(len(records) / 50); signed.Load() != want {
		t.Errorf("%d records were signed, want the %d that hold the word", signed.Load(), want)
	}
}
