package hostile

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/network"
	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/disk/metakey"
	"github.com/murmur-search/murmur/internal/disk/store"
	"github.com/murmur-search/murmur/internal/lab/fleet"
	"github.com/murmur-search/murmur/internal/lab/preload"
	"github.com/murmur-search/murmur/internal/lab/simdisk"
	"github.com/murmur-search/murmur/internal/lab/simnet"
	"github.com/murmur-search/murmur/internal/node"
)

const (
	word = "storm"
	// due is the time after which a saved write must show.
	due = 10 * time.Second
	// Hostile peers are the quickest, so that their answers always come first.
	honestDelay, hostileDelay = 20 * time.Millisecond, time.Millisecond
)

func wordShard() shard.Shard { return shard.Word(word).Shard }

// world is a small network of real peers, in which a test chooses the hostile ones by their places.
type world struct {
	*testing.T
	ctx       context.Context
	rules     network.Rules
	net       *simnet.Network
	coalition *Coalition
	// members store. The writer and the reader do not, so they rely on their contacts for routes.
	members        []*device
	writer, reader *device
	all            []*device
	misbehaving    sync.WaitGroup
	// takesTurns has lanes planted as earlier releases made them.
	takesTurns bool
}

type device struct {
	*node.Node
	preload.Device
	host          *simnet.Host
	disk          *simdisk.Disk
	store         store.Store
	hostile, rash bool
	// upgraded says that it starts as the first release left it, having made no cards.
	upgraded bool
	// upload, if set, is its budget in bits a second.
	upload int
	// wall, if set, is its clock.
	wall   func() time.Time
	tricks []trick
	agent  *agent
}

func (d *device) peer() peerid.Peer {
	return peerid.Peer{ID: peerid.ID(d.Key[ed25519.SeedSize:]), Addr: d.host.Addr()}
}

func (d *device) author() posting.Key { return posting.Key(d.peer().ID) }

// simulate runs a test in virtual time, with that many storing peers. The test calls start.
func simulate(t *testing.T, members int, test func(*world)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(context.Background())
		w := &world{T: t, ctx: ctx, rules: network.Rules{Rate: 100, Period: time.Hour}, net: simnet.New(1), coalition: New()}
		w.rules.SmallShards = true
		defer w.stop(cancel)
		for range members {
			w.members = append(w.members, w.add(true))
		}
		w.writer, w.reader = w.add(false), w.add(false)
		test(w)
	})
}

func (w *world) add(storing bool) *device {
	n := len(w.all)
	delay := honestDelay + time.Duration(n%16)*time.Millisecond
	host, err := w.net.Add(simnet.Link{Delay: delay})
	w.check(err)
	key := ed25519.NewKeyFromSeed(fmt.Appendf(nil, "%32d", n))
	d := &device{Device: preload.Device{Key: key, Addr: host.Addr(), Storing: storing, Delay: delay}, host: host, disk: simdisk.NewDisk()}
	d.store = d.disk.Open()
	w.all = append(w.all, d)
	return d
}

// from returns the members in ring order from a position, so that its replicas come first.
func (w *world) from(at ring.Position) []*device {
	return slices.SortedFunc(slices.Values(w.members), func(a, b *device) int {
		return cmp.Compare(w.rules.Position(a.peer())-at, w.rules.Position(b.peer())-at)
	})
}

func (w *world) replicas(s shard.Shard) []*device {
	return w.from(s.Position())[:min(len(w.members), ring.Replicas)]
}

func (w *world) corrupt(devices []*device, tricks ...[]trick) {
	for _, d := range devices {
		d.hostile, d.tricks, d.Delay = true, append(d.tricks, slices.Concat(tricks...)...), hostileDelay
		d.host.SetLink(simnet.Link{Delay: hostileDelay})
	}
}

func honestOf(devices []*device) []*device {
	return slices.DeleteFunc(slices.Clone(devices), func(d *device) bool { return d.hostile })
}

func (w *world) start() {
	var devices []preload.Device
	for _, d := range w.all {
		devices = append(devices, d.Device)
	}
	prepared, err := preload.NewNetwork(w.rules, devices)
	w.check(err)
	verify := sharedVerifier()
	for i, d := range w.all {
		w.check(prepared.Prepare(d.store, i))
		if d.upgraded {
			w.check(d.store.Update(func(tx store.Writer) error { return tx.Delete(store.Meta, []byte("cards")) }))
			w.check(d.store.Update(func(tx store.Writer) error { return tx.Delete(store.Meta, []byte(metakey.Migration)) }))
			w.check(d.store.Update(func(tx store.Writer) error { return tx.Delete(store.Meta, []byte(metakey.EditsPlaced)) }))
		}
		conn := d.host.Listen()
		config := node.Config{Store: d.store, Conn: conn, ClientOnly: !d.Storing, Rand: seeded(d), Verify: verify, Wall: d.wall, UploadBitsPerSecond: d.upload}
		if d.hostile {
			d.agent = w.coalition.enlist(&fleet.Captive{Peer: i, Config: &config, Conn: conn, Key: d.Key, Rules: w.rules}, d.tricks)
			d.agent.rash = d.rash
		}
		d.Node, err = node.Start(w.ctx, config)
		w.check(err)
		_, err = d.CreateIdentity(w.ctx, api.DefaultIdentity, node.SecretOf(d.Key))
		w.check(err)
		if d.hostile {
			w.misbehaving.Go(func() { d.agent.run(w.ctx, d.Node) })
		}
	}
	time.Sleep(due)
	synctest.Wait() // a sleep alone does not order the agents' start before the test's use of them
}

// restart stops an honest member and starts it again.
func (w *world) restart(d *device) {
	w.check(d.Close())
	var err error
	d.store = d.disk.Open()
	d.Node, err = node.Start(w.ctx, node.Config{Store: d.store, Conn: d.host.Listen(), Rand: rand.NewChaCha8([32]byte(d.Key.Seed()))})
	w.check(err)
}

func sharedVerifier() func(key, message, signature []byte) bool {
	var verdicts sync.Map
	return func(key, message, signature []byte) bool {
		input := [3]string{string(key), string(message), string(signature)}
		valid, known := verdicts.Load(input)
		if !known {
			valid = network.Verify(key, message, signature)
			verdicts.Store(input, valid)
		}
		return valid.(bool)
	}
}

func (w *world) stop(cancel context.CancelFunc) {
	// The other peers would keep virtual time going for ever.
	defer time.AfterFunc(time.Minute, func() { panic("a peer does not stop") }).Stop()
	cancel()
	w.misbehaving.Wait()
	for _, d := range w.all {
		if d.Node != nil {
			_ = d.Close()
		}
	}
	_ = w.net.Close()
}

func (w *world) check(err error) {
	w.Helper()
	if err != nil {
		w.Fatal(err)
	}
}

// publish saves n posts with the word, and returns their ids, newest first.
func (w *world) publish(n int) (ids []string) {
	w.Helper()
	for range n {
		receipt, err := w.writer.Publish(w.ctx, api.Draft{Text: word})
		if err != nil || receipt.State != api.Saved {
			w.Fatalf("a post is %q: %v", receipt.State, err)
		}
		ids = slices.Insert(ids, 0, receipt.ID)
	}
	return ids
}

func (w *world) search(by *device, query string) (ids []string, partial bool) {
	w.Helper()
	answer, err := by.Search(w.ctx, api.Request{Query: query, Limit: api.DefaultLimit})
	w.check(err)
	for _, post := range answer.Results {
		ids = append(ids, post.ID)
	}
	return ids, answer.Partial
}

// expect searches several times, since hostile peers vary, and requires a whole page of exactly these posts.
func (w *world) expect(ids []string) {
	w.Helper()
	ids = ids[:min(len(ids), api.DefaultLimit)]
	for try := range 10 {
		if found, partial := w.search(w.reader, word); partial || !slices.Equal(found, ids) {
			w.Fatalf("search %d found %d posts (partial: %t), not the %d that were saved", try, len(found), partial, len(ids))
		}
		time.Sleep(lureLasts)
	}
}

// entries returns what a device stores in a shard.
func (w *world) entries(d *device, s shard.Shard) (entries []shard.Entry) {
	first, last := shard.KeyAt(s.Position(), posting.ID{}), shard.KeyAt(s.Position(), posting.LastAt(1<<64-1))
	w.check(d.store.View(func(tx store.Reader) error {
		tx.Ascend(store.Postings, first[:], last[:], func(key, value []byte) bool {
			entry, err := shard.Decode(key, value)
			if entries = append(entries, entry); err != nil {
				w.Errorf("a stored entry is malformed: %v", err)
			}
			return true
		})
		return nil
	}))
	return entries
}

// expectStored requires that each honest replica of the word holds these posts and nothing else.
func (w *world) expectStored(ids []string) {
	w.Helper()
	for _, d := range honestOf(w.replicas(wordShard())) {
		var held []string
		for _, e := range slices.Backward(w.entries(d, wordShard())) {
			if e.Record == nil || e.Record.Kind != posting.Post {
				w.Fatalf("a replica holds a tombstone or a hand-over: %+v", e.Handover)
			}
			held = append(held, e.Record.ID.String())
		}
		if !slices.Equal(held, ids) {
			w.Fatalf("a replica holds %d posts, not the %d that were saved", len(held), len(ids))
		}
	}
}

func seeded(d *device) *rand.ChaCha8 { return rand.NewChaCha8(d.peer().ID) }
